package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/traffic"
)

func TestReportCountsStreamsThatWaitForAToken(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(2, digest1)
		_, streaming := f.openStream()
		f.startRequest(&workerv1.Request{})
		f.advanceTime(traffic.StallThreshold - sweepInterval)
		require.Zero(t, f.SampleReport().GetStalledStreamCount())
		f.advanceTime(3 * sweepInterval)
		require.EqualValues(t, 2, f.SampleReport().GetStalledStreamCount())
		streaming.sendTokens("b")
		f.advanceTime(sweepInterval)
		require.EqualValues(t, 1, f.SampleReport().GetStalledStreamCount())
	})
}

func TestReportCountsUnstreamedRequestsThatAreOverdue(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const duration = 20 * time.Second
		f.addWorker(1, digest1)
		for range minForwardAnswerCount {
			_, healthy := f.startUnstreamed(0)
			f.advanceTime(duration)
			require.Zero(t, f.SampleReport().GetStalledStreamCount())
			healthy.finish()
		}
		f.startUnstreamed(0)
		f.advanceTime(overdueFactor * duration)
		require.Zero(t, f.SampleReport().GetStalledStreamCount())
		f.advanceTime(2 * sweepInterval)
		require.EqualValues(t, 1, f.SampleReport().GetStalledStreamCount())
	})
}

func TestReceivedBytesDoNotJumpWhenAWorkerConnectsOrDisconnects(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		added := f.addWorker(1, digest1)
		f.scheduler.mutex.Lock()
		f.scheduler.workers.members[0].status.Status = nil // The next status is the link's first.
		f.scheduler.mutex.Unlock()
		for _, byteCount := range []int64{1e9, 1e9 + 5} {
			added.status.ReceivedBytes, added.status.EngineStalled = map[string]int64{"west": byteCount}, true
			added.sendStatus()
		}
		require.Len(t, f.SampleReport().GetStalledWorkers(), 1)
		added.disconnect()
		f.advanceTime(0)
		require.Equal(t, map[string]int64{"west": 5}, f.SampleReport().GetReceivedBytes())
	})
}
