package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const startV2WithCanary = `start_rollout {version: "v2" options {canary_share: 0.01 bake {seconds: 600} %s}}`

func (f *loadedFleet) countMovedCohorts() int {
	desired := f.GetState().GetDesiredState()
	if desired.GetEpoch() == 1 {
		return 0
	}
	return core.CohortCount - controlapi.GetLaggingCohorts(desired).Len()
}

func TestCanaryNeitherMovesMoreCohortsNorOverloadsTheOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, edit := range map[string]func(*loadOptions){
		"many IDs":             func(*loadOptions) {},
		"one busy ID":          func(o *loadOptions) { o.busyClientShare = 1 },
		"few requests with ID": func(o *loadOptions) { o.anonymousShare = 0.99 },
	} {
		for _, workerCounts := range [][]int{{1}, {2}, {1, 1, 1}, {2, 2, 2}} {
			for _, utilization := range []float64{0.01, 0.4, 0.8} {
				t.Run(fmt.Sprint(name, workerCounts, utilization), func(t *testing.T) {
					t.Parallel()
					options := loadOptions{workerCounts: workerCounts, slotCount: 64, utilization: utilization, loadTime: time.Second, meanDuration: 3 * time.Second, samplesAttempts: true}
					if edit(&options); options.anonymousShare > 0 && utilization < 0.1 {
						options.anonymousShare = 0.9
					}
					f := newLoadedFleet(t, options)
					f.runFor(2 * time.Minute)
					f.execute(fmt.Sprintf(startV2WithCanary, ""))
					f.runFor(3 * time.Minute)
					require.Zero(t, f.refusalCount)
					require.Less(t, f.longestDelay, modelQueueTimeout/2)
					if cohortCount := f.countMovedCohorts(); cohortCount > 0 {
						require.LessOrEqual(t, cohortCount, 2)
					} else {
						require.Equal(t, "stalled", f.getRolloutState())
						require.True(t, len(f.workers) == 1 || utilization > 0.4, "the canary had a spare worker")
					}
				})
			}
		}
	}
}

func TestStalledCanaryOutlastsAChangeOfLeaderBetweenRequestsWithIDs(t *testing.T) {
	f := newLoadedFleet(t, loadOptions{
		workerCounts: []int{1}, slotCount: 64, utilization: 0.01, loadTime: time.Second, meanDuration: 3 * time.Second, samplesAttempts: true, anonymousShare: 0.9,
	})
	f.runFor(2 * time.Minute)
	f.execute(fmt.Sprintf(startV2WithCanary, ""))
	f.runFor(30 * time.Second)
	require.Equal(t, "stalled", f.getRolloutState())
	f.anonymousShare = 1
	f.runFor(5 * time.Minute)
	require.Zero(t, f.countMovedCohorts())
	f.electLeader()
	f.runFor(time.Minute)
	require.LessOrEqual(t, f.countMovedCohorts(), 2)
}

func TestSheddingKeepsTheCanary(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, options := range []loadOptions{{utilization: 0.95, loadTime: time.Minute}, {utilization: 0.85, loadTime: restartTime, anonymousShare: 0.8}} {
		options.workerCounts, options.slotCount = []int{2, 2, 2}, 32
		f := newLoadedFleet(t, options)
		f.execute(fmt.Sprintf(startV2WithCanary, "accept_shedding: true"))
		f.runFor(options.loadTime + 2*time.Minute)
		require.Contains(t, []int{1, 2}, f.countMovedCohorts())
		require.Equal(t, 1, f.countWorkers("v2"))
	}
}

func TestSheddingReloadsEachWorkerOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, flag := range []string{"urgent", "accept_shedding"} {
		t.Run(flag, func(t *testing.T) {
			runOnFleetShapes(t, []float64{0.85}, func(t *testing.T, options loadOptions) {
				options.pinnedShare, options.anonymousShare, options.samplesAttempts = 1, 1, false
				f := newLoadedFleet(t, options)
				f.waitTimeout = 2*options.loadTime + 20*time.Second
				f.runRollout(fmt.Sprintf(`start_rollout {version: "v2" options {%s: true}}`, flag))
				f.requireRecovery("v2", 2*options.loadTime+time.Minute)
				require.Equal(t, len(f.workers), f.countLoads())
			})
		})
	}
}

func TestOnlyWorkerReloadsIfNoRequestIsRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		utilization   float64
		loadTime      time.Duration
		expectedState string
	}{
		"idle":                  {0, restartTime, "active"},
		"light load and a swap": {0.01, 2 * time.Second, "active"},
		"high load and a swap":  {0.6, 2 * time.Second, "active"},
		"light load":            {0.01, 30 * time.Second, "stalled"},
	} {
		for _, command := range []string{startV2, `undo_rollout {version: "v2"}`} {
			f := newLoadedFleet(t, loadOptions{workerCounts: []int{1}, slotCount: 16, utilization: test.utilization, loadTime: test.loadTime, meanDuration: 100 * time.Millisecond})
			f.execute(command)
			f.runFor(test.loadTime + time.Minute)
			require.Equal(t, test.expectedState, f.getRolloutState(), name)
			require.Zero(t, f.refusalCount, name)
			f.utilization = 0
			f.runUntilState("active")
		}
	}
}

func TestLightLoadOnWorkersOfTwoSlotsIsNoStall(t *testing.T) {
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{2}, slotCount: 2, utilization: 0.1, loadTime: time.Minute, meanDuration: time.Second, anonymousShare: 1})
	f.runRollout(startV2)
	require.Zero(t, f.refusalCount)
}

func TestFullSmallFleetRollsBackOrShowsItsStall(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, utilization := range []float64{0.75, 0.8, 0.85, 0.9} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(utilization, seed), func(t *testing.T) {
				t.Parallel()
				f := newLoadedFleet(t, loadOptions{workerCounts: []int{1, 1, 1}, slotCount: 64, utilization: utilization, loadTime: 2 * time.Second, anonymousShare: 1, seed: seed})
				f.forceVersion("v2")
				f.runFor(3 * time.Minute)
				f.execute(undo)
				f.waitTimeout = 45 * time.Second
				f.runUntil(func(rollout *controlv1.Rollout) bool {
					return rollout.GetEpoch() != 0 || rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED
				})
			})
		}
	}
}

func TestFullSmallFleetRollsBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{1, 1, 1}, slotCount: 64, utilization: 0.9, loadTime: 2 * time.Second, anonymousShare: 1})
	f.forceVersion("v2")
	f.runFor(3 * time.Minute)
	f.execute(undo)
	f.runFor(30 * time.Second)
	expectedfailure.Run(t, "B58", func(t require.TestingT) { require.Equal(t, "active", f.getRolloutState()) })
}

func TestRollbackKeepsItsEarlyReleaseThroughALongDrain(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newLoadedFleet(t, loadOptions{
				workerCounts: []int{1, 1, 1}, slotCount: 32, utilization: 0.75, loadTime: 2 * time.Second, meanDuration: 4 * time.Second, durationSigma: 0.3, anonymousShare: 1, seed: seed,
			})
			f.forceVersion("v2")
			f.runFor(time.Minute)
			f.refusalCount, f.waitTimeout = 0, 15*time.Second
			f.runRollout(undo)
			f.runFor(time.Minute)
			require.Zero(t, f.refusalCount)
		})
	}
}

func TestWavesOnFourFullWorkersRefuseNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{2, 2}, slotCount: 16, utilization: 0.8, loadTime: 20 * time.Second, meanDuration: 4 * time.Second, seed: 61})
	f.execute(startV2)
	f.runUntilState("active")
	f.runFor(40 * time.Second)
	expectedfailure.Run(t, "B204", func(t require.TestingT) { require.Zero(t, f.refusalCount) })
}
