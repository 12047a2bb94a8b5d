package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/balance"
)

func TestWorkersAreComparedOnlyWithThoseOfTheSameVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, digest := range []core.Digest{digest1, digest1, digest1, digest2} {
			f.addWorker(1, digest)
		}
		for range 4 {
			f.scheduler.mutex.Lock()
			for index, milliseconds := range []time.Duration{50, 50, 250, 250} {
				f.scheduler.workers.members[index].health.SetPace(balance.Pace{Interval: milliseconds * time.Millisecond})
			}
			f.scheduler.mutex.Unlock()
			f.monitor.ejectSlowWorkers(time.Now())
		}
		f.scheduler.mutex.Lock()
		defer f.scheduler.mutex.Unlock()
		for index, expected := range []bool{false, false, true, false} {
			require.Equal(t, expected, f.scheduler.workers.members[index].health.IsEjected(time.Now()), "worker %d", index)
		}
	})
}
