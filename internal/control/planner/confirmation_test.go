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

func TestOnlyTheConfirmingWorkersReloadBeforeAFreshStart(t *testing.T) {
	for utilization, expectedCount := range map[float64]int{0: 2, 0.2: 2, 0.65: 2, 0.945: 1} {
		f := newUnconfirmedFleet(12, 5, utilization)
		require.Len(t, f.listAssigned(), expectedCount, utilization)
		for _, states := range [][RoleCount]VersionState{statesDraining, statesLoading, statesReady} {
			f = newUnconfirmedFleet(12, 5, utilization).withIncoming(expectedCount, states, 10*time.Second)
			plan := f.computePlan()
			require.Equal(t, []int{0, 5}[:expectedCount], f.listAssigned())
			require.True(t, plan.AwaitsConfirmation)
			require.True(t, plan.Wave.IsEmpty())
			require.Equal(t, StallNone, plan.StallReason)
		}
	}
}

func TestEachScopeHasItsOwnConfirmation(t *testing.T) {
	f := newUnconfirmedFleet(4, 5, 0.5).withIncoming(2, statesLoading, time.Second)
	f.Workers[12].UnconfirmedScope, f.Workers[17].UnconfirmedScope = "other", "other"
	require.Equal(t, []int{0, 5, 12, 17}, f.listAssigned())
}

func TestConfirmationBeginsAtTheFirstCopies(t *testing.T) {
	f := newUnconfirmedFleet(12, 5, 0.65)
	f.IsBlocked = true
	for index := range f.Workers {
		if worker := &f.Workers[index]; worker.SiteIndex%6 != 0 {
			worker.States[Incoming], worker.UnconfirmedScope = StateIncomplete, ""
		}
	}
	require.Equal(t, []int{4, 34}, f.listAssigned())
	for index := range f.Workers[30:35] {
		f.Workers[30+index].States[Incoming], f.Workers[30+index].UnconfirmedScope = StateIncomplete, ""
	}
	require.Equal(t, []int{4}, f.listAssigned(), "the second must be in another site")
}

func TestFirstRoundSwapsWhileAReferenceEngineLoads(t *testing.T) {
	newFleet := func() *testFleet {
		f := newTestFleet(12, 5, 100, swapTime).withLoad(0.65)
		for index := range f.Workers {
			f.Workers[index].UnconfirmedScope, f.Workers[index].IsConfirmationImminent = "gpu", true
		}
		return f
	}
	firstRound := newTestFleet(12, 5, 100, swapTime).withLoad(0.65).listAssigned()
	require.Len(t, newFleet().listAssigned(), len(firstRound))
	blocked := newFleet()
	blocked.IsBlocked = true
	require.Len(t, blocked.listAssigned(), confirmerCount)

	// A fresh start that is ready does not show that the swaps are right, however long they have waited.
	waiting := newFleet().withIncoming(12, statesReady, 0).withIncoming(4, statesLoading, time.Hour)
	for index := range waiting.Workers {
		if worker := &waiting.Workers[index]; worker.isReady(Incoming) {
			worker.UnconfirmedScope, worker.IsConfirmationImminent = "", false
		}
	}
	require.True(t, waiting.computePlan().AwaitsConfirmation)
	require.True(t, waiting.computePlan().Wave.IsEmpty())
}

func TestColdSiteDoesNotDelayTheFirstWave(t *testing.T) {
	f := newTestFleet(12, 5, 100, swapTime).withLoad(0.5).withIncoming(24, statesReady, 0)
	for index := range f.Workers[:5] {
		f.Workers[index].States, f.Workers[index].LoadDuration = statesLoading, restartTime
	}
	require.Empty(t, f.computePlan().UntriedSiteIndexes)
	require.InDelta(t, 1, f.getWaveShare(), 0.001)
	f.Workers[4].States[Outgoing] = StateReady
	require.Equal(t, []int{0}, f.computePlan().UntriedSiteIndexes)
}

func TestAnotherWorkerReplacesAConfirmationThatCannotEnd(t *testing.T) {
	require.Len(t, newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesDraining, 2*restartTime).listAssigned(), 3)
	require.Len(t, newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesLoading, 2*restartTime).listAssigned(), 2)
	require.Len(t, newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesLoading, 3*restartTime).listAssigned(), 3)
	restarted := newUnconfirmedFleet(4, 5, 0.5).withIncoming(1, statesReady, 0)
	restarted.Workers[0].UnconfirmedScope = ""
	require.Len(t, restarted.listAssigned(), 3)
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

func TestFleetWithoutASpareWorkerQueuesDuringABriefConfirmation(t *testing.T) {
	for loadDuration, expectedCount := range map[time.Duration]int{24 * time.Second: 1, restartTime: 0} {
		f := newUnconfirmedFleet(2, 3, 0.86)
		for index := range f.Workers {
			f.Workers[index].LoadDuration = loadDuration
		}
		require.Len(t, f.listAssigned(), expectedCount, loadDuration)
	}
}
