package bake

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Condition is what the evidence of Compare says about the streams that a version keeps open.
type Condition struct {
	// IsHung means that most sampled requests get no output, or stop getting any.
	IsHung bool
	// LacksAnswers means that most sampled clients have had neither an answer nor a failure, as is also true of a new epoch.
	LacksAnswers bool
	// Slowdown is how many times longer than the baseline's the version's responses take, or 0 unless every kind of them has regressed.
	Slowdown float64
	// HasSlowTokens means that Slowdown also holds for each token. Unstreamed responses may be slower only because clients ask for longer ones.
	HasSlowTokens bool
	// FirstTokenDuration is the median time to a stream's first token, to which Slowdown need not apply. It is 0 without a Slowdown.
	FirstTokenDuration time.Duration
}

// responseTokenSignals are no tests of a bake. Longer prompts or longer answers can each raise one of them, but only a slower version raises both.
var responseTokenSignals = []signal{
	{getLatencies: (*controlv1.SampleTable).GetResponseTokenMilliseconds, minIncrease: minTokenIncrease},
	{getLatencies: (*controlv1.SampleTable).GetPromptTokenMicroseconds},
}

// ListReportedSamples returns the samples that the leader needs in desired's state. Those are all of them during a bake. During
// any other rollout it needs them only from a router on which a version hangs or is slow, so others leave the links to the transfer.
func (r *Recorder) ListReportedSamples(desired *controlv1.DesiredState) []*controlv1.EpochSamples {
	isRollingOut := desired.GetTarget() != nil || controlapi.IsCutoverPending(desired)
	if desired.GetBaking() || isRollingOut && r.hasAbnormalVersion() {
		return r.ListSamples()
	}
	return nil
}

// hasAbnormalVersion compares the retained epochs with each other, at most once in a sweepInterval.
func (r *Recorder) hasAbnormalVersion() bool {
	r.assessment.mutex.Lock()
	defer r.assessment.mutex.Unlock()
	if now := r.readClock(); now >= r.assessment.expiresAt {
		samples := r.ListSamples()
		r.assessment.expiresAt, r.assessment.isAbnormal = now.Add(sweepInterval), false
		for index, sampled := range samples {
			condition := AssessCondition([]RouterSamples{{Epochs: samples}}, core.Epoch(sampled.GetEpoch()), core.Epoch(getCell(samples, 1-index).GetEpoch()))
			r.assessment.isAbnormal = r.assessment.isAbnormal || condition != Condition{}
		}
	}
	return r.assessment.isAbnormal
}

// isHung requires a majority both with and without client IDs, because either group may be a few clients. A request
// that its client cancels counts only after a long wait, because a client's short timeout is no fault of the version.
func isHung(evidence *controlv1.BakeEvidence, routers []RouterSamples, epoch core.Epoch) (isSignificant bool) {
	for _, isAnonymous := range []bool{false, true} {
		sampled := selectGroup(routers, epoch, isAnonymous)
		waits := slices.Concat(sampled.listLatencies((*controlv1.SampleTable).GetFirstTokenMilliseconds), sampled.listLatencies((*controlv1.SampleTable).GetResponseMilliseconds))
		slices.Sort(waits)
		hasMajority := false
		for _, comparison := range evidence.GetComparisons() {
			isHang := comparison.GetSignal() == controlv1.BakeSignal_BAKE_SIGNAL_HANGS ||
				comparison.GetSignal() == controlv1.BakeSignal_BAKE_SIGNAL_UNANSWERED && waits.getPercentile(50) >= minWaitLimitMilliseconds
			if isHang && comparison.GetAnonymous() == isAnonymous && comparison.GetShare() > 0.5 {
				hasMajority, isSignificant = true, isSignificant || comparison.GetRegression()
			}
		}
		if len(sampled.tables) > 0 && !hasMajority {
			return false
		}
	}
	return isSignificant
}

// AssessCondition takes the parameters of Compare.
func AssessCondition(routers []RouterSamples, epoch, previousEpoch core.Epoch) Condition {
	evidence, isAnyKindFast := Compare(routers, epoch, previousEpoch), false
	condition := Condition{IsHung: isHung(evidence, routers, epoch), LacksAnswers: evidence.GetAnsweredCount() < evidence.GetPendingCount()}
	for _, comparison := range evidence.GetComparisons() {
		switch comparison.GetSignal() {
		case controlv1.BakeSignal_BAKE_SIGNAL_TOKEN_INTERVAL, controlv1.BakeSignal_BAKE_SIGNAL_RESPONSE_TIME:
			if !comparison.GetRegression() {
				isAnyKindFast = isAnyKindFast || comparison.GetShare() <= 0.5 && comparison.GetSampleCount() >= minAnsweredCount
				continue
			}
			condition.limitSlowdown(comparison)
			if comparison.GetSignal() == controlv1.BakeSignal_BAKE_SIGNAL_TOKEN_INTERVAL {
				condition.HasSlowTokens = true
			} else {
				isAnonymous := comparison.GetAnonymous()
				condition.assessResponseTokens(selectGroup(routers, epoch, isAnonymous), selectGroup(routers, findBaselineEpoch(routers, previousEpoch), isAnonymous))
			}
		case controlv1.BakeSignal_BAKE_SIGNAL_FIRST_TOKEN:
			condition.FirstTokenDuration = max(condition.FirstTokenDuration, time.Duration(comparison.GetMedianMilliseconds())*time.Millisecond)
		default:
		}
	}
	if isAnyKindFast || condition.Slowdown == 0 {
		condition.Slowdown, condition.HasSlowTokens, condition.FirstTokenDuration = 0, false, 0
	}
	return condition
}

func (c *Condition) assessResponseTokens(sampled, baseline group) {
	slow := *c
	for _, tested := range responseTokenSignals {
		comparison := tested.compareGroups(sampled, baseline)
		if !comparison.GetRegression() {
			return
		}
		slow.limitSlowdown(comparison)
	}
	c.Slowdown, c.HasSlowTokens = slow.Slowdown, true
}

func (c *Condition) limitSlowdown(regression *controlv1.SignalComparison) {
	ratio := float64(regression.GetMedianMilliseconds()) / float64(regression.GetBaselineMedianMilliseconds())
	c.Slowdown = min(cmp.Or(c.Slowdown, ratio), ratio)
}
