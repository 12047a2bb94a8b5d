package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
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

func TestSlowStreamGetsALongerGapWhileTheNewVersionLacksSlots(t *testing.T) {
	for _, test := range []struct {
		tokenInterval time.Duration
		isQueued      bool
		expected      string
	}{
		{250 * time.Millisecond, true, "epoch1 a b c D"},
		{250 * time.Millisecond, false, "epoch1 a b c"},
		{50 * time.Millisecond, true, "epoch1 a b c"},
	} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.addWorker(1, digest1)
			client, source := f.openStream()
			f.advanceTime(3 * test.tokenInterval)
			source.sendTokens("b", "c")
			f.addWorker(1, digest1)
			f.admissions.Store(core.DefaultCohort, lease.Admission{Epoch: 2, Digest: digest2})
			f.scheduler.mutex.Lock()
			f.scheduler.desired = &controlv1.DesiredState{Current: &controlv1.Version{Digest: digest2[:]}}
			f.scheduler.mutex.Unlock()
			if test.isQueued {
				f.startRequest(&workerv1.Request{})
			}
			source.worker.drainVersion()
			target := f.receiveAttempt(upstreamCheckInterval)
			f.advanceTime(maxMigrationGap + upstreamCheckInterval/2)
			target.sendTokens("D")
			client.requireReceived(test.expected)
		})
	}
}
