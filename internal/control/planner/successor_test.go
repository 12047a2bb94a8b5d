package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newMovedFleet has six sites whose clients have all moved, and in each one worker with oldStreamCount streams of Outgoing.
func newMovedFleet(workersPerSite int, utilization, oldStreamCount float64) *testFleet {
	f := newTestFleet(6, workersPerSite, 100, swapTime).withMovedShare(1).withLoad(utilization).withIncoming(6*(workersPerSite-1), statesReady, 0)
	for index := range f.Sites {
		f.Sites[index].StreamCounts[Outgoing] = oldStreamCount
	}
	return f
}

func TestOldStreamsLeaveTheirSiteOnlyForAWorkerThatIsNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		fleet             *testFleet
		expectedKeptCount int
	}{
		"enough slots":        {newMovedFleet(5, 0.65, 30), 6},
		"one stream":          {newMovedFleet(5, 0.65, 1), 2},
		"a busy fleet":        {newMovedFleet(5, 0.8, 30), 3},
		"sites of one worker": {newMovedFleet(1, 0.1, 30), 3},
	} {
		require.Equal(t, test.expectedKeptCount, len(test.fleet.Workers)-len(test.fleet.listAssigned()), name)
	}
}

func TestQueueTakesTheWorkersThatOldStreamsDoNotFill(t *testing.T) {
	for queuedCount, expectedKeptCount := range map[float64]int{0: 6, 300: 3, 1000: 2} {
		f := newMovedFleet(5, 0.7, 30)
		f.QueuedCount = queuedCount
		require.Equal(t, expectedKeptCount, len(f.Workers)-len(f.listAssigned()), "%v queued requests", queuedCount)
	}
}

func TestOldStreamsStayUntilTheirSlotsAreNeededWithinAReload(t *testing.T) {
	countKept := func(loadDuration time.Duration) int {
		f := newTestFleet(6, 5, 100, loadDuration).withMovedShare(1).withLoad(0.6).withIncoming(6*3, statesReady, 0)
		for index := range f.Sites {
			f.Sites[index].StreamCounts = [RoleCount]float64{Incoming: 192, Outgoing: 108}
		}
		return len(f.Workers) - len(f.listAssigned())
	}
	require.Equal(t, 12, countKept(swapTime))
	require.Equal(t, 9, countKept(restartTime), "1,800 streams and their margin need 21 of the 30 workers")
}

func TestRetiredStreamsLeaveTheirSiteOnceTheNextReleaseIsStaged(t *testing.T) {
	countKept := func(incoming VersionState) int {
		f := newTestFleet(6, 5, 100, swapTime).withLoad(0.65)
		for index := range f.Workers {
			f.Workers[index].States[Incoming] = incoming
		}
		for index := range f.Sites {
			f.Sites[index].StreamCounts[Retired] = 30
			f.Workers[5*index].Assignment, f.Workers[5*index].States = Retired, [RoleCount]VersionState{Incoming: incoming, Outgoing: StateVerified, Retired: StateReady}
		}
		f.Workers = f.computePlan().Workers
		return int(f.sumSlots(matchPlanned(Retired))) / 100
	}
	require.Equal(t, 6, countKept(StateIncomplete))
	require.Equal(t, 2, countKept(StateVerified))
}

func TestIdleRetiredWorkerWaitsForTheReleaseThatIsStaging(t *testing.T) {
	for name, test := range map[string]struct {
		utilization               float64
		isBlocked, shouldWithdraw bool
		expectedRole              Role
	}{
		"staging":            {utilization: 0.6, isBlocked: true, expectedRole: Retired},
		"staged":             {utilization: 0.6, expectedRole: Incoming},
		"stalled":            {utilization: 0.6, isBlocked: true, shouldWithdraw: true, expectedRole: Outgoing},
		"needed by Outgoing": {utilization: 0.95, isBlocked: true, expectedRole: Outgoing},
	} {
		f := newTestFleet(6, 5, 100, swapTime).withLoad(test.utilization)
		f.IsBlocked, f.ShouldWithdraw = test.isBlocked, test.shouldWithdraw
		for index := range f.Sites {
			f.Workers[5*index].Assignment, f.Workers[5*index].States = Retired, [RoleCount]VersionState{Incoming: StateVerified, Outgoing: StateVerified, Retired: StateReady}
		}
		workers, matchCount := f.computePlan().Workers, 0
		for index := range f.Sites {
			if workers[5*index].Assignment == test.expectedRole {
				matchCount++
			}
		}
		// A stalled rollout keeps one worker for previews.
		require.GreaterOrEqual(t, matchCount, 5, name)
	}
}

func TestWorkerThatNoVersionNeedsDrainsOnceMostOfItsStreamsHaveEnded(t *testing.T) {
	countKept := func(oldStreamCount, queuedCount float64) int {
		f := newTestFleet(1, 20, 100, swapTime).withMovedShare(1).withLoad(0.4).withIncoming(12, statesReady, 0)
		f.Sites[0].StreamCounts, f.QueuedCount = [RoleCount]float64{Incoming: 800 - oldStreamCount, Outgoing: oldStreamCount}, queuedCount
		return len(f.Workers) - len(f.listAssigned())
	}
	require.Equal(t, 8, countKept(300, 0))
	require.Less(t, countKept(150, 0), 8)
	require.Less(t, countKept(300, 50), 8, "a queue shows that the estimate of the need is wrong")
}
