package swapcheck_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

var seedCount = flag.Int("seeds", 24, "the number of seeds of TestRandomFaults")

// The workers that a settled fleet of 20 selects as references.
const firstReference, secondReference = 9, 19

// messageDelay bounds the rounds of reports and desired states around a confirmation.
const messageDelay = 3 * time.Second

// setResult returns an engine model in which the loads of kind and version give result on workerIndexes, or on all workers.
func setResult(kind controlv1.LoadKind, version, result string, workerIndexes ...int) func(loadEvent) string {
	return func(event loadEvent) string {
		if event.kind == kind && event.version == version && (len(workerIndexes) == 0 || slices.Contains(workerIndexes, event.workerIndex)) {
			return result
		}
		return ""
	}
}

func TestHealthyReleaseStartsNoEngine(t *testing.T) {
	s := newSettledSimulation(t, 20, nil)
	require.Equal(t, []string{"worker09", "worker19"}, s.listReferences())
	require.False(t, s.job.IsPreparingReferences(s.measureFleet()))
	s.stageVersion("v2", 0, 5)
	require.Equal(t, swapcheck.ConfirmationImminent, s.job.GetConfirmation(s.desired, scope, s.desired.GetTarget().GetDigest()))
	require.Less(t, s.runUntilServing("v2"), referenceLoadTime+messageDelay)
	require.Equal(t, swapcheck.ConfirmationComplete, s.job.GetConfirmation(s.desired, scope, s.desired.GetTarget().GetDigest()))
	s.commitTarget()
	s.settle()
	s.requireCorrectWorkers("v2", 18)
	require.Zero(t, s.countLoads(kindStart, "v2"))
	require.Equal(t, swapTime, s.getRecord().GetSwapDuration().AsDuration())
	for _, load := range s.workers[10].report.GetLoads() {
		require.Nil(t, load.GetFingerprint(), "a report repeats a fingerprint of the table")
	}

	s.stageVersion("v1", 0)
	require.Less(t, s.runUntilServing("v1"), swapTime+messageDelay)
}

func TestOneReferenceCannotDelayARelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, result := range []string{"corrupt", failedResult, hungResult, "lost"} {
		for _, index := range []int{firstReference, secondReference} {
			s := newSettledSimulation(t, 20, setResult(kindReference, "v2", result, index))
			s.workers[index].isDown = result == "lost"
			s.stageVersion("v2", 0, 5)
			require.Less(t, s.runUntilServing("v2"), referenceLoadTime+messageDelay, result)
			s.commitTarget()
			s.runFor(10 * time.Second)
			require.Zero(t, s.countLoads(kindStart, "v2")-len(s.getRecord().GetReferenceFailures()), result)
			require.Empty(t, s.getRecord().GetBanReason(), result)
		}
	}
}

func TestOutvotedOrLostReferenceIsReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isLost := range []bool{false, true} {
		s := newSettledSimulation(t, 25, setResult(kindReference, "v2", "corrupt", firstReference))
		s.workers[firstReference].isDown = isLost
		s.stageVersion("v2", 0, 5)
		s.runUntilServing("v2")
		s.commitTarget()
		s.runFor(10 * time.Minute)
		require.Len(t, s.listReferences(), 2)
		require.NotContains(t, s.listReferences(), "worker09")
	}
}

func TestFreshStartsReplaceReferencesThatHang(t *testing.T) {
	s := newSettledSimulation(t, 20, setResult(kindReference, "v2", hungResult))
	s.stageVersion("v2", 0, 1, 2, 5)
	require.Less(t, s.runUntilServing("v2"), swapTime+time.Minute+startTime+messageDelay)
	s.runFor(messageDelay)
	s.requireCorrectWorkers("v2", 4)
	require.Equal(t, 2, s.countLoads(kindStart, "v2"))
}

func TestFleetWithoutReferencesConfirmsByTwoFreshStarts(t *testing.T) {
	s := newSettledSimulation(t, 9, setResult(kindStart, "v2", hungResult, 0))
	require.Empty(t, s.listReferences())
	s.stageVersion("v2", 0, 1, 5)
	s.runFor(swapTime + messageDelay)
	require.Equal(t, []string{"worker00", "worker05"}, swapcheck.ListConfirmingWorkers(s.desired))
	require.Equal(t, swapcheck.ConfirmationByStart, s.job.GetConfirmation(s.desired, scope, s.desired.GetTarget().GetDigest()))
	s.runFor(startTime)
	s.requireCorrectWorkers("v2", 2)
	require.Empty(t, swapcheck.ListConfirmingWorkers(s.desired))
}

func TestStaleSwapIsBannedBeforeItServes(t *testing.T) {
	for _, workerCount := range []int{1, 2, 5, 20} {
		s := newSettledSimulation(t, workerCount, setResult(kindSwap, "v2", "stale"))
		s.stageVersion("v2", []int{0, 1}[:min(workerCount, 2)]...)
		s.runUntilServing("v2")
		s.commitTarget()
		s.settle()
		s.requireCorrectWorkers("v2", workerCount)
		require.Contains(t, swapcheck.FindBan(s.measureFleet()), "a tensor that the engine derives from the weights", workerCount)
		require.LessOrEqual(t, s.countLoads(kindSwap, "v2"), 2)
	}
}

func TestSwapThatIsWrongOnOneWorkerRestartsOnlyThatEngine(t *testing.T) {
	s := newSettledSimulation(t, 20, setResult(kindSwap, "v2", "stale", 12))
	s.stageVersion("v2", 0, 5)
	s.runUntilServing("v2")
	s.commitTarget()
	s.settle()
	s.requireCorrectWorkers("v2", 18)
	require.Equal(t, 1, s.countLoads(kindStart, "v2"))
	require.Empty(t, s.getRecord().GetBanReason())
}

func TestSwapThatFailsTwiceIsBannedForItsVersionOnly(t *testing.T) {
	s := newSettledSimulation(t, 5, setResult(kindSwap, "v2", failedResult))
	s.stageVersion("v2", 0, 1)
	s.runUntilServing("v2")
	require.Contains(t, controlapi.GetSwapRefusal(s.desired, scope, s.desired.GetTarget().GetDigest()), "the engine has crashed")
	require.Empty(t, controlapi.GetSwapRefusal(s.desired, scope, nil))
}

func TestReferenceCountsOnlyAfterItHasEqualedAFreshStart(t *testing.T) {
	// These references share the defect of every swap.
	s := newSettledSimulation(t, 20, func(event loadEvent) string {
		if event.kind == kindReference || event.kind == kindSwap {
			return "stale"
		}
		return ""
	})
	require.Empty(t, s.listReferences())
	require.False(t, s.getRecord().GetHasQualifiedReference())
	require.False(t, s.job.IsPreparingReferences(s.measureFleet()))
	s.requireCorrectWorkers("v1", 20)
	s.stageVersion("v2", 0, 5)
	s.runUntilServing("v2")
	s.requireCorrectWorkers("v2", 2)
}

func TestStaleSwapFromRandomWeightsBansTheScopeBeforeAnyRelease(t *testing.T) {
	s := newSettledSimulation(t, 20, setResult(kindReference, "v1", correctResult+swapDifferenceSuffix))
	require.Regexp(t, `^a swap from random weights on worker\d+ differed from an ordinary load in its logprobs$`, s.getRecord().GetBanReason())
	require.Empty(t, s.listReferences())
	s.stageVersion("v2", 0, 5)
	s.runUntilServing("v2")
	s.commitTarget()
	s.settle()
	s.requireCorrectWorkers("v2", 20)
	require.Zero(t, s.countLoads(kindSwap, "v2"))
}

func TestReferenceThatDiffersFromFreshStartsBansNothing(t *testing.T) {
	s := newSettledSimulation(t, 20, setResult(kindReference, "v1", "corrupt"+swapDifferenceSuffix, firstReference))
	require.True(t, s.getRecord().GetHasQualifiedReference())
	require.Empty(t, s.getRecord().GetBanReason())
}

func TestTwoLaterFreshStartsOverruleReferencesAndSwaps(t *testing.T) {
	s := newSettledSimulation(t, 20, func(event loadEvent) string {
		if event.version == "v2" && event.kind != kindStart {
			return "stale"
		}
		return ""
	})
	s.stageVersion("v2", 0, 5)
	s.runUntilServing("v2")
	s.commitTarget()
	s.settle()
	s.workers[3].restartProcess()
	s.runFor(2*startTime + 2*messageDelay)
	require.NotContains(t, s.listResults("v2"), "stale")
	s.settle()
	s.requireCorrectWorkers("v2", 20)
	require.Contains(t, s.getRecord().GetBanReason(), "differed from a fresh start")
}

func TestOneCorruptFreshStartCostsOneOtherRestart(t *testing.T) {
	s := newSettledSimulation(t, 20, setResult(kindStart, "v2", "corrupt", 3))
	s.stageVersion("v2", 0, 5)
	s.runUntilServing("v2")
	s.commitTarget()
	s.settle()
	s.workers[3].restartProcess()
	s.settle()
	s.requireCorrectWorkers("v2", 17)
	require.Len(t, slices.DeleteFunc(s.loads, func(event loadEvent) bool {
		return event.kind != kindStart || event.version != "v2" || event.workerIndex == 3
	}), 1)
	require.Empty(t, s.getRecord().GetBanReason())
}

func TestCorruptConfirmingStartDoesNotServe(t *testing.T) {
	for _, workerCount := range []int{1, 2} {
		s := newSettledSimulation(t, workerCount, func(event loadEvent) string {
			if event.kind == kindStart && event.version == "v2" && event.loadIndex == 0 {
				return "corrupt"
			}
			return ""
		})
		s.stageVersion("v2", 0)
		s.runUntilServing("v2")
		s.requireCorrectWorkers("v2", 1)
		s.commitTarget()
		s.settle()
		s.requireCorrectWorkers("v2", workerCount)
		require.Equal(t, 2, s.countLoads(kindStart, "v2"))
		require.Empty(t, s.getRecord().GetBanReason())
	}
}

func TestStartThatContradictsTheOnlyReferenceIsRepeated(t *testing.T) {
	s := newSettledSimulation(t, 10, func(event loadEvent) string {
		if event.kind == kindStart && event.version == "v2" && event.loadIndex == 0 {
			return "corrupt"
		}
		return ""
	})
	s.stageVersion("v2", 0)
	s.workers[0].restartProcess()
	s.workers[0].desired = s.desired
	s.runUntilServing("v2")
	s.requireCorrectWorkers("v2", 1)
}

// runStarts starts one worker for each word of sequences, whose letters are the results of its starts. The last letter repeats.
func runStarts(t *testing.T, sequences string, edit func(*simulation)) *simulation {
	words := strings.Fields(sequences)
	s := newSimulation(t, len(words), func(event loadEvent) string {
		word := words[event.workerIndex]
		return string(word[min(event.loadIndex, len(word)-1)])
	})
	if edit != nil {
		edit(s)
	}
	for range 20 * startTime / tickInterval {
		wasServing := len(s.listResults("v1")) > 0
		s.runTick()
		require.False(t, wasServing && len(s.listResults("v1")) == 0, "the version has lost its last engine")
	}
	return s
}

func TestOnlyParametersThatNoSecondWorkerHasAreOutliers(t *testing.T) {
	for sequences, expected := range map[string]struct {
		results  string
		isBanned bool
	}{
		"a b b": {"bb", false}, "ab b b": {"bbb", false}, "a a b b b c": {"aabbb", true}, "a b c": {"abc", true}, "a a b c d": {"aabcd", true},
	} {
		s := runStarts(t, sequences, nil)
		require.Equal(t, expected.results, strings.Join(s.listResults("v1"), ""), sequences)
		require.Equal(t, expected.isBanned, s.getRecord().GetBanReason() != "", sequences)
	}
}

func TestAgreementOutlastsItsWorkers(t *testing.T) {
	s := runStarts(t, "a a b", nil)
	s.workers[0].isDown, s.workers[1].isDown = true, true
	s.settle()
	require.Empty(t, s.listResults("v1"))
}

func TestTwoWorkersThatDifferRestartInTurn(t *testing.T) {
	drainWorker := func(index int) func(*simulation) {
		return func(s *simulation) {
			controlapi.FindMember(s.desired.GetRegistry(), s.workers[index].name).Drained = true
		}
	}
	for name, test := range map[string]struct {
		sequences, expected string
		edit                func(*simulation)
		// expectedStartCount is 0 if a rejected worker keeps retrying.
		expectedStartCount int
	}{
		"equal loads":                     {"a a", "aa", nil, 2},
		"a transient fault of the first":  {"ab b", "bb", nil, 3},
		"a transient fault of the second": {"a ba", "aa", nil, 4},
		"the first corrupts every load":   {"acd b", "b", nil, 0},
		"the second corrupts every load":  {"a bcd", "a", nil, 0},
		"loads that are not reproducible": {"ac bd", "cd", nil, 4},
		"the first is drained":            {"a ba", "ab", drainWorker(0), 3},
		"the second is drained":           {"ac ba", "aa", drainWorker(1), 3},
		"an outgoing version":             {"ac bd", "ab", func(s *simulation) { s.stageVersion("v2") }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := runStarts(t, test.sequences, test.edit)
			require.Equal(t, test.expected, strings.Join(s.listResults("v1"), ""))
			if test.expectedStartCount > 0 {
				require.Equal(t, test.expectedStartCount, s.countLoads(kindStart, "v1"))
			}
		})
	}
}

func TestOneOfTwoWorkersThatRepeatTheirDifferenceStops(t *testing.T) {
	results := runStarts(t, "a b", nil).listResults("v1")
	expectedfailure.Run(t, "B125", func(t require.TestingT) { require.Len(t, results, 1) })
}

func TestReferencesReturnToServiceWhenTheLoadNeedsThem(t *testing.T) {
	s := newSettledSimulation(t, 20, nil)
	s.streamCount, s.hasCutoverQueue = 1700, true
	s.runFor(20 * time.Second)
	s.streamCount, s.hasCutoverQueue = 1300, false
	s.settle()
	require.Len(t, s.listReferences(), 2, "the queue of a cutover is no reason")
	s.streamCount = 1600
	s.settle()
	s.requireCorrectWorkers("v1", 19)
	s.streamCount = 1700
	s.settle()
	s.requireCorrectWorkers("v1", 20)
	s.streamCount = 1000
	s.runFor(10 * time.Minute)
	require.Len(t, s.listReferences(), 2)
}

func TestSecondReferenceDoesNotLengthenTheCutoverOfABusyFleet(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount            int
		utilization            float64
		expectedReferenceCount int
	}{
		"moderate load": {36, 0.65, 2},
		"high load":     {36, 0.8, 1},
		"large fleet":   {100, 0.8, 2},
	} {
		streamCount := test.utilization * 100 * float64(test.workerCount)
		loadedLater := newSettledSimulation(t, test.workerCount, nil)
		loadedLater.streamCount = streamCount
		loadedLater.runFor(15 * time.Second)
		require.Len(t, loadedLater.listReferences(), test.expectedReferenceCount, name)
		loadedLater.runFor(12 * time.Minute)
		require.Len(t, loadedLater.listReferences(), test.expectedReferenceCount, name)

		loadedFirst := newSimulation(t, test.workerCount, nil)
		loadedFirst.streamCount = streamCount
		loadedFirst.settle()
		require.Len(t, loadedFirst.listReferences(), test.expectedReferenceCount, name)
	}
}

func TestReferenceReturnsAtOnceToAFleetThatIsAboutToQueue(t *testing.T) {
	s := newSettledSimulation(t, 20, nil)
	s.streamCount, s.hasCutoverQueue = 1750, true
	s.runFor(10 * time.Second)
	require.Len(t, s.listReferences(), 2)
	s.hasCutoverQueue = false
	s.runFor(5 * time.Second)
	require.Len(t, s.listReferences(), 1)
}

func TestReferenceReturnsAheadOfARisingLoad(t *testing.T) {
	s := newSettledSimulation(t, 12, nil)
	s.streamCount = 850
	s.runFor(10 * time.Second)
	require.Len(t, s.listReferences(), 1)
	s.riseShare = 0.5
	s.runFor(5 * time.Second)
	require.Empty(t, s.listReferences())
}

func TestLoadThatFitsTheFleetHasAllItsWorkersAtOnce(t *testing.T) {
	const workerCount = 12
	s := newSettledSimulation(t, workerCount, nil)
	s.streamCount = 0.9 * 100 * workerCount
	s.runFor(10 * time.Second)
	servingCount := len(s.listResults("v1"))
	expectedfailure.Run(t, "B500", func(t require.TestingT) { require.Equal(t, workerCount, servingCount) })
	s.settle()
	s.requireCorrectWorkers("v1", workerCount)
}

func TestBusyFleetSparesNoReference(t *testing.T) {
	s := newSimulation(t, 20, nil)
	s.streamCount = 1600
	s.settle()
	require.Empty(t, s.listReferences())
	require.False(t, s.job.IsPreparingReferences(s.measureFleet()))
}

func TestStoredMismatchesBecomeBans(t *testing.T) {
	s := newSimulation(t, 20, nil)
	s.desired.SwapVerdicts = []*controlv1.SwapVerdict{{Scope: scope, Result: controlv1.SwapVerdict_RESULT_MISMATCHED, Reason: "a stored verdict"}}
	s.settle()
	require.Equal(t, "a stored verdict", controlapi.GetSwapRefusal(s.desired, scope, nil))
	require.Empty(t, s.listReferences())

	fleet := newSettledSimulation(t, 2, nil).measureFleet()
	fleet.Workers[1].Report.LostBans = []*controlv1.SwapBan{{Scope: scope, Reason: "a worker's copy"}}
	require.Equal(t, "a worker's copy", new(swapcheck.Job).ComputeUpdate(fleet, 0).GetRecords()[0].GetBanReason())
}

func TestScopesBeyondTheTableCauseNoUpdates(t *testing.T) {
	fleet := newSettledSimulation(t, controlapi.MaxScopeCount+2, setResult(kindReference, "v1", "corrupt")).measureFleet()
	for index, worker := range fleet.Workers {
		worker.Report.Loads = []*controlv1.EngineLoad{{Id: 1, Kind: kindStart, Scope: &controlv1.SwapScope{Platform: fmt.Sprint(index)}}}
	}
	var job swapcheck.Job
	fleet.Desired.ReferenceTable = job.ComputeUpdate(fleet, 0).GetRecords()
	require.Len(t, fleet.Desired.GetReferenceTable(), controlapi.MaxScopeCount)
	require.Nil(t, job.ComputeUpdate(fleet, 0))
}

// TestRandomFaults runs releases and rollbacks under delayed messages, crashes, failovers and a lost table. One machine may
// corrupt its loads, and one version's swaps may be stale. No other machine may ever serve a wrong result, and all must serve in the end.
func TestRandomFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			workerCount := []int{3, 6, 12, 20}[random.IntN(4)]
			faultyIndex, staleVersion := random.IntN(2*workerCount), fmt.Sprint("v", random.IntN(8))
			s := newSettledSimulation(t, workerCount, func(event loadEvent) string {
				switch {
				case event.workerIndex == faultyIndex && event.version != "v1":
					return []string{"corrupt", fmt.Sprint("corrupt", event), failedResult, hungResult}[seed%4]
				case event.kind == kindSwap && event.version == staleVersion:
					return "stale"
				default:
					return ""
				}
			})
			s.random = random
			for range 30 {
				s.injectEvent()
				for range random.IntN(int(startTime / tickInterval)) {
					s.runTick()
					s.requireCorrectResults(faultyIndex)
				}
			}
			for _, worker := range s.workers {
				worker.isDown = false
			}
			s.editDesired(func(desired *controlv1.DesiredState) { desired.Target, desired.Assignments = nil, nil })
			s.runFor(10 * startTime)
			s.settle()
			for _, worker := range s.workers {
				if result := worker.getServedResult(s.desired.GetCurrent().GetName()); worker.index == faultyIndex {
					require.Contains(t, []string{"", correctResult}, result, "the faulty machine is not outvoted")
				} else if !controlapi.IsReference(s.desired, worker.name) {
					require.Equal(t, correctResult, result, worker.name)
				}
			}
		})
	}
}

func (s *simulation) injectEvent() {
	worker := s.workers[s.random.IntN(len(s.workers))]
	switch choice := s.random.IntN(10); {
	case choice < 3:
		if name := fmt.Sprint("v", 1+s.random.IntN(4)); name != s.desired.GetCurrent().GetName() {
			s.stageVersion(name, s.random.Perm(len(s.workers))[:s.random.IntN(len(s.workers))]...)
		}
	case choice < 5 && s.desired.GetTarget() != nil:
		s.commitTarget()
	case choice == 5:
		worker.restartProcess()
	case choice == 6:
		worker.isDown = !worker.isDown
	case choice == 7:
		s.job = swapcheck.Job{}
	case choice == 8:
		s.editDesired(func(desired *controlv1.DesiredState) { desired.ReferenceTable = nil })
	}
}

func (s *simulation) requireCorrectResults(faultyIndex int) {
	for _, worker := range s.workers {
		for _, version := range worker.listVersions() {
			if result := worker.getServedResult(version.GetName()); worker.index != faultyIndex && result != "" {
				require.Equal(s.t, correctResult, result, worker.name)
			}
		}
	}
}
