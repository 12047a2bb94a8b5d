package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestRollbackReturnsAllClientsThatTheLoadedSlotsCarry(t *testing.T) {
	const workerCount, workerSlots, streamCount, slackShare = 120, 50, 3900, 0.15
	for _, loadedCount := range []int{20, 30, 50, 75} {
		fleet := &Fleet{Sites: []Site{{StreamCounts: [RoleCount]float64{Outgoing: streamCount}}}}
		fleet.Cohorts[Outgoing] = core.GetAllCohorts()
		for role, count := range map[Role]int{Incoming: loadedCount, Outgoing: workerCount - loadedCount} {
			worker := Worker{Slots: workerSlots, IsSingleResident: true, LoadDuration: time.Minute, Assignment: role, States: [RoleCount]VersionState{StateVerified, StateVerified}}
			worker.States[role] = StateReady
			fleet.Workers = append(fleet.Workers, slices.Repeat([]Worker{worker}, count)...)
		}
		for cohort := range fleet.Demands {
			fleet.Demands[cohort].Current = float64(streamCount) / core.CohortCount
		}

		wave := ComputePlan(fleet, Policy{SlackShare: slackShare, IsRollback: true}).Wave

		spareShare := float64(loadedCount*workerSlots)/fleet.SumDemand(wave).GetStreamCount() - 1
		if spareShare < minSlackShare || spareShare > slackShare {
			t.Errorf("%d loaded workers: the slack is %.3f, expected %v to %v", loadedCount, spareShare, minSlackShare, slackShare)
		}
	}
}

func TestWaveEqualizesAnOverloadedOutgoingVersion(t *testing.T) {
	// 100 slots serve 90% of the load, and the other 100 serve 10%.
	f := newTestFleet(2, 10, 10, restartTime).withClientIDs().withMovedShare(0.1).withLoad(1.1).withIncoming(10, statesReady, 0)
	require.InDelta(t, 0.4, f.getWaveShare(), 0.02)
}

func TestNoWaveFillsTheSlotsThatTheLastOneNeeds(t *testing.T) {
	f := newTestFleet(10, 10, 100, restartTime).withClientIDs().withMovedShare(0.7).withLoad(0.6)
	f.withIncoming(55, statesReady, 0).withIncoming(20, statesLoading, time.Minute)
	require.Zero(t, f.getWaveShare())
}

func TestLastWaveAcceptsADelayOnlyWhileReloadsAreBrief(t *testing.T) {
	for loadDuration, isLast := range map[time.Duration]bool{15 * time.Second: true, 25 * time.Second: false} {
		f := newTestFleet(10, 10, 100, loadDuration).withClientIDs().withMovedShare(0.5).withLoad(0.6).withIncoming(50, statesReady, 0)
		require.Equal(t, isLast, f.computePlan().Wave == f.Cohorts[Outgoing], loadDuration)
	}
}

func TestBusyCohortsMoveWhenTheyFit(t *testing.T) {
	for seed := range uint64(5) {
		f := newTestFleet(10, 10, 100, restartTime).withClientIDs().withLoad(0.4).withIncoming(30, statesReady, 0)
		f.Seed, f.Demands[7] = seed, Demand{2000, 2000}
		require.True(t, f.computePlan().Wave.Contains(7))
	}
}

func TestCanaryHasClientsOfAverageDemand(t *testing.T) {
	f := newTestFleet(10, 10, 100, swapTime).withClientIDs().withLoad(0.6).withIncoming(30, statesReady, 0)
	for cohort := range f.Demands {
		if cohort%2 == 0 {
			f.Demands[cohort] = Demand{}
		}
	}
	f.CanaryShare = 0.05
	for cohort := range f.computePlan().Wave.All() {
		require.NotZero(t, f.Demands[cohort].Current)
	}
	require.NotZero(t, f.getWaveShare())
}

func TestCanaryHasItsShareOfFewClients(t *testing.T) {
	const clientCount = 60
	f := newTestFleet(10, 10, 100, swapTime).withClientIDs().withLoad(0.6).withIncoming(30, statesReady, 0)
	clear(f.Demands[clientCount+1:])
	f.CanaryShare = 0.2
	require.InDelta(t, 0.2, f.getWaveShare(), 0.02)
}

func TestSlowWorkerThatHoldsTwoVersionsDelaysOnlyTheSlack(t *testing.T) {
	f := newTestFleet(1, 10, 100, restartTime).withLoad(0.77).withIncoming(8, statesReady, 0).withIncoming(2, statesLoading, 0)
	for index := range f.Workers {
		f.Workers[index].IsSingleResident, f.Workers[index].States[Outgoing] = false, StateReady
	}
	f.MaxDelay, f.IsCapacityGrowing = 0, true
	require.Zero(t, f.getWaveShare())
	f.IsCapacityGrowing = false
	require.Equal(t, 1.0, f.getWaveShare())
}

func TestFullFleetMovesOneWorkerAtATimeWhileItsQueueIsShort(t *testing.T) {
	// The version with more slots queues its requests: first Outgoing, and later Incoming.
	early := newTestFleet(1, 10, 100, 25*time.Second).withClientIDs().withMovedShare(0.3).withLoad(0.93).withIncoming(3, statesReady, 0)
	late := newTestFleet(1, 10, 100, 25*time.Second).withClientIDs().withMovedShare(0.62).withLoad(0.93).withIncoming(6, statesReady, 0)
	require.Len(t, early.listAssigned(), 4)
	require.InDelta(t, 0.03, early.getWaveShare(), 0.01)
	require.Len(t, late.listAssigned(), 6)
	require.InDelta(t, 0.11, late.getWaveShare(), 0.01)
	for workerCount, f := range map[int]*testFleet{3: early, 6: late} {
		f.QueuedCount = 300
		require.Len(t, f.listAssigned(), workerCount)
		require.Zero(t, f.getWaveShare())
	}
}

func TestRestartsOfAnAlmostFullFleetDoNotStall(t *testing.T) {
	f := newTestFleet(6, 10, 32, restartTime).withClientIDs().withMovedShare(0.03).withLoad(0.95).withIncoming(2, statesReady, 0)
	require.Equal(t, StallNone, f.computePlan().StallReason)
	require.Len(t, f.listAssigned(), 4)
}

func TestBlockedGateRevertsNoLoadUntilTheRolloutStalls(t *testing.T) {
	f := newTestFleet(4, 5, 100, 20*time.Second).withClientIDs().withLoad(0.86).withIncoming(6, statesLoading, 5*time.Second)
	f.IsBlocked = true
	require.Len(t, f.listAssigned(), 6)
	f.ShouldWithdraw = true
	require.Len(t, f.listAssigned(), 1)
}

func TestFleetOfThreeWorkersStallsOnlyIfItsLongestStreamsOutlastTheQueue(t *testing.T) {
	// Two workers carry all requests until the last old stream has ended.
	for utilization, expected := range map[float64]StallReason{0.73: StallNone, 0.85: StallLoad} {
		require.Equal(t, expected, newTestFleet(1, 3, 32, swapTime).withLoad(utilization).computePlan().StallReason, utilization)
	}
}

func TestRollbackWaitsForItsSwapsAlthoughSomeWorkersAreReady(t *testing.T) {
	for phaseDuration, isDue := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		f := newTestFleet(6, 10, 32, swapTime).withLoad(0.8).withIncoming(2, statesReady, 0).withIncoming(8, statesLoading, phaseDuration)
		require.Zero(t, f.withRollback().getWaveShare(), "four sites are about to load the version or to fail")
		for index := range f.Sites {
			f.Sites[index].HasLoadedIncoming = true
		}
		require.Equal(t, isDue, f.getWaveShare() == 1, phaseDuration)
	}
}

func TestRollbackDoesNotWaitForAWorkerThatRestarts(t *testing.T) {
	for loadDuration, workerCount := range map[time.Duration]int{swapTime: 1, restartTime: 2} {
		f := newTestFleet(2, 2, 16, swapTime).withLoad(0.55).withIncoming(1, statesLoading, 0).withRollback()
		f.Workers[0].LoadDuration = loadDuration
		require.Zero(t, f.getWaveShare())
		require.Len(t, f.listAssigned(), workerCount)
		if loadDuration == restartTime {
			require.InDelta(t, 1, f.withIncoming(1, statesReady, 0).getWaveShare(), 0)
		}
	}
}

func TestBakeOnAnIdleFleetLeavesHalfOfTheWorkers(t *testing.T) {
	f := newTestFleet(2, 4, 16, restartTime).withClientIDs().withMovedShare(0.1).withLoad(0).withIncoming(4, statesReady, 0)
	f.IsHeld = true
	require.Len(t, f.listAssigned(), 4)
}

func TestLastCohortsDoNotKeepAWorkerFromAnOverloadedVersion(t *testing.T) {
	for movedShare, isDue := range map[float64]bool{0.97: true, 0.7: false} {
		f := newTestFleet(1, 3, 32, 15*time.Second).withClientIDs().withMovedShare(movedShare).withLoad(0.8).withIncoming(2, statesReady, 0)
		f.QueuedCount, f.Backlog = 150, 150
		require.Equal(t, isDue, f.computePlan().Wave == f.Cohorts[Outgoing], movedShare)
	}
}

func TestOverloadedVersionGetsAWorkerIfTheOthersRequestsCanWait(t *testing.T) {
	for loadDuration, workerCount := range map[time.Duration]int{15 * time.Second: 3, restartTime: 2} {
		f := newTestFleet(1, 4, 32, loadDuration).withClientIDs().withMovedShare(0.63).withLoad(0.82).withIncoming(2, statesReady, 0)
		f.QueuedCount, f.Backlog = 150, 150
		require.Len(t, f.listAssigned(), workerCount, loadDuration)
	}
}
