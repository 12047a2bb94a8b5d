package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestEachSiteKeepsCapacityForItsClients(t *testing.T) {
	const utilization, workersPerSite = 0.65, 15
	type site struct {
		slots    float64
		incoming VersionState
	}
	for name, sites := range map[string][]site{
		"small workers": {{1026, StateVerified}, {1026, StateVerified}, {1026, StateVerified}, {50, StateVerified}},
		"still staging": {{1026, StateVerified}, {1026, StateIncomplete}, {1026, StateIncomplete}, {1026, StateIncomplete}},
	} {
		fleet := &Fleet{}
		fleet.Cohorts[Outgoing] = core.GetAllCohorts()
		for siteIndex, site := range sites {
			fleet.Sites = append(fleet.Sites, Site{StreamCounts: [RoleCount]float64{Outgoing: utilization * site.slots * workersPerSite}})
			for range workersPerSite {
				fleet.Workers = append(fleet.Workers, Worker{
					SiteIndex: siteIndex, Slots: site.slots, IsSingleResident: true, Assignment: Outgoing,
					States: [RoleCount]VersionState{Incoming: site.incoming, Outgoing: StateReady},
				})
			}
		}
		for cohort := range fleet.Demands {
			fleet.Demands[cohort].Current = fleet.countStreams(Outgoing) / core.CohortCount
		}

		fleet.Workers = ComputePlan(fleet, Policy{SlackShare: 0.15}).Workers

		if fleet.sumSlots(matchPlanned(Incoming)) == 0 {
			t.Errorf("%s: no worker reloads", name)
		}
		for siteIndex, slots := range fleet.sumSlotsBySite(matchReady(Outgoing)) {
			if streamCount := fleet.Sites[siteIndex].StreamCounts[Outgoing]; slots < streamCount {
				t.Errorf("%s: site %d keeps %v slots, expected at least %v", name, siteIndex, slots, streamCount)
			}
		}
	}
}

func TestWorkersReloadInOrderOfCost(t *testing.T) {
	for name, test := range map[string]struct {
		edit          func(workers []Worker)
		expectedIndex int
	}{
		"the last by name":           {func([]Worker) {}, 9},
		"one that swaps":             {func(workers []Worker) { workers[9].LoadDuration = restartTime }, 8},
		"one whose streams can move": {func(workers []Worker) { workers[9].UnmovableStreamCount = 1 }, 8},
		"one that is not serving":    {func(workers []Worker) { workers[2].States[Outgoing] = StateVerified }, 2},
	} {
		f := newTestFleet(1, 10, 100, swapTime).withLoad(0.85)
		test.edit(f.Workers)
		require.Equal(t, []int{test.expectedIndex}, f.listAssigned(), name)
	}
}

// newPackedFleet has two sites whose clients have all moved, and one worker that Outgoing's streams no longer need.
func newPackedFleet() *testFleet {
	f := newTestFleet(2, 5, 100, swapTime).withMovedShare(1).withLoad(0.9).withIncoming(2, statesReady, 0)
	f.Sites[0].StreamCounts[Outgoing], f.Sites[1].StreamCounts[Outgoing] = 400, 340
	return f
}

func TestPackingDrainsWhereTheStreamsCanStayInTheirSite(t *testing.T) {
	require.Equal(t, []int{0, 5, 9}, newPackedFleet().listAssigned())
}

func TestPackingPrefersASiteThatSpillsAllNewRequests(t *testing.T) {
	f := newPackedFleet()
	f.Workers[0].States, f.Workers[0].PhaseDuration = statesDraining, time.Minute
	require.Equal(t, []int{0, 4, 5}, f.listAssigned())
}

func TestPackingStartsBeforeTheStreamsFit(t *testing.T) {
	f := newPackedFleet()
	f.Sites[1].StreamCounts[Outgoing] = 400
	require.Len(t, f.listAssigned(), 3, "the 800 streams fit on seven workers within packingLead")
}

func TestDrainsAreRevokedWhenTheLoadReturns(t *testing.T) {
	f := newTestFleet(10, 10, 100, restartTime).withClientIDs().withLoad(0.7).withIncoming(35, statesDraining, time.Second)
	require.Len(t, f.listAssigned(), 28)
}

func TestWorkersThatHoldTwoVersionsCountOnce(t *testing.T) {
	f := newTestFleet(1, 20, 100, restartTime).withClientIDs().withMovedShare(0.3).withLoad(0.6).withIncoming(5, statesReady, 0)
	for index := range 5 {
		f.Workers[index].IsSingleResident, f.Workers[index].States[Outgoing] = false, StateReady
	}
	// Incoming needs four of the five shared workers, and Outgoing 9.5 of the other 16.
	require.Len(t, f.listAssigned(), 5+6)
}

func TestSiteWhoseReportIsLateStillGetsAWorker(t *testing.T) {
	f := newTestFleet(12, 10, 50, swapTime).withLoad(0.65)
	for index := range 10 {
		f.Workers[index].States[Incoming] = StateIncomplete
	}
	f.Workers = f.computePlan().Workers
	for index := range 10 {
		f.Workers[index].States[Incoming] = StateVerified
	}
	require.Less(t, f.listAssigned()[0], 10)
}

func TestLoadingWorkersReturnForARiseOfTheLoadButNotForAPeak(t *testing.T) {
	// The smoothed demand is 400 streams, with a standard deviation of 20. Outgoing has 416 slots.
	for streamCount, expectedCount := range map[float64]int{450: 7, 480: 4} {
		f := newTestFleet(4, 5, 32, restartTime).withClientIDs().withLoad(0.625).withIncoming(7, statesLoading, time.Second)
		f.IsHeld = true
		f.AddSample(newLoadSample(streamCount, true), time.Millisecond)
		require.Len(t, f.listAssigned(), expectedCount, streamCount)
	}
}
