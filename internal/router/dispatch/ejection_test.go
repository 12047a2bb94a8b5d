package dispatch

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/balance"
)

func TestWorkerOnProbationGetsOnlyWhatTheOthersCannotTake(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		slow, fast := f.addWorker(64, digest1), f.addWorker(8, digest1)
		f.advanceTime(balance.RampDuration)
		for range 4 {
			slow.pace.Store(&workerv1.Pace{TokenIntervalSeconds: 0.1, PrefillSize: float32(math.Inf(1))})
			fast.pace.Store(&workerv1.Pace{TokenIntervalSeconds: 0.01})
			f.advanceTime(sweepInterval + time.Millisecond)
		}
		for range 8 {
			_, started := f.openStream()
			require.Same(t, fast, started.worker)
		}
		_, overflow := f.openStream()
		require.Same(t, slow, overflow.worker)
	})
}
