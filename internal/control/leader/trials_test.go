package leader_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// requireStallInSite checks that no client leaves current while version fails in one site.
func (f *loadedFleet) requireStallInSite(current, version, command string, siteIndex int) {
	f.t.Helper()
	for _, worker := range f.workers {
		if worker.siteIndex == siteIndex {
			worker.failingVersion, worker.extraLoadTime = version, time.Second
		}
	}
	f.execute(command)
	f.runUntil(func(rollout *controlv1.Rollout) bool {
		return rollout.GetEpoch() != 0 || rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED && strings.Contains(rollout.GetReason(), "the probe failed")
	})
	f.runFor(f.loadTime + 10*time.Second)
	require.Equal(f.t, current, f.getStatus().GetVersion())
}

func TestVersionThatFailsInASiteWithoutASpareWorkerMovesNoClient(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, options := range map[string]loadOptions{
		"idle":       {workerCounts: []int{1, 1, 1}, loadTime: 20 * time.Second},
		"swaps":      {workerCounts: []int{1, 1, 1}, utilization: 0.5, loadTime: 2 * time.Second, anonymousShare: 1},
		"no spare":   {workerCounts: []int{1, 1, 1}, utilization: 0.7, loadTime: 2 * time.Second, anonymousShare: 1},
		"restarts":   {workerCounts: []int{2, 2, 2}, utilization: 0.65, loadTime: 30 * time.Second},
		"unstreamed": {workerCounts: []int{2, 2, 2}, utilization: 0.6, loadTime: 2 * time.Second, anonymousShare: 1, isUnstreamed: true},
	} {
		for siteIndex := range 3 {
			t.Run(fmt.Sprint(name, siteIndex), func(t *testing.T) {
				t.Parallel()
				options := options
				options.slotCount, options.meanDuration, options.durationSigma = 32, 3*time.Second, 0.3
				f := newLoadedFleet(t, options)
				// The rollback is to a version that has never served.
				f.requireStallInSite("v1", "v2", []string{startV2, `undo_rollout {version: "v2"}`, startV2}[siteIndex], siteIndex)
				f.setFailingVersion("")
				f.runUntilState("active")
				require.Zero(t, f.refusalCount)
			})
		}
	}
}

func TestRollbackAndForcedStepWaitForTheSitesThatLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := loadOptions{workerCounts: []int{2, 2, 2}, slotCount: 32, utilization: 0.3, loadTime: 2 * time.Second, meanDuration: 3 * time.Second, anonymousShare: 1}
	f := newLoadedFleet(t, options)
	f.forceVersion("v2")
	f.requireStallInSite("v2", "v1", undo, 1)

	options.utilization, options.loadTime = 0.9, time.Minute
	f = newLoadedFleet(t, options)
	f.workers[2].loadTime, f.workers[3].loadTime = 80*time.Second, 80*time.Second
	f.requireStallInSite("v1", "v2", `start_rollout {version: "v2" options {accept_shedding: true}}`, 1)
}

func TestSiteThatRestartsTriesAVersionBeforeTheOthersSwap(t *testing.T) {
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{4, 4, 2}, slotCount: 32, utilization: 0.55, loadTime: 2 * time.Second, meanDuration: 3 * time.Second, anonymousShare: 1})
	f.workers[8].loadTime, f.workers[9].loadTime = time.Minute, time.Minute
	f.execute(startV2)
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "no worker in s2 has loaded v2 yet")
	f.runUntilState("active")
	require.Zero(t, f.refusalCount)
}

func TestSiteThatCannotBeSparedStallsWithAdvice(t *testing.T) {
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{
		workerCounts: []int{1, 4}, slotCount: 16, siteSlotCounts: map[int]int{0: 128}, utilization: 0.7, loadTime: 15 * time.Second, meanDuration: 3 * time.Second,
	})
	f.execute(startV2)
	f.runFor(2 * time.Minute)
	require.Equal(t, "stalled", f.getRolloutState())
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "--accept-shedding")
	require.Zero(t, f.refusalCount)
	f.utilization = 0.2
	f.runUntilState("active")
}

func TestOnlySitesThatWereNotTriedRunChecksAfterTheCommit(t *testing.T) {
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{2, 2, 2}, slotCount: 32, utilization: 0.3, loadTime: 2 * time.Second, meanDuration: time.Second})
	listUntriedSites := func() []string { return f.sites[0].holder.GetDesiredState().GetUntriedSites() }
	f.runRollout(startV2)
	require.Empty(t, listUntriedSites())
	f.requireSettled("v2")
	f.workers[4].extraLoadTime, f.workers[5].extraLoadTime = time.Minute, time.Minute
	f.runRollout(`start_rollout {version: "v3" options {urgent: true}}`)
	require.Equal(t, []string{"s2"}, listUntriedSites())
	f.runRollout(`undo_rollout {options {urgent: true}}`)
	require.Empty(t, listUntriedSites())
}

func TestAssignmentsOutlastTheLastReloads(t *testing.T) {
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{2, 2, 2}, slotCount: 16, utilization: 0.3, loadTime: time.Minute, meanDuration: time.Second, anonymousShare: 1})
	f.runRollout(startV2)
	// Routers use rollout_queue_timeout while there are assignments.
	f.runUntil(func(*controlv1.Rollout) bool { return len(f.GetState().GetDesiredState().GetAssignments()) == 0 })
	require.Len(t, f.workers, f.countLoadedWorkers("v2"))
}

func TestSlowChecksAreNotTakenForSlowSwaps(t *testing.T) {
	for _, workerCounts := range [][]int{{9}, {3, 3, 3}} {
		t.Run(fmt.Sprint(workerCounts), func(t *testing.T) {
			t.Parallel()
			f := newLoadedFleet(t, loadOptions{
				workerCounts: workerCounts, slotCount: 16, utilization: 0.7, loadTime: time.Second, checkTime: 40 * time.Second, meanDuration: 3 * time.Second, anonymousShare: 1,
			})
			f.runRollout(startV2)
			f.runFor(time.Minute)
			require.Zero(t, f.refusalCount)
		})
	}
}

func TestRollbackTrustsASiteThatServedItsVersionAfterMissingTheCommit(t *testing.T) {
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{1, 1, 1}, slotCount: 32, utilization: 0.1, loadTime: 10 * time.Second, meanDuration: time.Second, anonymousShare: 1})
	f.sites[0].isPartitioned = true
	f.runFor(15 * time.Second)
	f.runRollout(startV2)
	f.sites[0].isPartitioned = false
	f.runUntil(func(*controlv1.Rollout) bool { return f.countLoadedWorkers("v2") == len(f.workers) })
	f.forceVersion("v3")
	f.utilization, f.workers[0].loadTime = 0.4, time.Minute
	f.runFor(30 * time.Second)
	require.Less(t, f.runRollout(undo), 2*f.loadTime)
}

func TestRestartingWorkerDoesNotDelayTheTrialOfItsSite(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, options := range map[string]loadOptions{
		"low load":   {workerCounts: []int{3, 3, 3}, utilization: 0.2, anonymousShare: 1},
		"high load":  {workerCounts: []int{3, 3, 3}, utilization: 0.62, anonymousShare: 1},
		"client IDs": {workerCounts: []int{3, 3, 3}, utilization: 0.6},
		"unstreamed": {workerCounts: []int{3, 3, 3}, utilization: 0.5, anonymousShare: 1, isUnstreamed: true},
		"two sites":  {workerCounts: []int{2, 2}, utilization: 0.35, anonymousShare: 1},
		"main job":   {workerCounts: slices.Repeat([]int{5}, 11), utilization: 0.71, anonymousShare: 1, prefillShare: 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.slotCount, options.loadTime, options.meanDuration = 32, 4*time.Second, 3*time.Second
			f := newLoadedFleet(t, options)
			for index := 0; index < len(f.workers); index += 11 {
				f.crashWorker(f.workers[index], time.Second)
				f.workers[index].startTime = restartTime
			}
			f.runFor(5 * time.Second)
			require.Less(t, f.runRollout(startV2), restartTime/3)
			require.Empty(t, f.GetState().GetDesiredState().GetUntriedSites())
			f.runFor(time.Minute)
			require.Zero(t, f.refusalCount)
		})
	}
}

func TestStuckLoadDoesNotKeepTheAssignments(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{3, 3}, slotCount: 16, utilization: 0.1, loadTime: 20 * time.Second, meanDuration: time.Second, anonymousShare: 1})
	f.workers[0].extraLoadTime = 24 * time.Hour
	f.runRollout(startV2)
	f.runUntil(func(*controlv1.Rollout) bool { return len(f.GetState().GetDesiredState().GetAssignments()) == 0 })
	require.Equal(t, len(f.workers)-1, f.countLoadedWorkers("v2"))
}

func TestTrialsOfAFullFleetWithRestartsTakeOneTurn(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, utilization := range []float64{0.76, 0.8} {
		t.Run(fmt.Sprint(utilization), func(t *testing.T) {
			t.Parallel()
			f := newLoadedFleet(t, loadOptions{
				workerCounts: slices.Repeat([]int{5}, 11), slotCount: 100, utilization: utilization, anonymousShare: 1, prefillShare: 0.3, loadTime: 4 * time.Second,
			})
			for index := 0; index < len(f.workers); index += 17 {
				f.crashWorker(f.workers[index], time.Second)
				f.workers[index].startTime = restartTime
			}
			f.runFor(5 * time.Second)
			elapsed := f.runRollout(startV2)
			f.runFor(time.Minute)
			require.Less(t, f.longestDelay, 5*time.Second)
			require.Less(t, elapsed, 3*f.loadTime)
			require.Zero(t, f.refusalCount)
		})
	}
}
