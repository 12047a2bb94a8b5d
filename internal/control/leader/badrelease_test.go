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

const startV3 = `start_rollout {version: "v3"}`

// listFleetShapes returns small and large fleets that swap or restart, under each kind of request.
// Without -model-seeds it has a third of the combinations, and large fleets only with one load time.
func listFleetShapes(utilization float64) map[string]loadOptions {
	shapes := map[string]loadOptions{}
	for sizeIndex, siteSize := range []int{1, 2, 8} {
		for timeIndex, loadTime := range []time.Duration{2 * time.Second, 15 * time.Second, time.Minute} {
			for trafficIndex, traffic := range []string{"ids", "no-ids", "unstreamed"} {
				if *modelSeedCount == 0 && ((sizeIndex+timeIndex)%3 != trafficIndex || siteSize == 8 && timeIndex != 1) {
					continue
				}
				shapes[fmt.Sprintf("3x%d/%v/%s/%.0f%%", siteSize, loadTime, traffic, 100*utilization)] = loadOptions{
					workerCounts: slices.Repeat([]int{siteSize}, 3), slotCount: 32, utilization: utilization, loadTime: loadTime, meanDuration: 4 * time.Second, durationSigma: 0.3,
					anonymousShare: float64(min(trafficIndex, 1)), isUnstreamed: traffic == "unstreamed", samplesAttempts: true, seed: *firstModelSeed,
				}
			}
		}
	}
	return shapes
}

// runOnFleetShapes runs test for each shape, at each utilization.
func runOnFleetShapes(t *testing.T, utilizations []float64, test func(*testing.T, loadOptions)) {
	for _, utilization := range utilizations {
		for name, options := range listFleetShapes(utilization) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, options)
			})
		}
	}
}

// forceVersion returns once every worker has version, whatever that costs.
func (f *loadedFleet) forceVersion(version string) {
	f.t.Helper()
	f.execute(fmt.Sprintf(`start_rollout {version: %q options {urgent: true}}`, version))
	f.runUntil(func(*controlv1.Rollout) bool { return f.countLoadedWorkers(version) == len(f.workers) })
}

func (f *loadedFleet) countLoadedWorkers(version string) (workerCount int) {
	for _, worker := range f.workers {
		if worker.findReadyInstance(version) != nil {
			workerCount++
		}
	}
	return workerCount
}

func (f *loadedFleet) setFailingVersion(version string) {
	for _, worker := range f.workers {
		worker.failingVersion = version
	}
}

func (f *loadedFleet) countLoads() (loadCount int) {
	for _, worker := range f.workers {
		loadCount += worker.loadCount
	}
	return loadCount
}

// requireRecovery checks that no request is refused once version has all workers.
func (f *loadedFleet) requireRecovery(version string, timeout time.Duration) {
	f.t.Helper()
	f.waitTimeout = timeout
	f.runUntil(func(*controlv1.Rollout) bool { return f.countLoadedWorkers(version) == len(f.workers) })
	f.runFor(modelQueueTimeout)
	f.refusalCount = 0
	f.runFor(modelQueueTimeout)
	require.Zero(f.t, f.refusalCount)
}

func TestHungReleaseDoesNotBlockItsReplacement(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnFleetShapes(t, []float64{0.1, 0.7}, func(t *testing.T, options loadOptions) {
		for command, version := range map[string]string{undo: "v1", startV3: "v3"} {
			// With the timeout, the open requests of the lower load fill 75% of the slots, and none is refused.
			for _, options.clientTimeout = range []time.Duration{0, 30 * time.Second} {
				options.hungVersion = "v2"
				f := newLoadedFleet(t, options)
				f.forceVersion("v2")
				f.runFor(70 * time.Second)
				f.execute(command)
				if f.waitTimeout = options.loadTime + 15*time.Second; options.anonymousShare == 0 && options.clientTimeout > 0 {
					f.waitTimeout *= 3 // Waves fit.
				}
				f.runUntilState("active")
				f.requireRecovery(version, 2*options.loadTime+time.Minute)
			}
		}
	})
}

func TestSlowReleaseDoesNotBlockItsRollback(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnFleetShapes(t, []float64{0.12, 0.15, 0.3, 0.7}, func(t *testing.T, options loadOptions) {
		options.slowVersion = "v2"
		f := newLoadedFleet(t, options)
		f.forceVersion("v2")
		f.runFor(90 * time.Second)
		f.refusalCount = 0
		f.execute(undo)
		deadline := f.now.Boot.Add(options.loadTime + time.Minute)
		f.runUntil(func(rollout *controlv1.Rollout) bool { return rollout.GetEnded() != nil || f.now.Boot >= deadline })
		if options.utilization < 0.2 {
			require.Zero(t, f.refusalCount, "the slow version had slots for every request")
		}
		require.Equal(t, "active", f.getRolloutState())
		f.requireRecovery("v1", 2*options.loadTime+2*time.Minute)
	})
}

func TestRollbackOfSlowTokensAllowsForTheFirstToken(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, loadTime := range []time.Duration{time.Minute, restartTime} {
		t.Run(loadTime.String(), func(t *testing.T) {
			t.Parallel()
			// Streams last 8 s instead of 4 s, although each token takes 5 times as long.
			f := newLoadedFleet(t, loadOptions{
				workerCounts: []int{6, 6, 6}, slotCount: 32, utilization: 0.09, loadTime: loadTime, meanDuration: time.Second, durationSigma: 0.3,
				firstTokenDelay: 3 * time.Second, samplesAttempts: true, slowVersion: "v2", seed: *firstModelSeed,
			})
			f.forceVersion("v2")
			f.runFor(90 * time.Second)
			f.refusalCount = 0
			t.Log(f.runRollout(undo))
			f.runFor(2 * loadTime)
			require.Zero(t, f.refusalCount)
		})
	}
}

func TestLongerAnswersDoNotPermitShedding(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, anonymousShare := range []float64{0, 1} {
		t.Run(fmt.Sprint(anonymousShare), func(t *testing.T) {
			t.Parallel()
			f := newLoadedFleet(t, loadOptions{
				workerCounts: []int{3, 3, 3}, slotCount: 32, utilization: 0.09, loadTime: time.Minute, meanDuration: time.Second, durationSigma: 0.3,
				anonymousShare: anonymousShare, isUnstreamed: true, samplesAttempts: true,
			})
			f.forceVersion("v2")
			f.meanDuration, f.utilization = 8*time.Second, 0.7
			f.runFor(time.Minute)
			f.refusalCount = 0
			f.execute(undo)
			f.runFor(4 * time.Minute)
			require.Zero(t, f.refusalCount)
		})
	}
}

func TestSlowFirstTokenDoesNotPermitShedding(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := newLoadOptions(0.25, 1)
	options.loadTime, options.firstTokenDelay, options.samplesAttempts = restartTime, 20*time.Second, true
	f := newLoadedFleet(t, options)
	f.forceVersion("v2")
	f.runFor(3 * time.Minute)
	f.refusalCount = 0
	f.execute(undo)
	f.runFor(5 * time.Minute)
	require.Equal(t, "stalled", f.getRolloutState())
	require.Zero(t, f.refusalCount)
}

func TestRollbackToAVersionThatLoadsNowhereStallsUntilItLoads(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnFleetShapes(t, []float64{0, 0.3, 0.75}, func(t *testing.T, options loadOptions) {
		if options.loadTime > 2*time.Second && options.utilization > 0.5 {
			options.utilization = 0.4 // No rollback would fit the queue.
		}
		options.samplesAttempts = false
		f := newLoadedFleet(t, options)
		f.forceVersion("v2")
		f.runFor(time.Minute)
		f.setFailingVersion("v1")
		f.refusalCount = 0
		f.execute(undo)
		f.runFor(2*options.loadTime + 40*time.Second)
		status := f.getStatus()
		require.Equal(t, []any{"v2", "stalled"}, []any{status.GetVersion(), f.getRolloutState()})
		require.Contains(t, status.GetRollout().GetReason(), "the probe failed")
		require.LessOrEqual(t, f.countWorkers("v1"), 1)

		f.setFailingVersion("")
		f.waitTimeout = 4*options.loadTime + 3*time.Minute
		f.runUntilState("active")
		require.Zero(t, f.refusalCount)
	})
}

func TestUrgentRollbackWaitsForAVersionThatHasNotServed(t *testing.T) {
	t.Parallel()
	options := newLoadOptions(0.3, 0)
	f := newLoadedFleet(t, options)
	f.setFailingVersion("v3")
	f.execute(`undo_rollout {version: "v3" options {urgent: true}}`)
	f.runFor(3 * time.Minute)
	require.Equal(t, []any{"v1", "stalled"}, []any{f.getStatus().GetVersion(), f.getRolloutState()})
	f.requireNoQueueing()
}

func TestUrgentRollbackToAVersionThatHasServedCommitsAtOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newLoadedFleet(t, newLoadOptions(0.3, 0))
	f.forceVersion("v2")
	f.forceVersion("v3")
	f.execute(`undo_rollout {version: "v1" options {urgent: true}}`)
	require.Less(t, f.runUntilState("active"), 2*time.Second)
}

func TestRetriesOfAVersionThatLoadsNowhereAreRare(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, newLoadOptions(0.4, 1))
	f.setFailingVersion("v2")
	f.execute(startV2)
	f.runFor(2 * time.Minute)
	loadCount := f.countLoads()
	f.runFor(20 * time.Minute)
	require.LessOrEqual(t, f.countLoads()-loadCount, 10)
	f.requireNoQueueing()
}

func TestRolloutRecoversAlthoughItsRemainingWorkerIsFaulty(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, newLoadOptions(0.4, 1))
	f.setFailingVersion("v2")
	f.execute(startV2)
	f.runFor(2 * time.Minute)
	for _, worker := range f.workers {
		if !slices.Contains(f.listPlannedVersions(worker), "v2") {
			worker.failingVersion = ""
		}
	}
	f.runUntilState("active")
	require.Zero(t, f.refusalCount)
}

func TestOneFaultyWorkerDoesNotBlockARollout(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, utilization := range []float64{0, 0.5, 0.85} {
		options := loadOptions{workerCounts: []int{4, 4, 4}, slotCount: 64, utilization: utilization, loadTime: 3 * time.Second}
		t.Run(fmt.Sprint("preview at ", utilization), func(t *testing.T) {
			t.Parallel()
			f := newLoadedFleet(t, options)
			f.execute(`start_rollout {version: "v2" options {stage_only: true}}`)
			f.runUntil(func(*controlv1.Rollout) bool { return f.countWorkers("v2") > 0 })
			for _, worker := range f.workers {
				if slices.Contains(f.listPlannedVersions(worker), "v2") {
					worker.failingVersion = "v2"
					f.crashWorker(worker, 0)
				}
			}
			f.runFor(30 * time.Second)
			rollout := f.getStatus().GetRollout()
			require.False(t, rollout.GetStaged())
			require.Equal(t, "stalled", f.getRolloutState())
			require.Contains(t, rollout.GetReason(), "the probe failed")
			f.execute("promote_rollout {}")
			f.runUntilState("active")
			require.Zero(t, f.refusalCount)
		})
	}
	for _, flag := range []string{"urgent", "accept_shedding"} {
		f := newLoadedFleet(t, loadOptions{workerCounts: []int{4, 4, 4}, slotCount: 24, utilization: 0.92, loadTime: 30 * time.Second, anonymousShare: 1})
		f.workers[4].hasFullDisk = true
		require.Less(t, f.runRollout(fmt.Sprintf(`start_rollout {version: "v2" options {%s: true}}`, flag)), 2*time.Minute)
	}
}

func TestVersionThatFailsInSomeSitesMovesNoClient(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, siteSize := range []int{4, 20} {
		for _, anonymousShare := range []float64{0, 1} {
			for _, utilization := range []float64{0.1, 0.6, 0.8} {
				for _, extraLoadTime := range []time.Duration{0, 2 * time.Second} {
					t.Run(fmt.Sprint(siteSize, anonymousShare, utilization, extraLoadTime), func(t *testing.T) {
						t.Parallel()
						f := newLoadedFleet(t, loadOptions{
							workerCounts: slices.Repeat([]int{siteSize}, 3), slotCount: 16, utilization: utilization, loadTime: 2 * time.Second, anonymousShare: anonymousShare, meanDuration: 3 * time.Second,
						})
						for _, worker := range f.workers[siteSize:] {
							worker.failingVersion, worker.extraLoadTime = "v2", extraLoadTime
						}
						f.execute(startV2)
						f.runFor(2 * time.Minute)
						require.Equal(t, []any{"v1", "stalled"}, []any{f.getStatus().GetVersion(), f.getRolloutState()})
						require.Contains(t, f.getStatus().GetRollout().GetReason(), "the probe failed")
						f.setFailingVersion("")
						f.waitTimeout = 6 * time.Minute
						f.runUntilState("active")
						require.Zero(t, f.refusalCount)
					})
				}
			}
		}
	}
}

func TestRolloutReachesJoiningWorkersIfNoOtherIsLeft(t *testing.T) {
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{2}, slotCount: 16, utilization: 0.3, loadTime: 2 * time.Second})
	f.setFailingVersion("v1")
	for _, worker := range f.workers {
		f.crashWorker(worker, 0)
		f.execute(fmt.Sprintf(`accept_outage: true remove_node {name: %q}`, worker.name))
	}
	f.runFor(5 * time.Second)
	for _, worker := range f.workers {
		f.execute(fmt.Sprintf(`add_nodes {members {name: %q role: "worker" site: "s0" address: "host:1" slots: 16}}`, worker.name))
	}
	f.runFor(time.Minute)
	f.execute(startV2)
	f.requireRecovery("v2", time.Minute)
}

func TestStagedMeansThatAWorkerHasPassedTheChecks(t *testing.T) {
	f := newLoadedFleet(t, newLoadOptions(0.3, 0))
	f.execute(`start_rollout {version: "v2" options {stage_only: true}}`)
	f.runUntil((*controlv1.Rollout).GetStaged)
	require.Equal(t, 1, f.countLoadedWorkers("v2"))
}

func TestPausedFailingReleaseReturnsItsWorkers(t *testing.T) {
	t.Parallel()
	f := newLoadedFleet(t, newLoadOptions(0.05, 0))
	f.setFailingVersion("v2")
	for index, worker := range f.workers {
		worker.extraLoadTime = time.Duration(index) * time.Second
	}
	f.execute(startV2)
	f.execute("pause_rollout {}")
	for range 180 {
		f.runFor(time.Second)
		require.LessOrEqual(t, f.countWorkers("v2"), len(f.workers)/2)
	}
	require.Equal(t, 1, f.countWorkers("v2"))
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "the probe failed")
}
