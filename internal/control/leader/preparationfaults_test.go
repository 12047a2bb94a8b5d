package leader_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// preparationFaults add those of sleeping engines to cutoverFaults.
var preparationFaults = map[string]func(*loadedFleet){
	"leader": cutoverFaults["leader"],
	"burst":  cutoverFaults["burst"],
	"site":   cutoverFaults["largest site"],
	"failed starts": func(f *loadedFleet) {
		f.workers[1].failingVersion, f.workers[len(f.workers)/2].failingVersion = "v2", "v2"
	},
	"failed wakes": func(f *loadedFleet) {
		for index := 0; index < len(f.workers); index += 11 {
			f.workers[len(f.workers)-1-index].sleepers.failsNextWake = true
		}
	},
	"crashes with sleepers": func(f *loadedFleet) {
		sleeping := slices.DeleteFunc(slices.Clone(f.workers), func(worker *modelWorker) bool { return len(worker.sleepers.versions) == 0 })
		for index := 0; index < len(sleeping); index += 6 {
			f.crashWorker(sleeping[index], 10*time.Second)
		}
	},
}

// runPreparationFaults runs check after a rollout with each fault, at instantCount instants within its three rounds.
func runPreparationFaults(t *testing.T, options loadOptions, instantCount int, check func(*testing.T, time.Duration, *loadedFleet)) {
	for name, fault := range preparationFaults {
		for index := range instantCount {
			delay := (3 * (options.loadTime + 15*time.Second) * time.Duration(2*index+1) / time.Duration(2*instantCount)).Round(modelInterval)
			t.Run(fmt.Sprintf("%s/%05.1fs", name, delay.Seconds()), func(t *testing.T) {
				t.Parallel()
				f := newSettledFleet(t, options)
				start := f.now.Boot
				f.waitTimeout = time.Hour
				f.execute(startV2)
				f.runFor(delay)
				fault(f)
				f.runUntilState("active")
				elapsed := f.now.Boot.Sub(start)
				f.runFor(options.loadTime)
				check(t, elapsed, f)
			})
		}
	}
}

func TestFaultDuringAPreparationRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	runPreparationFaults(t, newSmallSleepOptions(0.62), 2, func(t *testing.T, elapsed time.Duration, f *loadedFleet) {
		require.Zero(t, f.refusalCount)
		require.Less(t, elapsed, 7*roundTime)
	})
}

// TestMeasurePreparationFaults prints the results of each fault at more instants, with starts of three minutes.
func TestMeasurePreparationFaults(t *testing.T) {
	for seed := range uint64(*modelSeedCount) {
		options := newSleepOptions(0.65)
		options.seed = *firstModelSeed + seed
		runPreparationFaults(t, options, 4, func(t *testing.T, elapsed time.Duration, f *loadedFleet) {
			startCount, abortCount := f.countStarts()
			t.Logf("%s: %.1f s, %.1f s delay, %d refused, %d starts, %d aborted", t.Name(), elapsed.Seconds(), f.longestDelay.Seconds(), f.refusalCount, startCount, abortCount)
		})
	}
}

// releasePhase is an instant of a prepared release or of its rollback.
type releasePhase struct {
	// enter brings a fleet to that instant.
	enter func(*loadedFleet)
	// nextCommand, unless it is empty, follows a fault at once. isCommitted means that an abort is too late.
	nextCommand string
	isCommitted bool
}

var releasePhases = map[string]releasePhase{
	"first round": {enter: func(f *loadedFleet) {
		f.execute(startV2)
		f.runFor(f.loadTime / 2)
	}},
	"between rounds": {enter: func(f *loadedFleet) {
		f.execute(startV2)
		f.runUntil(func(*controlv1.Rollout) bool { return len(f.listPreparedWorkers()) > 0 })
		f.runFor(f.sleepTime)
	}},
	"second round": {enter: func(f *loadedFleet) {
		f.execute(startV2)
		f.runFor(roundTime + f.loadTime/2)
	}},
	"prepared": {nextCommand: `promote_rollout {}`, enter: func(f *loadedFleet) {
		f.execute(`start_rollout {version: "v2" options {stage_only: true}}`)
		f.runUntil((*controlv1.Rollout).GetStaged)
		f.runFor(2 * switchTimeLimit)
	}},
	"cutover": {isCommitted: true, enter: func(f *loadedFleet) {
		f.execute(startV2)
		f.runUntil(func(rollout *controlv1.Rollout) bool { return rollout.GetEpoch() != 0 })
	}},
	"rollback": {isCommitted: true, enter: func(f *loadedFleet) {
		f.runRollout(startV2)
		f.runFor(f.loadTime / 2)
		f.execute(undo)
		f.runFor(f.sleepTime)
	}},
}

func newFaultyFleet(t *testing.T, seed uint64, phase releasePhase, faults ...func(*loadedFleet)) *loadedFleet {
	options := newSmallSleepOptions(0.62)
	options.seed = seed
	f := newSettledFleet(t, options)
	phase.enter(f)
	for _, fault := range faults {
		fault(f)
	}
	f.runFor(time.Second)
	return f
}

// finishRelease lets the rollout of phase end, and rolls it back unless it is a rollback. It returns early at a stall.
func (f *loadedFleet) finishRelease(phase releasePhase) (isStalled bool) {
	if phase.nextCommand != "" {
		f.execute(phase.nextCommand)
	}
	for {
		f.runUntil(func(rollout *controlv1.Rollout) bool {
			isStalled = rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED
			return isStalled || rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE
		})
		f.runFor(roundTime)
		if isStalled || f.getStatus().GetRollout().GetVersion() == "v1" {
			return isStalled
		}
		f.execute(undo)
	}
}

// requireAllOnV1 allows for the longest stream of v2, and a start after it.
func (f *loadedFleet) requireAllOnV1() {
	f.waitTimeout = time.Duration(maxDurationRatio*float64(f.meanDuration)) + roundTime
	f.runUntil(func(*controlv1.Rollout) bool {
		return !slices.ContainsFunc(f.workers, func(worker *modelWorker) bool {
			return worker.findReadyInstance("v1") == nil && !f.sites[worker.siteIndex].isPartitioned
		})
	})
	require.Zero(f.t, f.refusalCount)
}

func runFaultPairs(t *testing.T, seed uint64, pairs [][2]string) {
	for name, phase := range releasePhases {
		for _, pair := range pairs {
			t.Run(name+"/"+strings.Join(pair[:], "+"), func(t *testing.T) {
				t.Parallel()
				f := newFaultyFleet(t, seed, phase, preparationFaults[pair[0]], preparationFaults[pair[1]])
				require.False(t, f.finishRelease(phase), f.getStatus().GetRollout().GetReason())
				t.Logf("%s: %.1f s delay", t.Name(), f.longestDelay.Seconds())
				f.requireAllOnV1()
			})
		}
	}
}

func TestTwoFaultsInEachPhaseCostOnlyTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	runFaultPairs(t, 0, [][2]string{{"failed wakes", "site"}, {"crashes with sleepers", "failed starts"}, {"leader", "burst"}})
}

// TestMeasureFaultPairs runs every pair of faults in each phase.
func TestMeasureFaultPairs(t *testing.T) {
	var pairs [][2]string
	names := slices.Sorted(maps.Keys(preparationFaults))
	for index, first := range names {
		for _, second := range names[index+1:] {
			pairs = append(pairs, [2]string{first, second})
		}
	}
	for seed := range uint64(*modelSeedCount) {
		runFaultPairs(t, *firstModelSeed+seed, pairs)
	}
}

func TestAbortAfterALostSiteAndFailedWakesRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, phase := range releasePhases {
		if !phase.isCommitted {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				f := newFaultyFleet(t, 0, phase, preparationFaults["site"], preparationFaults["failed wakes"])
				f.execute(`abort_rollout {}`)
				f.requireAllOnV1()
			})
		}
	}
}

func failEveryWake(version string) func(*loadedFleet) {
	return func(f *loadedFleet) {
		for _, worker := range f.workers {
			worker.sleepers.unwakeableVersion = version
		}
	}
}

func TestVersionThatStopsWakingEverywhereStallsTheRollout(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct{ phase, version string }{{"between rounds", "v2"}, {"prepared", "v2"}, {"first round", "v1"}, {"cutover", "v1"}} {
		t.Run(test.phase+"/"+test.version, func(t *testing.T) {
			t.Parallel()
			f := newFaultyFleet(t, 0, releasePhases[test.phase], failEveryWake(test.version))
			require.True(t, f.finishRelease(releasePhases[test.phase]))
			require.Zero(t, f.refusalCount)
		})
	}
}

func TestVersionThatStopsWakingAtTheCommitRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFaultyFleet(t, 0, releasePhases["cutover"], failEveryWake("v2"))
	f.runFor(roundTime)
	expectedfailure.Run(t, "B700", func(t require.TestingT) { require.Zero(t, f.refusalCount) })
}
