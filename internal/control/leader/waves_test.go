package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	undo          = "undo_rollout {}"
	modelLoadTime = 20 * time.Second
)

func newLoadOptions(utilization, anonymousShare float64) loadOptions {
	return loadOptions{workerCounts: []int{5, 5, 5, 5}, slotCount: 64, loadTime: modelLoadTime, utilization: utilization, anonymousShare: anonymousShare}
}

func (f *loadedFleet) runUntilMoved(share float64) {
	f.t.Helper()
	f.runUntil(func(rollout *controlv1.Rollout) bool { return rollout.GetProgress().GetMovedShare() > share })
}

func (s *site) countAssignments(version string) (workerCount int) {
	for _, assigned := range s.holder.GetDesiredState().GetAssignments() {
		if assigned == version {
			workerCount++
		}
	}
	return workerCount
}

func TestWavesRefuseNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, edit := range map[string]func(*loadOptions){
		"equal sites":            func(*loadOptions) {},
		"two workers a site":     func(o *loadOptions) { o.workerCounts, o.utilization = []int{2, 2, 2}, 0.55 },
		"uneven sites":           func(o *loadOptions) { o.workerCounts = []int{1, 3, 16} },
		"some workers hold two":  func(o *loadOptions) { o.dualResidentCount = 1 },
		"one site":               func(o *loadOptions) { o.workerCounts = []int{20} },
		"one very busy client":   func(o *loadOptions) { o.busyClientShare = 0.25 },
		"keys with and without":  func(o *loadOptions) { o.anonymousShare = 0.25 },
		"streams cannot migrate": func(o *loadOptions) { o.pinnedShare = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newLoadOptions(0.62, 0)
			edit(&options)
			f := newLoadedFleet(t, options)
			f.runRollout(startV2)
			require.Greater(t, f.getStatus().GetRollout().GetWaveCount(), uint32(1))
			f.requireSettled("v2")
		})
	}
}

func TestFirstEpochWaitsForTheSingleResidentWorkersOfEverySite(t *testing.T) {
	f := newFleetWithoutEpoch(t, true, []int{2, 2}, []int{10, 10})
	for _, s := range f.sites {
		s.sampleReport = func() *controlv1.SiteReport {
			report := s.newStaticReport(2)
			for _, worker := range report.GetWorkers() {
				worker.SingleResident = true
			}
			return report
		}
	}
	f.sites[1].getTargetState = func(int) controlv1.VersionState { return controlv1.VersionState_VERSION_STATE_LOADING }
	f.execute(`start_rollout {version: "v1"}`)
	f.runFor(30 * time.Second)
	require.Equal(t, "staging", f.getRolloutState())
	f.sites[1].setReadyWorkerCount(2)
	require.Less(t, f.runUntilState("active"), time.Second)
}

func TestOneWaveIsUsedWhenOneFits(t *testing.T) {
	f := newLoadedFleet(t, newLoadOptions(0.4, 0))
	f.execute(startV2)
	f.runFor(10 * time.Second)
	require.Equal(t, 10, f.countWorkers("v2"))
	for _, s := range f.sites {
		require.InDelta(t, 2.5, s.countAssignments("v2"), 0.5)
	}
	require.Less(t, f.runUntilState("active"), modelLoadTime-7*time.Second)
	require.EqualValues(t, 1, f.getStatus().GetRollout().GetWaveCount())
	f.requireSettled("v2")
}

func TestShortLoadCutsOverInOneStepAboveHalfUtilization(t *testing.T) {
	options := newLoadOptions(0.6, 1)
	options.workerCounts, options.loadTime = slices.Repeat([]int{10}, 4), 2*time.Second
	f := newLoadedFleet(t, options)
	require.Less(t, f.runRollout(startV2), 5*time.Second)
	f.requireSettled("v2")
}

func TestQueueCoversAStepThatHasNoWavesAndNoSpareSlots(t *testing.T) {
	slowtest.SkipIfShort(t)
	pinned := newLoadOptions(0.6, 1)
	pinned.workerCounts, pinned.loadTime, pinned.pinnedShare = slices.Repeat([]int{10}, 4), 2*time.Second, 1
	for name, test := range map[string]struct {
		options    loadOptions
		delayLimit time.Duration
	}{
		"streams cannot migrate": {pinned, 15 * time.Second},
		"a load of two streams":  {newLoadOptions(0.6, 1), 6 * time.Second},
	} {
		result := newLoadedFleet(t, test.options).measureCutover(startV2)
		require.False(t, result.isStalled, name)
		require.Zero(t, result.refusalCount, name)
		require.Less(t, result.longestDelay, test.delayLimit, name)
	}
}

func TestCommandsAtAnyInstantRefuseNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	const stageV3 = `start_rollout {version: "v3" options {stage_only: true}}`
	// A rollback takes the fastest plan, and after the last wave that plan queues requests.
	withQueueing := newLoadOptions(0.62, 0)
	withQueueing.delayLimit = 3 * time.Second
	for name, test := range map[string]struct {
		options loadOptions
		// The commands follow once movedShare has moved, and delay after that.
		movedShare      float64
		delay           time.Duration
		commands        []string
		expectedVersion string
	}{
		"undo after one step":      {newLoadOptions(0.28, 1), 1, 5 * time.Second, []string{undo}, "v1"},
		"undo in mid-wave":         {newLoadOptions(0.62, 0), 0.5, 0, []string{undo}, "v1"},
		"undo after the last wave": {withQueueing, 1, time.Second, []string{undo}, "v1"},
		"undo of an undo":          {newLoadOptions(0.62, 0), 0.5, 0, []string{undo, undo, `start_rollout {version: "v2" options {force: true}}`}, "v2"},
		"third version":            {newLoadOptions(0.62, 0), 0.5, 0, []string{stageV3, "promote_rollout {}"}, "v3"},
		"third version at the end": {newLoadOptions(0.62, 0), 1, 0, []string{stageV3, "promote_rollout {}"}, "v3"},
		"aborted third version":    {newLoadOptions(0.62, 0), 0.5, 0, []string{stageV3, "abort_rollout {}"}, "v2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newLoadedFleet(t, test.options)
			if f.execute(startV2); test.movedShare < 1 {
				f.runUntilMoved(test.movedShare)
			} else {
				f.runUntilState("active")
			}
			f.runFor(test.delay)
			for _, command := range test.commands {
				f.execute(command)
				f.runFor(3 * time.Second)
			}
			f.requireSettled(test.expectedVersion)
		})
	}
}

func TestStagingDuringPendingCutoverKeepsThePreloadedWorkers(t *testing.T) {
	f := newLoadedFleet(t, newLoadOptions(0.28, 1))
	f.execute(startV2)
	f.runUntilState("committed")
	f.execute(`start_rollout {version: "v3" options {stage_only: true}}`)
	f.runFor(2 * time.Minute)
	f.requireNoQueueing()
	require.Equal(t, 1, f.countWorkers("v3"), "workers for a preview")
}

func TestUndoDuringCanaryIsImmediate(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newLoadedFleet(t, newLoadOptions(0.62, 0.1))
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.01 bake {seconds: 600}}}`)
	f.runFor(2 * time.Minute)
	lagging := controlapi.GetLaggingCohorts(f.GetState().GetDesiredState())
	require.Equal(t, core.CohortCount-2, lagging.Len())
	require.True(t, lagging.Contains(core.DefaultCohort))
	require.InDelta(t, 0.01, f.getStatus().GetRollout().GetProgress().GetMovedShare(), 0.009)
	require.Less(t, f.runRollout(undo), time.Second)
	f.requireSettled("v1")
}

func TestWavesSurviveTheLossOfASiteAndTheLeader(t *testing.T) {
	options := newLoadOptions(0.6, 0)
	options.workerCounts = slices.Repeat([]int{4}, 10)
	f := newLoadedFleet(t, options)
	f.execute(startV2)
	f.runUntilMoved(0.4)
	f.sites[3].isPartitioned = true
	f.electLeader()
	f.runUntilState("active")
	f.requireNoQueueing()
}

func TestLostSiteReturnsToTheActiveVersion(t *testing.T) {
	f := newLoadedFleet(t, newLoadOptions(0.3, 0))
	f.execute(startV2)
	f.runFor(5 * time.Second)
	require.Len(t, f.sites[3].holder.GetDesiredState().GetAssignments(), 5)
	f.sites[3].isPartitioned = true
	f.runUntilState("active")
	f.runFor(time.Second)
	desired := f.GetState().GetDesiredState()
	require.NotEmpty(t, desired.GetAssignments())
	for index := range 5 {
		require.Equal(t, "v2", controlapi.GetResidentVersion(desired, f.sites[3].getWorkerName(index)).GetName())
	}
}

func TestSiteThatStillLoadsTheCurrentVersionGivesUpOnlyItsShare(t *testing.T) {
	f := newLoadedFleet(t, newLoadOptions(0.55, 0))
	for _, worker := range f.workers[15:] {
		f.crashWorker(worker, 0)
	}
	f.runFor(2 * time.Second)
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.01 bake {seconds: 600}}}`)
	f.runFor(5 * time.Second)
	require.Equal(t, 2, f.sites[3].countAssignments("v2"))
}

func TestLoadThatFitsNoPlanStallsWithAdvice(t *testing.T) {
	slowtest.SkipIfShort(t)
	options := newLoadOptions(0.6, 1)
	options.loadTime = restartTime
	f := newLoadedFleet(t, options)
	f.execute(startV2)
	f.runUntilState("stalled")
	for _, expected := range []string{"without a client ID", "--client-ids", "under 43% of the slots", "--accept-shedding"} {
		require.Contains(t, f.getStatus().GetRollout().GetReason(), expected)
	}
	require.LessOrEqual(t, f.countWorkers("v2"), 1)
	f.requireNoQueueing()

	f.execute("promote_rollout {accept_shedding: true}")
	f.runFor(2 * time.Second)
	require.Equal(t, 10, f.countWorkers("v2"))
	f.runUntilState("active")
}

func TestPreloadEndsWhenLoadNeedsTheWorkers(t *testing.T) {
	slowtest.SkipIfShort(t)
	options := newLoadOptions(0.4, 1)
	options.loadTime = 10 * time.Minute
	f := newLoadedFleet(t, options)
	f.execute(startV2)
	for _, step := range []struct {
		utilization         float64
		expectedWorkerCount int
		expectedState       string
	}{{0.4, 10, "staging"}, {0.44, 10, "staging"}, {0.55, 1, "stalled"}, {0.48, 1, "stalled"}, {0.3, 10, "staging"}} {
		f.utilization = step.utilization
		f.runFor(time.Minute)
		require.Equal(t, step.expectedWorkerCount, f.countWorkers("v2"), "at utilization %v", step.utilization)
		require.Equal(t, step.expectedState, f.getRolloutState())
	}
}

func TestNewLeaderWaitsForTheWorkersReports(t *testing.T) {
	f := newLoadedFleet(t, newLoadOptions(0.4, 1))
	f.execute(`undo_rollout {version: "v2"}`)
	f.electLeader()
	f.omitsWorkerReports = true
	f.runFor(5 * time.Second)
	require.Equal(t, "staging", f.getRolloutState())
}

func TestVersionThatFailsToLoadNeverCommits(t *testing.T) {
	for _, utilization := range []float64{0, 0.4, 0.7} {
		f := newLoadedFleet(t, newLoadOptions(utilization, 1))
		for _, worker := range f.workers {
			worker.failingVersion = "v2"
		}
		f.execute(`start_rollout {version: "v2" options {accept_shedding: true}}`)
		f.runFor(3 * time.Minute)
		require.Equal(t, "stalled", f.getRolloutState())
		require.Contains(t, f.getStatus().GetRollout().GetReason(), "the probe failed")
		require.Equal(t, 1, f.countWorkers("v2"))
	}
}

func TestCommitWaitsForASlowEngineThatTheLoadNeeds(t *testing.T) {
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{4}, slotCount: 256, utilization: 0.87, loadTime: modelLoadTime, dualResidentCount: 4})
	f.workers[3].extraLoadTime = 25 * time.Second
	require.Greater(t, f.runRollout(startV2), modelLoadTime+25*time.Second)
	f.requireSettled("v2")
}

func TestThirdVersionDoesNotWaitForTheFirstOnesStreams(t *testing.T) {
	options := newLoadOptions(0.4, 1)
	options.dualResidentCount = 5
	f := newLoadedFleet(t, options)
	f.runRollout(startV2)
	require.Less(t, f.runRollout(`start_rollout {version: "v3"}`), modelLoadTime+5*time.Second)
	f.requireSettled("v3")
}

func TestReleaseAfterARollbackDoesNotWaitForTheSlowVersionsStreams(t *testing.T) {
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{2, 2, 2}, slotCount: 64, utilization: 0.22, loadTime: 3 * time.Second, dualResidentCount: 2, slowVersion: "v2"})
	f.runRollout(startV2)
	f.runFor(20 * time.Second)
	f.runRollout(undo)
	require.Less(t, f.runRollout(`start_rollout {version: "v3"}`), 10*time.Second)
	f.requireSettled("v3")
}

func TestEverySiteThatHoldsTwoVersionsHasAReadyWorkerAtTheCommit(t *testing.T) {
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{1, 1, 1, 1}, slotCount: 256, utilization: 0.05, loadTime: time.Second, dualResidentCount: 1})
	f.runRollout(startV2)
	f.runRollout(`undo_rollout {version: "v3"}`)
	for _, worker := range f.workers {
		instance := worker.findInstance("v3")
		require.True(t, instance != nil && instance.isLoaded, worker.name)
	}
}
