package bake

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

var seedCount = flag.Uint64("seeds", 1, "number of simulated bakes for each case")

func TestEachDefectIsFound(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, testCase := range map[string]struct {
		expected controlv1.BakeSignal
		modify   func(*modelRequest)
	}{
		"rejection":       {controlv1.BakeSignal_BAKE_SIGNAL_REJECTIONS, func(r *modelRequest) { r.tokenCount, r.outcome = 0, rejected }},
		"error":           {controlv1.BakeSignal_BAKE_SIGNAL_ERRORS, func(r *modelRequest) { r.tokenCount, r.outcome = 0, failed }},
		"late crash":      {controlv1.BakeSignal_BAKE_SIGNAL_CRASHES, func(r *modelRequest) { r.outcome = crashed }},
		"hang":            {controlv1.BakeSignal_BAKE_SIGNAL_FIRST_TOKEN, func(r *modelRequest) { r.firstTokenTicks = infiniteTickCount }},
		"late hang":       {controlv1.BakeSignal_BAKE_SIGNAL_HANGS, func(r *modelRequest) { r.intervalTicks = infiniteTickCount }},
		"five times slow": {controlv1.BakeSignal_BAKE_SIGNAL_TOKEN_INTERVAL, func(r *modelRequest) { r.firstTokenTicks, r.intervalTicks = 5, 5 }},
		"error for half": {controlv1.BakeSignal_BAKE_SIGNAL_ERRORS, func(r *modelRequest) {
			if r.tokenCount%2 == 0 {
				r.outcome = failed
			}
		}},
	} {
		for _, canaryPercent := range []uint64{0, 1} {
			t.Run(fmt.Sprintf("%s/canary=%d", name, canaryPercent), func(t *testing.T) {
				t.Parallel()
				fleet := modelFleet{canaryPercent: canaryPercent, modify: func(r *modelRequest, _ *rand.Rand) {
					if r.isCandidate {
						testCase.modify(r)
					}
				}}
				for seed := range *seedCount {
					assert.Equal(t, testCase.expected, fleet.runBake(seed).Regression.GetSignal(), "seed %d", seed)
				}
			})
		}
	}
}

func TestAGoodVersionPassesDespiteOneClientsInvalidRequests(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, modify := range map[string]func(*modelRequest, *rand.Rand){
		"nothing else": func(*modelRequest, *rand.Rand) {},
		"engines of one site fail": func(r *modelRequest, _ *rand.Rand) {
			if r.isCandidate && r.siteIndex == 0 {
				r.outcome, r.intervalTicks = failed, 10
			}
		},
		"a burst doubles every latency": func(r *modelRequest, _ *rand.Rand) {
			if r.startTick >= cutoverTick {
				r.firstTokenTicks, r.intervalTicks = 2, 2
			}
		},
		"engines warm up for 3 s": func(r *modelRequest, _ *rand.Rand) {
			if r.isCandidate && r.startTick < cutoverTick+3*ticksPerSecond {
				r.firstTokenTicks = 2 * ticksPerSecond
			}
		},
		"long unstreamed answers and quick errors": func(r *modelRequest, random *rand.Rand) {
			r.isUnstreamed = true
			if random.Float64() < 0.1 {
				r.outcome = failed
			} else if r.outcome == served {
				r.firstTokenTicks = (8 + random.IntN(8)) * ticksPerSecond
			}
		},
	} {
		for _, canaryPercent := range []uint64{0, 1, 50} {
			t.Run(fmt.Sprintf("%s/canary=%d", name, canaryPercent), func(t *testing.T) {
				t.Parallel()
				fleet := modelFleet{canaryPercent: canaryPercent, invalidPerTick: 20, bakeSeconds: 45, modify: modify}
				for seed := range *seedCount {
					assert.Equal(t, Verdict{MayPass: true}, fleet.runBake(seed), "seed %d", seed)
				}
			})
		}
	}
}

func TestAFixPassesAlthoughItsPredecessorFailedQuickly(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, outcome := range []controlv1.AttemptOutcome{rejected, failed, crashed} {
		for _, failedShare := range []float64{0.9, 1} {
			for _, isUnstreamed := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v/share=%v/unstreamed=%v", outcome, failedShare, isUnstreamed), func(t *testing.T) {
					t.Parallel()
					fleet := modelFleet{canaryPercent: 10, modify: func(r *modelRequest, random *rand.Rand) {
						// The predecessor answers only the shortest requests.
						switch r.isUnstreamed = isUnstreamed; {
						case random.Float64() >= failedShare:
						case r.isCandidate:
							r.firstTokenTicks = 2 * ticksPerSecond
						default:
							r.tokenCount, r.outcome = 0, outcome
						}
					}}
					assert.Equal(t, Verdict{MayPass: true}, fleet.runBake(0))
				})
			}
		}
	}
}

func TestAFailedAttemptLeavesNoLatency(t *testing.T) {
	var now clock.Instant
	recorder := NewRecorder(func() clock.Instant { return now })
	attempt := recorder.StartAttempt(1, core.Digest{1}, 1, false)
	now = now.Add(time.Second)
	recorder.Sweep()
	require.EqualValues(t, 1000, recorder.ListSamples()[0].GetIdentified().GetResponseMilliseconds()[1])
	attempt.End(failed)
	require.Zero(t, recorder.ListSamples()[0].GetIdentified().GetResponseMilliseconds()[1])
}

// slowDownShare makes share of the responses take 8 to 16 s until their first output.
func slowDownShare(r *modelRequest, random *rand.Rand, share float64, isUnstreamed bool) {
	if random.Float64() < share {
		r.isUnstreamed, r.firstTokenTicks = isUnstreamed, (8+random.IntN(8))*ticksPerSecond
	}
}

func TestAVersionThatDoesNotAnswerIsRolledBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, testCase := range []struct {
		slowShare, hungShare float64
		isUnstreamed         bool
		clientCount          uint64
	}{{0.2, 1, true, 8}, {0.5, 1, true, 8}, {1, 1, true, 8}, {0.2, 1, false, 8}, {0, 0.3, false, 0}} {
		for _, timeoutSeconds := range []int{0, 20} {
			t.Run(fmt.Sprintf("%+v/timeout=%d", testCase, timeoutSeconds), func(t *testing.T) {
				t.Parallel()
				fleet := modelFleet{canaryPercent: 1, canaryClientCount: testCase.clientCount, bakeSeconds: 120, modify: func(r *modelRequest, random *rand.Rand) {
					slowDownShare(r, random, testCase.slowShare, testCase.isUnstreamed)
					r.timeoutTicks = timeoutSeconds * ticksPerSecond
					if r.isCandidate && random.Float64() < testCase.hungShare {
						r.firstTokenTicks = infiniteTickCount
					}
				}}
				for seed := range *seedCount {
					assert.NotNil(t, fleet.runBake(seed).Regression, "seed %d", seed)
				}
			})
		}
	}
}

func TestCancellationCountsAgainstAStreamOnlyIfItWasSilent(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, canaryPercent := range []uint64{0, 1} {
		for _, cancelTicks := range []int{1, 2 * ticksPerSecond, 4 * ticksPerSecond} {
			t.Run(fmt.Sprintf("canary=%d/cancelTicks=%d", canaryPercent, cancelTicks), func(t *testing.T) {
				t.Parallel()
				fleet := modelFleet{canaryPercent: canaryPercent, modify: func(r *modelRequest, _ *rand.Rand) {
					if r.isCandidate {
						r.tokenCount, r.cancelTicks = 20, cancelTicks
					}
				}}
				for seed := range *seedCount {
					verdict, isSilent := fleet.runBake(seed), cancelTicks > 1
					assert.Equal(t, isSilent, verdict.Regression != nil, "seed %d", seed)
					assert.Equal(t, !isSilent, verdict.MayPass, "seed %d", seed)
				}
			})
		}
	}
}

func TestClientTimeoutsOnSlowResponsesDoNotFailAGoodVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, canaryPercent := range []uint64{0, 1, 50} {
		t.Run(fmt.Sprint("canary=", canaryPercent), func(t *testing.T) {
			t.Parallel()
			fleet := modelFleet{canaryPercent: canaryPercent, bakeSeconds: 60, modify: func(r *modelRequest, random *rand.Rand) {
				slowDownShare(r, random, 0.5, true)
				r.timeoutTicks = 14 * ticksPerSecond
			}}
			for seed := range *seedCount {
				assert.Equal(t, Verdict{MayPass: true}, fleet.runBake(seed), "seed %d", seed)
			}
		})
	}
}

func TestEvidenceNeedsCompletedAnswers(t *testing.T) {
	for _, testCase := range []struct {
		servedCount, failedCount, openCount int
		expected                            string
	}{
		{0, 0, 0, "only 0 of the required 5"},
		{0, 2, 0, "a regression is suspected: engine errors"},
		{0, 0, 50, "only 0 of the required 5"},
		{4, 0, 0, "only 4 of the required 5"},
		{6, 0, 7, "only 6 of 13"},
		{5, 4, 0, "a regression is suspected: engine errors"},
		{9, 2, 0, "a regression is suspected: engine errors"},
		{5, 1, 0, "^$"},
		{5, 0, 5, "^$"},
		{30, 1, 0, "^$"},
	} {
		recorder, clientHash := NewRecorder(func() clock.Instant { return 0 }), uint64(0)
		startAttempt := func() *Attempt {
			clientHash++
			return recorder.StartAttempt(2, core.Digest{2}, clientHash, true)
		}
		for range testCase.servedCount {
			startAttempt().End(served)
		}
		for range testCase.failedCount {
			startAttempt().End(failed)
		}
		for range testCase.openCount {
			startAttempt().ObserveTokens(1)
		}
		evidence := Compare([]RouterSamples{{Epochs: recorder.ListSamples()}}, 2, 1)
		assert.Regexp(t, testCase.expected, evidence.GetDeficiency(), "%+v", testCase)
		assert.Equal(t, testCase.expected == "^$", NewJudge(0).ReviewEvidence(evidence, clock.Instant(time.Minute)).MayPass, "%+v", testCase)
	}
}

func TestOneFailureInASmallGroupDoesNotHoldABake(t *testing.T) {
	for clientCount := range uint64(2 * minAnsweredCount) {
		recorder := NewRecorder(func() clock.Instant { return 0 })
		for range 100 {
			recorder.StartAttempt(2, core.Digest{2}, 0, true).End(served)
		}
		recorder.StartAttempt(2, core.Digest{2}, 1, true).End(rejected)
		for index := range clientCount {
			recorder.StartAttempt(2, core.Digest{2}, 2+index, true).End(served)
		}
		assert.Empty(t, Compare([]RouterSamples{{Epochs: recorder.ListSamples()}}, 2, 1).GetDeficiency(), clientCount)
	}
}

func TestTheTailBoundCoversTheBinomialDistribution(t *testing.T) {
	const sampleCount, mean = 40, 0.1
	tail, probability := 0.0, math.Pow(mean, sampleCount)
	for count := float64(sampleCount); count > 0; count-- {
		tail += probability
		bound := boundTailProbability(sampleCount, count/sampleCount, mean)
		require.GreaterOrEqual(t, bound*(1+1e-9), tail)
		require.Less(t, bound, 10*tail)
		probability *= count / (sampleCount - count + 1) * (1 - mean) / mean
	}
}

func TestAnUnconfirmedRegressionDelaysThePass(t *testing.T) {
	regressed := &controlv1.BakeEvidence{Comparisons: []*controlv1.SignalComparison{{Regression: true}}}
	judge, second := NewJudge(0), clock.Instant(time.Second)
	require.Equal(t, Verdict{}, judge.ReviewEvidence(nil, second), "not every router has reported yet")
	require.Equal(t, Verdict{}, judge.ReviewEvidence(regressed, 5*second))
	require.Equal(t, Verdict{MayPass: true}, judge.ReviewEvidence(nil, 6*second))
	require.Equal(t, Verdict{}, judge.ReviewEvidence(regressed, 7*second))
	require.NotNil(t, judge.ReviewEvidence(regressed, 9*second).Regression)
}

func TestARateCoversTheWindowBeforeItsLatestEvent(t *testing.T) {
	var meter rateMeter
	for second := range 100 {
		meter.addEvents(clock.Instant(second)*clock.Instant(time.Second), 1+second/50*9)
	}
	meter.addEvents(0, -1000)
	require.InDelta(t, 10, meter.computeRate(), 1e-9)
}

// BenchmarkCompare has the full tables of 60 routers.
func BenchmarkCompare(b *testing.B) {
	fleet := modelFleet{canaryPercent: 50, modify: func(r *modelRequest, random *rand.Rand) {
		r.siteIndex, r.clientHash, r.firstTokenTicks = 0, random.Uint64(), 1+random.IntN(20)
	}}
	fleet.runBake(0)
	routers := slices.Repeat(fleet.listSamples()[:1], 60)
	for b.Loop() {
		Compare(routers, 2, 1)
	}
	b.ReportMetric(float64(proto.Size(&controlv1.SiteReport{EpochSamples: routers[0].Epochs})), "B/report")
}

func TestARetiredEpochKeepsItsShareOfQuickErrors(t *testing.T) {
	recorder, random := NewRecorder(func() clock.Instant { return 0 }), rand.New(rand.NewPCG(1, 2))
	// At a high rate, every bucket is following a long answer when its epoch's traffic stops.
	fillBuckets := func(epoch core.Epoch) (open []*Attempt) {
		for range 20 * identifiedBucketCount {
			if attempt := recorder.StartAttempt(epoch, core.Digest{byte(epoch)}, random.Uint64(), true); random.Float64() < 0.2 {
				attempt.End(rejected)
			} else {
				open = append(open, attempt)
			}
		}
		return open
	}
	for _, attempt := range fillBuckets(1) {
		attempt.End(served)
	}
	fillBuckets(2)
	rejections := Compare([]RouterSamples{{Epochs: recorder.ListSamples()}}, 2, 1).GetComparisons()[0]
	require.InDeltaSlice(t, []float64{0.2, 0.2}, []float64{rejections.GetBaselineShare(), rejections.GetShare()}, 0.05)
	require.False(t, rejections.GetRegression())
}

func TestVerdictDoesNotDependOnTheOrderOfAClientsRequests(t *testing.T) {
	const clientCount, sessionLength = 100, 4
	for rejectedIndex := range sessionLength {
		for _, isBad := range []bool{false, true} {
			recorder := NewRecorder(func() clock.Instant { return 0 })
			for _, epoch := range []core.Epoch{1, 2} {
				for clientHash := uint64(1); clientHash <= clientCount; clientHash++ {
					for index := range sessionLength {
						outcome := served
						if index == rejectedIndex || isBad && epoch == 2 && clientHash%10 < 7 {
							outcome = rejected
						}
						recorder.StartAttempt(epoch, core.Digest{byte(epoch)}, clientHash, true).End(outcome)
					}
				}
			}
			rejections := Compare([]RouterSamples{{Epochs: recorder.ListSamples()}}, 2, 1).GetComparisons()[0]
			assert.InDelta(t, 1.0/sessionLength, rejections.GetBaselineShare(), 0.01, "index %d", rejectedIndex)
			assert.Equal(t, isBad, rejections.GetRegression(), "index %d", rejectedIndex)
		}
	}
}

func TestRetriesDoNotHideErrors(t *testing.T) {
	recorder, random := NewRecorder(func() clock.Instant { return 0 }), rand.New(rand.NewPCG(1, 2))
	for clientIndex := range uint64(4 * 300) {
		for random.Float64() < 0.18 {
			recorder.StartAttempt(2, core.Digest{2}, 1+clientIndex%300, true).End(failed)
		}
		recorder.StartAttempt(2, core.Digest{2}, 1+clientIndex%300, true).End(served)
	}
	require.True(t, Compare([]RouterSamples{{Epochs: recorder.ListSamples()}}, 2, 1).GetComparisons()[1].GetRegression())
}

func TestFailingClientsOfThreeSitesFailABake(t *testing.T) {
	for _, testCase := range []struct {
		failingCounts []int
		isRegression  bool
	}{{[]int{1, 1, 1}, true}, {[]int{200, 1, 1}, true}, {[]int{200, 0, 0}, false}, {[]int{200, 1, 0}, false}} {
		var routers []RouterSamples
		clientHash := uint64(0)
		for index, failingCount := range testCase.failingCounts {
			recorder, outcome := NewRecorder(func() clock.Instant { return 0 }), failed
			if failingCount == 0 {
				outcome = served
			}
			for range max(failingCount, 1) {
				clientHash++
				recorder.StartAttempt(2, core.Digest{2}, clientHash, true).End(outcome)
			}
			routers = append(routers, RouterSamples{core.SiteName(fmt.Sprint("site", index)), recorder.ListSamples()})
		}
		assert.Equal(t, testCase.isRegression, Compare(routers, 2, 1).GetComparisons()[1].GetRegression(), testCase.failingCounts)
	}
}

func TestBaselineSurvivesANewEpochOfTheBakingVersion(t *testing.T) {
	newRouter := func(epochs ...core.Epoch) RouterSamples {
		recorder := NewRecorder(func() clock.Instant { return 0 })
		for _, epoch := range epochs {
			digest, outcome := core.Digest{2}, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_FAILED
			if epoch == 1 {
				digest, outcome = core.Digest{1}, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED
			}
			for clientIndex := range uint64(20) {
				recorder.StartAttempt(epoch, digest, clientIndex+1, true).End(outcome)
			}
		}
		return RouterSamples{Epochs: recorder.ListSamples()}
	}
	comparison := Compare([]RouterSamples{newRouter(1, 2, 4, 2), newRouter(1, 2)}, 4, 1).GetComparisons()[1]
	require.Equal(t, controlv1.BakeSignal_BAKE_SIGNAL_ERRORS, comparison.GetSignal())
	require.True(t, comparison.GetRegression())
}
