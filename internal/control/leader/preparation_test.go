package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// briefStartTime keeps the model fast.
	briefStartTime = time.Minute
	// roundTime adds a drain, two sleeps and a wake.
	roundTime = briefStartTime + 20*time.Second
	// switchTimeLimit applies to a promotion and to a rollback.
	switchTimeLimit = 12 * time.Second
)

func newSmallSleepOptions(utilization float64) loadOptions {
	options := newSleepOptions(utilization)
	options.workerCounts, options.slotCount, options.loadTime, options.prefillShare = slices.Repeat([]int{4}, 6), 24, briefStartTime, 0.15
	return options
}

// newSettledFleet waits until the leader's mean load has reached the steady one.
func newSettledFleet(t *testing.T, options loadOptions) *loadedFleet {
	f := newLoadedFleet(t, options)
	f.runFor(time.Minute)
	return f
}

func (f *loadedFleet) countStarts() (startCount, abortCount int) {
	for _, worker := range f.workers {
		startCount, abortCount = startCount+worker.sleepers.startCount, abortCount+worker.sleepers.abortCount
	}
	return startCount, abortCount
}

// listPreparedWorkers returns those whose engine of v2 is asleep or loaded.
func (f *loadedFleet) listPreparedWorkers() []*modelWorker {
	return slices.DeleteFunc(slices.Clone(f.workers), func(worker *modelWorker) bool {
		return !worker.sleepers.isAsleep("v2") && worker.findReadyInstance("v2") == nil
	})
}

func (f *loadedFleet) getEstimates() []*controlv1.ReleaseEstimate {
	status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeEstimates: true})
	require.NoError(f.t, err)
	return status.GetEstimates()
}

func TestPreparedReleaseMovesAllClientsInOneStep(t *testing.T) {
	slowtest.SkipIfShort(t)
	for utilization, roundCount := range map[float64]int{0.3: 1, 0.52: 2, 0.6: 3} {
		t.Run(fmt.Sprint(utilization), func(t *testing.T) {
			t.Parallel()
			f := newSettledFleet(t, newSmallSleepOptions(utilization))
			estimate := f.getEstimates()[0]
			require.EqualValues(t, roundCount, estimate.GetRollout().GetPreparationRoundCount())

			rollout := f.measureCutover(startV2)
			require.EqualValues(t, 1, rollout.waveCount, rollout)
			require.Zero(t, rollout.refusalCount)
			require.Less(t, rollout.duration, time.Duration(roundCount)*roundTime)
			require.InEpsilon(t, rollout.duration.Seconds(), estimate.GetRollout().GetDuration().AsDuration().Seconds(), 0.15)
			startCount, abortCount := f.countStarts()
			require.Equal(t, []int{len(f.workers), 0}, []int{startCount, abortCount}, "starts and aborted starts")

			require.Contains(t, f.getEstimates()[1].GetDescription(), "A rollback to v1 would take about")
			rollback := f.measureCutover(undo)
			require.Less(t, rollback.duration, switchTimeLimit)
			require.Zero(t, rollback.refusalCount)
			require.InDelta(t, rollback.duration.Seconds(), estimate.GetRollback().GetDuration().AsDuration().Seconds(), 3)
		})
	}
}

func TestEstimateOfEnginesThatCannotSleepIsAStall(t *testing.T) {
	t.Parallel()
	options := newSmallSleepOptions(0.65)
	options.sleepTime, options.loadTime = 0, restartTime
	f := newSettledFleet(t, options)
	require.Equal(t, "A release that needs new engines would, after the transfer, stall at the present load. Its rollback would stall at the present load.", f.getEstimates()[0].GetDescription())
	require.True(t, f.measureCutover(startV2).isStalled)
	require.Equal(t, "v2", f.getEstimates()[0].GetVersion())
}

func TestFirstRoundBeginsInTheSiteThatHasTheFiles(t *testing.T) {
	t.Parallel()
	f := newSettledFleet(t, newSmallSleepOptions(0.62))
	for index := range f.stagedAt[1:] {
		f.stagedAt[1+index] = f.now.Boot.Add(time.Minute)
	}
	f.inspectionTime = time.Second
	f.execute(startV2)
	f.runFor(5 * time.Second)
	require.Equal(t, 2, f.countWorkers("v2"), "only that site's share of the spare workers")
	require.Equal(t, 2, f.sites[0].countAssignments("v2"))
}

func TestStageOnlyPreparesEveryWorker(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newSettledFleet(t, newSmallSleepOptions(0.62))
	f.execute(`start_rollout {version: "v2" options {stage_only: true}}`)
	f.runUntil(func(rollout *controlv1.Rollout) bool { return rollout.GetStaged() })
	require.Len(t, f.listPreparedWorkers(), len(f.workers))
	f.runFor(30 * time.Second)
	f.electLeader()
	f.runFor(30 * time.Second)
	require.Equal(t, 1, f.countWorkers("v2"), "the preview's worker")

	estimate := f.getEstimates()[0].GetRollout()
	require.Zero(t, estimate.GetPreparationRoundCount())
	promotion := f.measureCutover(`promote_rollout {}`)
	require.Less(t, promotion.duration, switchTimeLimit)
	require.InDelta(t, promotion.duration.Seconds(), estimate.GetDuration().AsDuration().Seconds(), 3)
	require.Zero(t, promotion.refusalCount)
	startCount, _ := f.countStarts()
	require.Equal(t, len(f.workers), startCount)
}

func TestSiteLossRightAfterAPreparedCutoverRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := newSmallSleepOptions(0.62)
	options.loadTime = restartTime
	f := newSettledFleet(t, options)
	f.runRollout(startV2)
	f.runFor(20 * time.Second)
	f.sites[0].isPartitioned = true
	f.runFor(restartTime)
	require.Zero(t, f.refusalCount)
}

func TestRollbackAbortsTheStartsOfUnpreparedWorkers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newSettledFleet(t, newSmallSleepOptions(0.52))
	f.runRollout(startV2)
	f.runFor(45 * time.Second)
	rollback := f.measureCutover(undo)
	require.Less(t, rollback.duration, switchTimeLimit)
	require.Zero(t, rollback.refusalCount)
	_, abortCount := f.countStarts()
	require.Positive(t, abortCount)
}

func TestRollbackWithoutSleepersIsPreparedToo(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newSettledFleet(t, newSmallSleepOptions(0.62))
	f.measureCutover(startV2)
	for _, worker := range f.workers {
		worker.sleepers.stopEngine("v1")
	}
	rollback := f.measureCutover(undo)
	require.False(t, rollback.isStalled)
	require.Zero(t, rollback.refusalCount)
}

func TestAbortReturnsThePreparingWorkersWithinOneWake(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newSettledFleet(t, newSmallSleepOptions(0.62))
	f.execute(startV2)
	f.runFor(roundTime + 30*time.Second)
	require.EqualValues(t, 2, f.getStatus().GetRollout().GetProgress().GetPreparation().GetRoundCount())
	f.execute(`abort_rollout {}`)
	f.runFor(switchTimeLimit)
	require.Equal(t, len(f.workers), f.countLoadedWorkers("v1"))
	require.Zero(t, f.refusalCount)
}

func TestReleaseThatFailsToStartStallsAfterOneRoundUntilItStarts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newSettledFleet(t, newSmallSleepOptions(0.62))
	f.setFailingVersion("v2")
	f.execute(startV2)
	require.Less(t, f.runUntilState("stalled"), 2*roundTime)
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "the probe failed")
	startCount, _ := f.countStarts()
	require.Less(t, startCount, len(f.workers)/2)
	f.runFor(2 * switchTimeLimit)
	require.GreaterOrEqual(t, f.countLoadedWorkers("v1"), len(f.workers)-1)

	f.setFailingVersion("")
	f.runUntilState("active")
	require.Zero(t, f.refusalCount)
}

func TestReleaseWhoseEnginesDoNotWakeMovesNoClient(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newSettledFleet(t, newSleepOptions(0.65))
	for _, worker := range f.workers {
		worker.sleepers.unwakeableVersion = "v2"
	}
	rollout := f.measureCutover(startV2)
	require.True(t, rollout.isStalled, rollout)
	require.Zero(t, rollout.refusalCount)
}

func TestWorkersThatCannotSleepStartInTheLastRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newSettledFleet(t, newSmallSleepOptions(0.62))
	for index := 0; index < len(f.workers); index += 3 {
		f.workers[index].sleepers.sleepTime = 0
	}
	f.runFor(time.Second)
	rollout := f.measureCutover(startV2)
	require.Less(t, rollout.duration, 4*roundTime, rollout)
	require.False(t, rollout.isStalled)
	require.Zero(t, rollout.refusalCount)
	startCount, _ := f.countStarts()
	require.Equal(t, len(f.workers), startCount)
}
