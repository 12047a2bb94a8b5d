package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
)

// newSmallSwapOptions is newSwapOptions on half as many workers.
func newSmallSwapOptions(utilization float64) loadOptions {
	options := newSwapOptions(utilization)
	options.workerCounts = slices.Repeat([]int{10}, 3)
	return options
}

func TestSwapsMoveAllClientsInOneStep(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		edit                       func(*loadOptions)
		maxDuration, maxFirstToken time.Duration
	}{
		"65%":                  {func(*loadOptions) {}, 7500 * time.Millisecond, 5 * time.Second},
		"80%":                  {func(o *loadOptions) { *o = newSwapOptions(0.8) }, 7500 * time.Millisecond, 12 * time.Second},
		"client IDs at 55%":    {func(o *loadOptions) { *o = newSwapOptions(0.55); o.anonymousShare = 0 }, 9 * time.Second, 5 * time.Second},
		"three workers":        {func(o *loadOptions) { o.workerCounts, o.utilization = []int{3}, 0.7 }, time.Minute, modelQueueTimeout},
		"client IDs":           {func(o *loadOptions) { o.anonymousShare = 0 }, 7500 * time.Millisecond, 5 * time.Second},
		"15 s swaps":           {func(o *loadOptions) { o.loadTime = 15 * time.Second }, 19 * time.Second, 15 * time.Second},
		"some must restart":    {func(o *loadOptions) { o.restartingCount = 2 }, 7500 * time.Millisecond, 5 * time.Second},
		"some streams pinned":  {func(o *loadOptions) { o.pinnedShare = 0.2 }, 7500 * time.Millisecond, 8 * time.Second},
		"prefill limits slots": {func(o *loadOptions) { o.utilization, o.prefillShare = 0.2, 0.5 }, 30 * time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newSmallSwapOptions(0.65)
			test.edit(&options)
			f := newLoadedFleet(t, options)
			for _, command := range []string{startV2, undo} {
				result := f.measureCutover(command)
				require.False(t, result.isStalled, command)
				require.Zero(t, result.refusalCount, command)
				require.Less(t, result.duration, test.maxDuration, command)
				require.Less(t, result.longestDelay, test.maxFirstToken, command)
				require.Less(t, result.migrationsPerStream, 1.3, command)
			}
		})
	}
}

func TestMaxDelayChoosesBetweenOneStepAndWaves(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := newSmallSwapOptions(0.75)
	options.anonymousShare, options.loadTime = 0, 10*time.Second
	waves := newLoadedFleet(t, options).measureCutover(startV2)
	require.Greater(t, waves.waveCount, uint32(1))
	require.Less(t, waves.longestDelay, 3*time.Second)

	oneStep := newLoadedFleet(t, options).measureCutover(`start_rollout {version: "v2" options {max_delay {seconds: 15}}}`)
	require.EqualValues(t, 1, oneStep.waveCount)
	require.Less(t, oneStep.duration, waves.duration/2)
	require.Zero(t, oneStep.refusalCount+waves.refusalCount)
}

func TestRollbackDuringTheBacklogOfItsRolloutIsAsFast(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, newSmallSwapOptions(0.8))
	f.runRollout(startV2)
	f.runFor(20 * time.Second)
	result := f.measureCutover(undo)
	require.Less(t, result.duration, 8*time.Second)
	require.Zero(t, result.refusalCount)
}

func TestClientsFollowAPassedCanaryInOneStep(t *testing.T) {
	t.Parallel()
	options := newSmallSwapOptions(0.65)
	options.anonymousShare = 0
	f := newLoadedFleet(t, options)
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.05 bake {seconds: 20}}}`)
	f.runFor(40 * time.Second)
	result := f.measureCutover("promote_rollout {}")
	require.EqualValues(t, 2, result.waveCount)
	require.Less(t, result.duration, 7*time.Second)
	require.Zero(t, result.refusalCount)
}

func TestVersionThatLoadsSlowerThanForecastRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, newSmallSwapOptions(0.65))
	for _, worker := range f.workers {
		worker.extraLoadTime = time.Minute
	}
	f.execute(startV2)
	f.runFor(4 * time.Minute)
	require.Equal(t, "stalled", f.getRolloutState())
	require.Zero(t, f.refusalCount)
}

func TestFleetWithoutASpareWorkerMovesInSmallWaves(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{4, 4}, slotCount: 128, utilization: 0.87, loadTime: 15 * time.Second})
	result := f.measureCutover(startV2)
	require.False(t, result.isStalled)
	require.Greater(t, result.waveCount, uint32(3))
	require.Zero(t, result.refusalCount)
}

func TestRestartsOfThreeMinutesTakeThreeRounds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := newSwapOptions(0.65)
	options.loadTime, options.anonymousShare, options.prefillShare = restartTime, 0, 0
	f := newLoadedFleet(t, options)
	require.Less(t, f.runRollout(startV2), 3*restartTime+30*time.Second)
	require.Less(t, f.longestDelay, time.Second)
}

// cutoverFaults each last for the rest of a run, except the burst.
var cutoverFaults = map[string]func(*loadedFleet){
	"leader": func(f *loadedFleet) {
		f.hasQuorum = false
		f.runFor(2500 * time.Millisecond)
		f.hasQuorum = true
		f.electLeader()
	},
	"workers": func(f *loadedFleet) {
		for index := 0; index < len(f.workers); index += 10 {
			f.crashWorker(f.workers[len(f.workers)-1-index], time.Hour)
		}
	},
	"largest site": func(f *loadedFleet) { f.sites[0].isPartitioned = true },
	"burst": func(f *loadedFleet) {
		f.utilization *= 1.4
		f.runFor(40 * time.Second)
		f.utilization /= 1.4
	},
}

// runWithFault returns the time of a rollout in which fault begins after delay.
func runWithFault(t *testing.T, options loadOptions, fault string, delay time.Duration) (time.Duration, *loadedFleet) {
	f := newLoadedFleet(t, options)
	start := f.now.Boot
	f.execute(startV2)
	f.runFor(delay)
	cutoverFaults[fault](f)
	f.runUntilState("active")
	elapsed := f.now.Boot.Sub(start)
	f.runFor(2*options.loadTime + 30*time.Second)
	return elapsed, f
}

func listFaultCases(instantCount int) map[string]func(*testing.T, uint64) (time.Duration, *loadedFleet) {
	cases := map[string]func(*testing.T, uint64) (time.Duration, *loadedFleet){}
	// In each fleet, the first site has 30% of the slots.
	oneStep := newSwapOptions(0.6)
	oneStep.workerCounts = []int{12, 10, 10, 8}
	waves := oneStep
	waves.anonymousShare, waves.loadTime = 0, 30*time.Second
	smallWaves := waves
	smallWaves.workerCounts, smallWaves.slotCount, smallWaves.utilization, smallWaves.loadTime = []int{6, 3, 4, 3, 4}, 24, 0.62, 20*time.Second
	for plan, options := range map[string]loadOptions{"one step": oneStep, "waves": waves, "waves on 20 workers": smallWaves} {
		for fault := range cutoverFaults {
			for index := range instantCount {
				delay := (3 * options.loadTime * time.Duration(2*index+1) / time.Duration(2*instantCount)).Round(modelInterval)
				cases[fmt.Sprintf("%s/%s/%05.1fs", plan, fault, delay.Seconds())] = func(t *testing.T, seed uint64) (time.Duration, *loadedFleet) {
					seeded := options
					seeded.seed = seed
					return runWithFault(t, seeded, fault, delay)
				}
			}
		}
	}
	return cases
}

func TestFaultDuringACutoverRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, run := range listFaultCases(2) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, f := run(t, 0)
			require.Zero(t, f.refusalCount)
		})
	}
}

// TestMeasureCutoverFaults prints the results of each fault at more instants.
func TestMeasureCutoverFaults(t *testing.T) {
	if *modelSeedCount == 0 {
		t.Skip("needs -model-seeds")
	}
	for name, run := range listFaultCases(12) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*modelSeedCount) {
				elapsed, f := run(t, *firstModelSeed+seed)
				t.Logf("%s: %.1f s, %.1f s delay, %d refused", name, elapsed.Seconds(), f.longestDelay.Seconds(), f.refusalCount)
			}
		})
	}
}

func TestEstimateIsStableDuringABake(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := newSwapOptions(0.62)
	options.anonymousShare, options.loadTime = 0, 30*time.Second
	f := newLoadedFleet(t, options)
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.01 bake {seconds: 600}}}`)
	f.runFor(time.Minute)
	var waveCounts []uint32
	for range 30 {
		f.runFor(2 * time.Second)
		waveCounts = append(waveCounts, f.getStatus().GetRollout().GetProgress().GetEstimatedWaveCount())
	}
	require.GreaterOrEqual(t, slices.Min(waveCounts), uint32(3))
	require.LessOrEqual(t, slices.Max(waveCounts)-slices.Min(waveCounts), uint32(1), waveCounts)
}

func TestPrefillQueuesOfPackedWorkersDoNotPostponeTheWave(t *testing.T) {
	t.Parallel()
	options := newSwapOptions(0.55)
	options.seed = 200
	require.Less(t, newLoadedFleet(t, options).runRollout(startV2), 7500*time.Millisecond)
}

func TestSiteThatPassesTheGateBeforeItsInspectionSwapsInTheFirstRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const stagingTime = 3 * time.Second
	options := newSwapOptions(0.72)
	options.workerCounts = slices.Repeat([]int{5}, 12)
	f := newLoadedFleet(t, options)
	f.stagedAt[0], f.inspectionTime = f.now.Boot.Add(stagingTime), 1500*time.Millisecond
	result := f.measureCutover(startV2)
	require.Zero(t, result.refusalCount)
	require.Less(t, result.duration, stagingTime+7500*time.Millisecond)
}

func TestEstimateDuringABakeDoesNotFollowTheNoiseOfASmallFleet(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{4, 4, 4}, slotCount: 24, utilization: 0.68, loadTime: 30 * time.Second})
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.05 bake {seconds: 600}}}`)
	f.runFor(time.Minute)
	getWaveCount := func() uint32 { return f.getStatus().GetRollout().GetProgress().GetEstimatedWaveCount() }
	for range 120 {
		waveCount := getWaveCount()
		require.Greater(t, waveCount, uint32(1))
		f.runFor(time.Second)
		require.InDelta(t, waveCount, getWaveCount(), 1)
	}
}
