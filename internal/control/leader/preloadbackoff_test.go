package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
)

func TestPeaksOfAConstantLoadCancelNoLoadsOfACanary(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, options := range map[string]loadOptions{
		"short restarts": {workerCounts: []int{4, 4, 4}, utilization: 0.8, loadTime: 30 * time.Second, seed: 2},
		"long restarts":  {workerCounts: []int{4, 4, 4}, utilization: 0.7, loadTime: restartTime},
		"queue":          {workerCounts: []int{4, 4, 4}, utilization: 0.75, loadTime: restartTime, seed: 1},
		"one site":       {workerCounts: []int{6}, utilization: 0.75, loadTime: restartTime},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.slotCount, options.meanDuration = 16, 3*time.Second
			f := newLoadedFleet(t, options)
			f.execute(fmt.Sprintf(startV2WithCanary, ""))
			for deadline := f.now.Boot.Add(7 * f.loadTime); f.now.Boot < deadline && f.countMovedCohorts() == 0; {
				f.runStep()
			}
			f.runFor(modelQueueTimeout)
			require.Positive(t, f.countMovedCohorts())
			require.Less(t, f.countLoads(), 3*len(f.workers))
			require.Zero(t, f.refusalCount)
		})
	}
}

func TestRolloutAtTheLimitOfItsLoadRarelyReloadsWorkers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{1, 1, 1}, slotCount: 32, utilization: 0.72, loadTime: 20 * time.Second, anonymousShare: 1, seed: 1})
	f.execute(startV2)
	f.runFor(40 * time.Minute)
	require.Less(t, f.countLoads(), 50)
	f.utilization = 0.4
	f.runUntilState("active")
	require.Zero(t, f.refusalCount)
}

func TestRolloutAtTheLimitOfItsLoadLetsRestartingWorkersFinish(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{
		workerCounts: slices.Repeat([]int{5}, 11), slotCount: 16, utilization: 0.68, loadTime: 30 * time.Second, meanDuration: 5 * time.Second, anonymousShare: 1,
	})
	for index := 1; index < len(f.workers); index += 7 {
		f.crashWorker(f.workers[index], time.Second)
		f.workers[index].startTime = restartTime
	}
	f.runFor(5 * time.Second)
	f.execute(startV2)
	f.waitTimeout = 3 * restartTime
	f.runUntilState("active")
	require.Less(t, f.countLoads(), 3*len(f.workers))
	require.Zero(t, f.refusalCount)
}
