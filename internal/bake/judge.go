package bake

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// A regression must hold for a confirmation time before it fails a bake. That
	// of a latency or an unanswered request also outlasts an engine's warm-up.
	outcomeConfirmationTime = 2 * time.Second
	latencyConfirmationTime = 10 * time.Second
	// minReviewTime lets every router report to a new leader before a bake passes.
	minReviewTime = 3 * time.Second
	// Three failing clients are significant, and the omitted site may have two more.
	minAnsweredCount = 5
)

// Judge turns successive evidence of one epoch into a verdict.
type Judge struct {
	startedAt clock.Instant
	// regressedSince has the tests that showed a regression in the latest evidence.
	regressedSince map[testKey]clock.Instant
}

type testKey struct {
	signal      controlv1.BakeSignal
	isAnonymous bool
}

// Verdict is undecided if it has no field set.
type Verdict struct {
	// Regression is a confirmed regression, or nil.
	Regression *controlv1.SignalComparison
	// MayPass means that the bake passes if its time is over.
	MayPass bool
	// LacksEvidence means that more samples are needed, whatever the time. BakeEvidence.Deficiency says why.
	LacksEvidence bool
}

// NewJudge returns a Judge that has seen no evidence.
func NewJudge(now clock.Instant) *Judge { return &Judge{startedAt: now} }

// ReviewEvidence takes the latest result of Compare.
func (j *Judge) ReviewEvidence(evidence *controlv1.BakeEvidence, now clock.Instant) (verdict Verdict) {
	previous := j.regressedSince
	j.regressedSince = map[testKey]clock.Instant{}
	for _, comparison := range evidence.GetComparisons() {
		if !comparison.GetRegression() {
			continue
		}
		key := testKey{comparison.GetSignal(), comparison.GetAnonymous()}
		since, hadRegressed := previous[key]
		if !hadRegressed {
			since = now
		}
		j.regressedSince[key] = since
		confirmationTime := outcomeConfirmationTime
		if comparison.GetLimitMilliseconds() > 0 || comparison.GetSignal() == controlv1.BakeSignal_BAKE_SIGNAL_UNANSWERED {
			confirmationTime = latencyConfirmationTime
		}
		if now.Sub(since) >= confirmationTime {
			verdict.Regression = cmp.Or(verdict.Regression, comparison)
		}
	}
	if len(j.regressedSince) == 0 && now.Sub(j.startedAt) >= minReviewTime {
		verdict.LacksEvidence = evidence.GetDeficiency() != ""
		verdict.MayPass = !verdict.LacksEvidence
	}
	return verdict
}

// describeDeficiency returns "" only if evidence shows that the version answers, and no test casts doubt on it.
func describeDeficiency(evidence *controlv1.BakeEvidence) string {
	for _, comparison := range evidence.GetComparisons() {
		if comparison.GetRegression() || comparison.GetSuspected() {
			return "a regression is suspected: " + DescribeComparison(comparison)
		}
	}
	switch answeredCount, pendingCount := evidence.GetAnsweredCount(), evidence.GetPendingCount(); {
	case answeredCount < minAnsweredCount:
		return fmt.Sprintf("only %d of the required %d sampled clients have had a complete answer", answeredCount, minAnsweredCount)
	case answeredCount < pendingCount:
		return fmt.Sprintf("only %d of %d sampled clients have had a complete answer, and half must", answeredCount, answeredCount+pendingCount)
	default:
		return ""
	}
}

var signalDescriptions = map[controlv1.BakeSignal]string{
	controlv1.BakeSignal_BAKE_SIGNAL_REJECTIONS:     "engine rejections (4xx)",
	controlv1.BakeSignal_BAKE_SIGNAL_ERRORS:         "engine errors (5xx)",
	controlv1.BakeSignal_BAKE_SIGNAL_CRASHES:        "engine crashes",
	controlv1.BakeSignal_BAKE_SIGNAL_HANGS:          "hung streams",
	controlv1.BakeSignal_BAKE_SIGNAL_UNANSWERED:     "requests that waited too long for output",
	controlv1.BakeSignal_BAKE_SIGNAL_RESPONSE_TIME:  "unstreamed responses",
	controlv1.BakeSignal_BAKE_SIGNAL_FIRST_TOKEN:    "waits for the first token",
	controlv1.BakeSignal_BAKE_SIGNAL_TOKEN_INTERVAL: "token intervals",
}

// DescribeComparison returns one line for an operator.
func DescribeComparison(comparison *controlv1.SignalComparison) string {
	subject, unit := cmp.Or(signalDescriptions[comparison.GetSignal()], comparison.GetSignal().String()), "clients"
	if comparison.GetAnonymous() {
		unit = "requests without a client ID"
	}
	var medians string
	if limit := comparison.GetLimitMilliseconds(); limit > 0 {
		subject += fmt.Sprintf(" over %d ms", limit)
		medians = fmt.Sprintf("; median %d ms, against %d ms", comparison.GetMedianMilliseconds(), comparison.GetBaselineMedianMilliseconds())
	}
	return fmt.Sprintf("%s for %.1f%% of %d sampled %s, against %.1f%% of %d at the previous version%s",
		subject, 100*comparison.GetShare(), comparison.GetSampleCount(), unit, 100*comparison.GetBaselineShare(), comparison.GetBaselineSampleCount(), medians)
}
