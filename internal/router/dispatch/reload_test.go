package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestWorkersAreComparedOnlyWithThoseOfTheSameVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, digest := range []core.Digest{digest1, digest1, digest1, digest2} {
			f.addWorker(1, digest)
		}
		for range 4 {
			f.scheduler.mutex.Lock()
			for index, elapsed := range []time.Duration{time.Second, time.Second, 5 * time.Second, 5 * time.Second} {
				f.scheduler.workers.members[index].health.Observations.RecordTokenIntervals(elapsed, 20)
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
