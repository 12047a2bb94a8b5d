package planner

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	swapTime, restartTime = 4 * time.Second, 3 * time.Minute
	meanStreamSeconds     = 10
)

// testFleet has equal sites of workers that serve Outgoing, and have Incoming's files.
type testFleet struct {
	Fleet
	Policy
	hasClientIDs bool
}

func newTestFleet(siteCount, workersPerSite int, slots float64, loadDuration time.Duration) *testFleet {
	f := &testFleet{Fleet: Fleet{Sites: make([]Site, siteCount), QueueTimeout: 20 * time.Second}, Policy: Policy{SlackShare: 0.15, MaxDelay: 3 * time.Second}}
	f.Cohorts[Outgoing] = core.GetAllCohorts()
	for index := range siteCount * workersPerSite {
		f.Workers = append(f.Workers, Worker{
			SiteIndex: index / workersPerSite, Slots: slots, IsSingleResident: true, LoadDuration: loadDuration,
			Assignment: Outgoing, States: [RoleCount]VersionState{Incoming: StateVerified, Outgoing: StateReady},
		})
	}
	return f
}

func newLoadSample(streamCount float64, hasClientIDs bool) *LoadSample {
	sample := &LoadSample{}
	if !hasClientIDs {
		sample.CohortCounts[core.DefaultCohort] = streamCount
	} else {
		copy(sample.CohortCounts[:], slices.Repeat([]float64{streamCount / core.CohortCount}, core.CohortCount))
	}
	for index, limit := range ageLimits {
		sample.YoungerCounts[index] = -streamCount * math.Expm1(-limit/meanStreamSeconds)
	}
	return sample
}

// withLoad sets a steady load, and gives each version the streams of its cohorts.
func (f *testFleet) withLoad(utilization float64) *testFleet {
	f.AddSample(newLoadSample(utilization*f.sumSlots(matchAll), f.hasClientIDs), time.Hour)
	for index := range f.Sites {
		for role, cohorts := range f.Cohorts {
			f.Sites[index].StreamCounts[role] = f.SumDemand(cohorts).Current / float64(len(f.Sites))
		}
	}
	return f
}

func (f *testFleet) withClientIDs() *testFleet {
	f.hasClientIDs = true
	return f
}

// withRollback makes Incoming a version that every site has served.
func (f *testFleet) withRollback() *testFleet {
	f.IsRollback = true
	for index := range f.Sites {
		f.Sites[index].HasServedIncoming = true
	}
	return f
}

// withMovedShare must precede withLoad.
func (f *testFleet) withMovedShare(share float64) *testFleet {
	for cohort := range core.Cohort(share * core.CohortCount) {
		f.Cohorts[Incoming].Add(cohort)
	}
	f.Cohorts[Outgoing] = core.GetAllCohorts().Subtract(f.Cohorts[Incoming])
	return f
}

// The states of a worker that is assigned Incoming.
var (
	statesDraining = [RoleCount]VersionState{Incoming: StateVerified, Outgoing: StateDraining}
	statesLoading  = [RoleCount]VersionState{Incoming: StateVerified, Outgoing: StateVerified}
	statesReady    = [RoleCount]VersionState{Incoming: StateReady, Outgoing: StateVerified}
)

// withIncoming assigns Incoming to the next workerCount workers, evenly over the sites.
func (f *testFleet) withIncoming(workerCount int, states [RoleCount]VersionState, phaseDuration time.Duration) *testFleet {
	workersPerSite := len(f.Workers) / len(f.Sites)
	for rank := 0; workerCount > 0; rank++ {
		if worker := &f.Workers[rank%len(f.Sites)*workersPerSite+rank/len(f.Sites)]; worker.Assignment == Outgoing {
			worker.Assignment, worker.States, worker.PhaseDuration = Incoming, states, phaseDuration
			workerCount--
		}
	}
	return f
}

func (f *testFleet) computePlan() Plan { return ComputePlan(&f.Fleet, f.Policy) }

// listAssigned returns the indexes of the workers that the plan assigns Incoming.
func (f *testFleet) listAssigned() (indexes []int) {
	for index, worker := range f.computePlan().Workers {
		if worker.Assignment == Incoming {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// getWaveShare returns the share of the demand that the plan moves now.
func (f *testFleet) getWaveShare() float64 {
	return f.SumDemand(f.computePlan().Wave).Current / f.SumDemand(core.GetAllCohorts()).Current
}
