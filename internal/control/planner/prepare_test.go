package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const switchTime = 8 * time.Second

// newSleepingFleet returns 6 sites of 8 workers that must start Incoming. At 65%, Outgoing needs 33 of them, and the cutover 37.
func newSleepingFleet() *testFleet { return newTestFleet(6, 8, 40, restartTime).withSleep() }

func (f *testFleet) withSleep() *testFleet {
	for index := range f.Workers {
		f.Workers[index].SleepState = SleepState{NeedsStart: true, CanSleep: true, SwitchDuration: switchTime}
	}
	return f
}

// editUnprepared applies edit to the next workerCount workers that only serve Outgoing, evenly over the sites.
func (f *testFleet) editUnprepared(workerCount int, edit func(*Worker)) *testFleet {
	for rank := 0; workerCount > 0; rank++ {
		if worker := &f.Workers[rank%len(f.Sites)*len(f.Workers)/len(f.Sites)+rank/len(f.Sites)]; worker.Assignment == Outgoing && worker.NeedsStart {
			edit(worker)
			f.Sites[worker.SiteIndex].HasLoadedIncoming = f.Sites[worker.SiteIndex].HasLoadedIncoming || !worker.NeedsStart
			workerCount--
		}
	}
	return f
}

func (f *testFleet) withSleepers(workerCount int) *testFleet {
	f.HasWokenIncoming = true
	return f.editUnprepared(workerCount, func(worker *Worker) {
		worker.NeedsStart, worker.HasSleeper[Incoming], worker.LoadDuration = false, true, switchTime
	})
}

func (f *testFleet) withStarts(workerCount int, phaseDuration time.Duration) *testFleet {
	return f.editUnprepared(workerCount, func(worker *Worker) {
		worker.Assignment, worker.States, worker.HasSleeper[Outgoing], worker.PhaseDuration = Incoming, statesLoading, true, phaseDuration
	})
}

func (f *testFleet) withEndedStarts(workerCount int) *testFleet {
	return f.editUnprepared(workerCount, func(worker *Worker) {
		worker.Assignment, worker.States, worker.HasSleeper[Outgoing], worker.NeedsStart = Incoming, statesReady, true, false
	})
}

// listReassigned returns the workers, as measured, that the plan gives to role.
func (f *testFleet) listReassigned(role Role) (workers []Worker) {
	for index, worker := range f.computePlan().Workers {
		if worker.Assignment == role && f.Workers[index].Assignment != role {
			workers = append(workers, f.Workers[index])
		}
	}
	return workers
}

func TestFirstRoundUsesEverySpareWorkerEvenly(t *testing.T) {
	f := newSleepingFleet().withLoad(0.65)
	startCounts := make([]int, len(f.Sites))
	for _, worker := range f.listReassigned(Incoming) {
		startCounts[worker.SiteIndex]++
	}
	require.ElementsMatch(t, []int{3, 3, 3, 2, 2, 2}, startCounts)
	require.Equal(t, 3, f.computePlan().Preparation.RoundCount)
}

func TestEndedStartsSleepOnlyForFurtherStarts(t *testing.T) {
	require.Len(t, newSleepingFleet().withEndedStarts(15).withLoad(0.65).listReassigned(Outgoing), 15)
	require.Empty(t, newSleepingFleet().withSleepers(30).withEndedStarts(3).withStarts(12, time.Minute).withLoad(0.65).listReassigned(Outgoing))
}

func TestStartIsNotEndedByTheSumsOfItsSite(t *testing.T) {
	f := newSleepingFleet().withStarts(15, restartTime).withLoad(0.65)
	f.Workers[0].States[Incoming] = StateReady
	require.Empty(t, f.listReassigned(Outgoing))
}

func TestCutoverWaitsForTheMarginOfALostSite(t *testing.T) {
	require.Zero(t, newSleepingFleet().withSleepers(19).withEndedStarts(15).withLoad(0.65).getWaveShare())
	require.InDelta(t, 1, newSleepingFleet().withSleepers(23).withEndedStarts(15).withLoad(0.65).getWaveShare(), 0)
}

func TestCutoverWaitsForOneWake(t *testing.T) {
	f := newSleepingFleet().withSleepers(23).withEndedStarts(15).withLoad(0.65)
	f.HasWokenIncoming = false
	require.Zero(t, f.getWaveShare())
	require.Len(t, f.listReassigned(Outgoing), 1, "to make room for the trial")

	f = newSleepingFleet().withSleepers(2).withEndedStarts(26).withLoad(0.4)
	f.HasWokenIncoming = false
	require.InDelta(t, 1, f.getWaveShare(), 0, "the awake engines carry the load")
}

func TestRiseOfTheLoadSparesTheOldestStarts(t *testing.T) {
	newFleet := func(utilization float64) *testFleet {
		return newSleepingFleet().withStarts(6, 2*time.Minute).withStarts(6, time.Minute).withEndedStarts(3).withLoad(utilization)
	}
	require.Len(t, newFleet(0.7).listReassigned(Outgoing), 3, "no start is aborted while the load fits")
	returned := newFleet(0.8).listReassigned(Outgoing)
	require.Len(t, returned, 7)
	for _, worker := range returned {
		require.LessOrEqual(t, worker.PhaseDuration, time.Minute)
	}
}

func TestReleaseThatMostWorkersSwapToIsNotPrepared(t *testing.T) {
	f := newSleepingFleet().editUnprepared(44, func(worker *Worker) { worker.SleepState, worker.LoadDuration = SleepState{}, swapTime }).withLoad(0.85)
	require.False(t, f.computePlan().Preparation.IsRunning())
}
