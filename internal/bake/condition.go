package bake

import (
	"cmp"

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
}

// AssessCondition takes a result of Compare.
func AssessCondition(evidence *controlv1.BakeEvidence) Condition {
	condition, isAnyKindFast := Condition{LacksAnswers: evidence.GetAnsweredCount() < evidence.GetPendingCount()}, false
	for _, comparison := range evidence.GetComparisons() {
		switch comparison.GetSignal() {
		case controlv1.BakeSignal_BAKE_SIGNAL_HANGS, controlv1.BakeSignal_BAKE_SIGNAL_UNANSWERED:
			condition.IsHung = condition.IsHung || comparison.GetRegression() && comparison.GetShare() > 0.5
		case controlv1.BakeSignal_BAKE_SIGNAL_TOKEN_INTERVAL, controlv1.BakeSignal_BAKE_SIGNAL_RESPONSE_TIME:
			if ratio := float64(comparison.GetMedianMilliseconds()) / float64(comparison.GetBaselineMedianMilliseconds()); comparison.GetRegression() {
				condition.Slowdown = min(cmp.Or(condition.Slowdown, ratio), ratio)
			} else {
				isAnyKindFast = isAnyKindFast || comparison.GetShare() <= 0.5 && comparison.GetSampleCount() >= minAnsweredCount
			}
		default:
		}
	}
	if isAnyKindFast {
		condition.Slowdown = 0
	}
	return condition
}
