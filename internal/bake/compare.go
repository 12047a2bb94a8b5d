package bake

import (
	"math"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// significanceLevel is low because the leader repeats each test throughout a bake.
	significanceLevel = 1e-5
	// partialSignificanceLevel applies without any one site. Two clients that always fail reach it.
	partialSignificanceLevel = 1e-3
	// A result between significanceLevel and one of these neither fails nor passes a bake. That for failures applies
	// from minAnsweredCount samples, among which one client that always fails stays just above it.
	inconclusiveLevel, inconclusiveFailureLevel = 1e-2, 0.2
	// The null hypothesis allows a signal toleratedOddsRatio times the baseline's
	// odds, plus toleratedShareMargin, and toleratedSlowdown times its latency.
	toleratedOddsRatio   = 2
	toleratedShareMargin = 0.02
	toleratedSlowdown    = 2
	// latencyLimitRatio relates a latency signal's limit to the baseline's third quartile.
	latencyLimitRatio = 2.5
	// minTokenIncrease is signal.minIncrease for the time of one token.
	minTokenIncrease = 10
	// minSiteCountToOmit sites must have samples before a regression must hold without any one of them.
	minSiteCountToOmit = 3
)

// RouterSamples is one router's latest report.
type RouterSamples struct {
	Site   core.SiteName
	Epochs []*controlv1.EpochSamples
}

// signal is either an outcome or a latency.
type signal struct {
	name         controlv1.BakeSignal
	outcome      controlv1.AttemptOutcome
	getLatencies latencyColumn
	// minIncrease is the fewest milliseconds between the baseline's third quartile and the limit.
	minIncrease uint32
}

var signals = []signal{
	{name: controlv1.BakeSignal_BAKE_SIGNAL_REJECTIONS, outcome: controlv1.AttemptOutcome_ATTEMPT_OUTCOME_REJECTED},
	{name: controlv1.BakeSignal_BAKE_SIGNAL_ERRORS, outcome: controlv1.AttemptOutcome_ATTEMPT_OUTCOME_FAILED},
	{name: controlv1.BakeSignal_BAKE_SIGNAL_CRASHES, outcome: controlv1.AttemptOutcome_ATTEMPT_OUTCOME_CRASHED},
	{name: controlv1.BakeSignal_BAKE_SIGNAL_HANGS, outcome: controlv1.AttemptOutcome_ATTEMPT_OUTCOME_HUNG},
	{name: controlv1.BakeSignal_BAKE_SIGNAL_UNANSWERED, outcome: controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNANSWERED},
	// A new engine's prefix cache is empty, which multiplies a short prefill.
	{name: controlv1.BakeSignal_BAKE_SIGNAL_FIRST_TOKEN, getLatencies: (*controlv1.SampleTable).GetFirstTokenMilliseconds, minIncrease: 1000},
	{name: controlv1.BakeSignal_BAKE_SIGNAL_RESPONSE_TIME, getLatencies: (*controlv1.SampleTable).GetResponseMilliseconds, minIncrease: 1000},
	{name: controlv1.BakeSignal_BAKE_SIGNAL_TOKEN_INTERVAL, getLatencies: (*controlv1.SampleTable).GetTokenIntervalMilliseconds, minIncrease: minTokenIncrease},
}

// Compare tests each signal of epoch against the highest epoch up to previousEpoch that has samples.
// It compares requests with and without client IDs separately.
func Compare(routers []RouterSamples, epoch, previousEpoch core.Epoch) *controlv1.BakeEvidence {
	evidence := &controlv1.BakeEvidence{}
	for _, isAnonymous := range []bool{false, true} {
		candidate := selectGroup(routers, epoch, isAnonymous)
		baseline := selectGroup(routers, findBaselineEpoch(routers, previousEpoch), isAnonymous)
		for _, tested := range signals {
			if comparison := tested.compareGroups(candidate, baseline); comparison.GetSampleCount() > 0 {
				evidence.Comparisons = append(evidence.Comparisons, comparison)
			}
		}
		for _, unit := range candidate.listTallies(observeAnswers) {
			if unit.sum > 0 {
				evidence.AnsweredCount++
			} else {
				evidence.PendingCount++
			}
		}
	}
	evidence.Deficiency = describeDeficiency(evidence)
	return evidence
}

func findBaselineEpoch(routers []RouterSamples, previousEpoch core.Epoch) (baseline core.Epoch) {
	for _, router := range routers {
		for _, samples := range router.Epochs {
			if sampled := core.Epoch(samples.GetEpoch()); sampled <= previousEpoch {
				baseline = max(baseline, sampled)
			}
		}
	}
	return baseline
}

// compareGroups returns nil for a latency that has no baseline.
func (s signal) compareGroups(candidate, baseline group) *controlv1.SignalComparison {
	result := &controlv1.SignalComparison{Signal: s.name, Anonymous: candidate.isAnonymous}
	observe := observeOutcome(s.outcome)
	if s.outcome == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNANSWERED {
		observe = observeUnanswered(baseline)
	}
	observeSlowed := observe
	if s.getLatencies != nil {
		baselineLatencies := baseline.listBaselineLatencies(s.getLatencies)
		if len(baselineLatencies) == 0 {
			return nil
		}
		quartile := baselineLatencies.getPercentile(75)
		result.BaselineMedianMilliseconds = baselineLatencies.getPercentile(50)
		result.MedianMilliseconds = candidate.listLatencies(s.getLatencies).getPercentile(50)
		result.LimitMilliseconds = max(uint32(latencyLimitRatio*float64(quartile)), quartile+s.minIncrease)
		observe, observeSlowed = observeLatency(s.getLatencies, result.LimitMilliseconds), observeLatency(s.getLatencies, result.LimitMilliseconds/toleratedSlowdown)
	}
	result.BaselineSampleCount, result.BaselineShare = baseline.measureShare(observe)
	_, slowedShare := baseline.measureShare(observeSlowed)
	result.ToleratedShare = min(toleratedOddsRatio*slowedShare/(1+(toleratedOddsRatio-1)*slowedShare)+toleratedShareMargin, 1)
	result.SampleCount, result.Share = candidate.measureShare(observe)
	result.PValue = boundTailProbability(result.SampleCount, result.Share, result.ToleratedShare)

	suspicionLevel := inconclusiveLevel
	if s.getLatencies == nil && result.SampleCount >= minAnsweredCount {
		suspicionLevel = inconclusiveFailureLevel
	}
	// Clients of one faulty machine or site fail together, so their samples are not independent.
	var partialPValue float64
	if sites := candidate.listSites(); result.PValue < suspicionLevel && len(sites) >= minSiteCountToOmit {
		for _, site := range sites {
			sampleCount, share := candidate.omitSite(site).measureShare(observe)
			partialPValue = max(partialPValue, boundTailProbability(sampleCount, share, result.ToleratedShare))
		}
	}
	isAttributable := true
	switch {
	case s.name == controlv1.BakeSignal_BAKE_SIGNAL_REJECTIONS && candidate.isAnonymous:
		// One anonymous client can add any number of rejections, but only a version takes away accepted requests.
		isAttributable = candidate.hasHalvedAcceptedRate(baseline)
	case s.getLatencies != nil:
		// The slow samples of a warm-up remain in idle buckets, so a slow minority proves nothing.
		isAttributable = result.Share > 0.5
	}
	result.Regression = isAttributable && result.PValue < significanceLevel && partialPValue < partialSignificanceLevel
	if !result.Regression {
		result.PValue = max(result.PValue, partialPValue)
	}
	result.Suspected = isAttributable && result.PValue < suspicionLevel && !result.Regression
	return result
}

// boundTailProbability returns Hoeffding's bound, exp(-n KL(share || mean)), on the
// probability that n independent variables in [0, 1] whose expected average is at
// most mean have an average of at least share. It assumes no distribution.
func boundTailProbability(sampleCount int64, share, mean float64) float64 {
	if share <= mean {
		return 1
	}
	divergence := share * math.Log(share/mean)
	if share < 1 {
		divergence += (1 - share) * math.Log((1-share)/(1-mean))
	}
	return math.Exp(-float64(sampleCount) * divergence)
}
