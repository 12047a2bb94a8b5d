package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

// regionalFleet has one region for each site, in which regional keys have the given utilization. Other keys add otherUtilization to every site.
type regionalFleet struct {
	*testFleet
	regionalUtilizations []float64
	otherUtilization     float64
}

func (f regionalFleet) updateLoad() {
	siteSlots, totalUtilization := f.sumSlots(matchAll)/float64(len(f.Sites)), f.otherUtilization
	f.Regions = nil
	for index, utilization := range f.regionalUtilizations {
		totalUtilization += utilization / float64(len(f.Sites))
		region := Region{Name: core.RegionName(fmt.Sprint("region", index)), Load: &Load{}}
		region.Load.AddSample(newLoadSample(utilization*siteSlots, f.hasClientIDs), time.Hour)
		f.Regions, f.Sites[index].Region = append(f.Regions, region), region.Name
		for role, cohorts := range f.Cohorts {
			f.Sites[index].RegionalStreamCounts[role] = region.Load.SumDemand(cohorts).Current
		}
	}
	f.withLoad(totalUtilization)
}

// getLowestServedShare returns the least share of its regional demand for which role has ready slots in a region.
func (f regionalFleet) getLowestServedShare(role Role) float64 {
	share, slots := 1.0, f.sumSlotsBySite(matchReady(role))
	for index, site := range f.Sites {
		if demand := site.RegionalStreamCounts[role]; demand > 0 {
			share = min(share, slots[index]/demand)
		}
	}
	return share
}

// finishLoads ends the load of each worker that has a new assignment.
func (f regionalFleet) finishLoads() {
	for index := range f.Workers {
		worker := &f.Workers[index]
		if worker.States[worker.Assignment] == StateReady {
			continue
		}
		worker.States = [RoleCount]VersionState{Incoming: StateVerified, Outgoing: StateVerified}
		worker.States[worker.Assignment] = StateReady
		if worker.Assignment == Incoming {
			f.Sites[worker.SiteIndex].HasLoadedIncoming, worker.NeedsStart = true, false
		}
		if worker.CanSleep && !worker.NeedsStart {
			worker.HasSleeper = [RoleCount]bool{Incoming: worker.Assignment == Outgoing, Outgoing: worker.Assignment == Incoming}
			worker.LoadDuration = worker.SwitchDuration
		}
	}
}

// rolloutResult has the lowest results of getLowestServedShare: of Outgoing at any time, and of Incoming at a wave.
type rolloutResult struct {
	plan                         Plan
	waveCount                    int
	outgoingShare, incomingShare float64
}

// runRollout applies one plan in each round of loads, until all cohorts have moved or the plan stalls.
func (f regionalFleet) runRollout(t *testing.T) rolloutResult {
	result := rolloutResult{outgoingShare: 1, incomingShare: 1}
	f.updateLoad()
	for roundCount := 0; !f.Cohorts[Outgoing].IsEmpty() && result.plan.StallReason == StallNone; roundCount++ {
		require.Less(t, roundCount, 100, "the rollout neither ends nor stalls")
		result.plan = f.computePlan()
		for index, planned := range result.plan.Workers {
			f.Workers[index].Assignment = planned.Assignment
		}
		result.outgoingShare = min(result.outgoingShare, f.getLowestServedShare(Outgoing))
		if wave := result.plan.Wave; !wave.IsEmpty() {
			f.Cohorts[Incoming], f.Cohorts[Outgoing] = f.Cohorts[Incoming].Union(wave), f.Cohorts[Outgoing].Subtract(wave)
			f.updateLoad()
			result.waveCount, result.incomingShare = result.waveCount+1, min(result.incomingShare, f.getLowestServedShare(Incoming))
		}
		f.finishLoads()
	}
	return result
}

// listRegionalLoads returns loads of at most 65% in each of three sites.
func listRegionalLoads() map[string]regionalFleet {
	return map[string]regionalFleet{
		"all regional":      {regionalUtilizations: []float64{0.65, 0.65, 0.65}},
		"half regional":     {regionalUtilizations: []float64{0.3, 0.3, 0.3}, otherUtilization: 0.35},
		"one busy region":   {regionalUtilizations: []float64{0.65, 0.1, 0.1}},
		"one idle region":   {regionalUtilizations: []float64{0.02, 0, 0.02}, otherUtilization: 0.63},
		"uneven and others": {regionalUtilizations: []float64{0.55, 0.2, 0}, otherUtilization: 0.1},
	}
}

func runForEachRegionalLoad(t *testing.T, workerCounts []int, loadDuration time.Duration, test func(*testing.T, regionalFleet)) {
	for name, fleet := range listRegionalLoads() {
		for _, workerCount := range workerCounts {
			t.Run(fmt.Sprint(name, "/", workerCount, " workers"), func(t *testing.T) {
				fleet.testFleet = newTestFleet(3, workerCount, 100, loadDuration)
				test(t, fleet)
			})
		}
	}
}

func TestOneStepLeavesEachRegionEnoughOfBothVersions(t *testing.T) {
	runForEachRegionalLoad(t, []int{3, 4, 5, 12, 60}, swapTime, func(t *testing.T, fleet regionalFleet) {
		result := fleet.runRollout(t)
		require.Equal(t, StallNone, result.plan.StallReason)
		require.Equal(t, 1, result.waveCount)
		require.GreaterOrEqual(t, result.outgoingShare, 0.75) // A brief shortage only queues requests.
		require.GreaterOrEqual(t, result.incomingShare, 0.3)
	})
}

func TestWavesLeaveEachRegionEnoughOfBothVersions(t *testing.T) {
	runForEachRegionalLoad(t, []int{4, 5, 12, 60}, restartTime, func(t *testing.T, fleet regionalFleet) {
		fleet.withClientIDs()
		result := fleet.runRollout(t)
		require.Equal(t, StallNone, result.plan.StallReason)
		require.GreaterOrEqual(t, result.outgoingShare, 1.0)
		require.GreaterOrEqual(t, result.incomingShare, 0.95)
	})
}

func TestPreparationCoversEachRegionsDemand(t *testing.T) {
	runForEachRegionalLoad(t, []int{4, 5, 12, 60}, restartTime, func(t *testing.T, fleet regionalFleet) {
		fleet.HasWokenIncoming = true
		for index := range fleet.Workers {
			fleet.Workers[index].SleepState = SleepState{NeedsStart: true, CanSleep: true, SwitchDuration: 6 * time.Second}
		}
		result := fleet.runRollout(t)
		require.Equal(t, StallNone, result.plan.StallReason)
		require.Equal(t, 1, result.waveCount)
		require.GreaterOrEqual(t, result.outgoingShare, 0.75)
		for index, slots := range fleet.sumSlotsBySite((*Worker).isPrepared) {
			require.GreaterOrEqual(t, slots, fleet.Sites[index].RegionalStreamCounts[Incoming])
		}
	})
}

func TestRegionThatNoWavesFitStallsTheRolloutUnlessItMayShed(t *testing.T) {
	for _, workerCount := range []int{1, 12} {
		fleet := regionalFleet{testFleet: newTestFleet(6, workerCount, 100, restartTime), regionalUtilizations: []float64{0.65}}
		result := fleet.runRollout(t)
		require.Equal(t, StallLoad, result.plan.StallReason)
		require.EqualValues(t, "region0", result.plan.StalledRegion)
		require.Zero(t, result.waveCount)
		require.GreaterOrEqual(t, result.outgoingShare, 1.0)

		fleet.AcceptsShedding = true
		require.Equal(t, StallNone, fleet.runRollout(t).plan.StallReason)
	}
}

func TestOnlyWorkerOfARegionSwapsAfterTheWave(t *testing.T) {
	fleet := regionalFleet{testFleet: newTestFleet(4, 1, 100, swapTime), regionalUtilizations: []float64{0.001}, otherUtilization: 0.2}
	result := fleet.runRollout(t)
	require.Equal(t, StallNone, result.plan.StallReason)
	require.Equal(t, 1.0, result.outgoingShare)
	fleet.updateLoad()
	require.True(t, slices.Contains(fleet.listAssigned(), 0))
}

func TestOldStreamsOfARegionKeepASecondWorkerThere(t *testing.T) {
	fleet := regionalFleet{testFleet: newTestFleet(3, 5, 100, swapTime).withMovedShare(1), regionalUtilizations: []float64{0.2, 0.2, 0.2}}
	fleet.withIncoming(3*3, statesReady, 0)
	fleet.updateLoad()
	for index := range fleet.Sites {
		fleet.Sites[index].StreamCounts[Outgoing], fleet.Sites[index].RegionalStreamCounts[Outgoing] = 10, 10
	}
	fleet.Workers = fleet.computePlan().Workers
	require.Equal(t, []float64{200, 200, 200}, fleet.sumSlotsBySite(matchReady(Outgoing)))
}

func TestRegionThatIsAheadRevokesADrainThatOutgoingNeeds(t *testing.T) {
	fleet := regionalFleet{testFleet: newTestFleet(3, 5, 100, restartTime).withClientIDs().withMovedShare(0.5), regionalUtilizations: []float64{0.65, 0.65, 0.65}}
	fleet.withIncoming(2*3+1, statesReady, 0)
	const drainingIndex = 3
	fleet.Workers[drainingIndex].Assignment, fleet.Workers[drainingIndex].States = Incoming, statesDraining
	fleet.updateLoad()
	require.NotContains(t, fleet.listAssigned(), drainingIndex)
}
