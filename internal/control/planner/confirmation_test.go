package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newUnconfirmedFleet returns workers that could swap after a confirmation.
func newUnconfirmedFleet(siteCount, workersPerSite int, utilization float64) *testFleet {
	f := newTestFleet(siteCount, workersPerSite, 100, restartTime+swapTime).withLoad(utilization)
	for index := range f.Workers {
		f.Workers[index].UnconfirmedScope = "gpu"
	}
	return f
}

func TestOnlyOneWorkerReloadsBeforeTheConfirmation(t *testing.T) {
	for _, utilization := range []float64{0, 0.2, 0.65, 0.9} {
		f := newUnconfirmedFleet(12, 5, utilization)
		require.Len(t, f.listAssigned(), 1, utilization)
		for _, states := range [][RoleCount]VersionState{statesDraining, statesLoading, statesReady} {
			f = newUnconfirmedFleet(12, 5, utilization).withIncoming(1, states, 10*time.Second)
			plan := f.computePlan()
			require.Equal(t, []int{0}, f.listAssigned())
			require.True(t, plan.AwaitsConfirmation)
			require.True(t, plan.Wave.IsEmpty())
			require.Equal(t, StallNone, plan.StallReason)
		}
	}
}

func TestEachScopeHasItsOwnConfirmation(t *testing.T) {
	f := newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesLoading, time.Second)
	f.Workers[7].UnconfirmedScope, f.Workers[8].UnconfirmedScope = "other", "other"
	require.Contains(t, [][]int{{0, 7}, {0, 8}}, f.listAssigned())
}

func TestAnotherWorkerReplacesAConfirmationThatCannotEnd(t *testing.T) {
	require.Len(t, newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesDraining, 2*restartTime).listAssigned(), 2)
	require.Len(t, newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesLoading, 2*restartTime).listAssigned(), 1)
	require.Len(t, newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesLoading, 3*restartTime).listAssigned(), 2)
	restarted := newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesReady, 0)
	restarted.Workers[0].UnconfirmedScope = ""
	require.Len(t, restarted.listAssigned(), 2)
}

func TestConfirmationWithoutASpareWorkerStalls(t *testing.T) {
	for _, workerCount := range []int{1, 3} {
		f := newUnconfirmedFleet(1, workerCount, 0.8)
		require.Equal(t, StallConfirmation, f.computePlan().StallReason)
		require.Empty(t, f.listAssigned())
		f.AcceptsShedding = true
		require.Len(t, f.listAssigned(), 1)
	}
}

func TestLongDrainOfEverySpareWorkerIsNoStall(t *testing.T) {
	f := newUnconfirmedFleet(1, 4, 0.65).withIncoming(1, statesDraining, 2*restartTime)
	require.Equal(t, StallNone, f.computePlan().StallReason)
	require.Equal(t, []int{0}, f.listAssigned())
}

func TestWorkerThatStartedWithoutAConfirmationFreesTheSpareSlots(t *testing.T) {
	f := newUnconfirmedFleet(1, 4, 0.6).withIncoming(1, statesReady, 0)
	f.Workers[0].UnconfirmedScope = ""
	require.Empty(t, f.listAssigned())
}
