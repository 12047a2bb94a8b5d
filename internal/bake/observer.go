package bake

import (
	"iter"
	"math"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// minWaitLimitMilliseconds is above an engine's queueing just after a cutover.
const minWaitLimitMilliseconds = 10_000

// observeBuckets has an observation for every bucket that has had a request.
func observeBuckets(observe func(table *controlv1.SampleTable, index int) float64) observer {
	return func(table *controlv1.SampleTable) iter.Seq2[int, float64] {
		return func(yield func(int, float64) bool) {
			for index, outcome := range table.GetOutcomes() {
				if outcome != controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED && !yield(index, observe(table, index)) {
					return
				}
			}
		}
	}
}

func observeOutcome(outcome controlv1.AttemptOutcome) observer {
	return observeBuckets(func(table *controlv1.SampleTable, index int) float64 { return getOutcomeShare(table, index, outcome) })
}

// observeFailures is the share of a bucket's requests that the engine has refused or failed.
var observeFailures = observeBuckets(func(table *controlv1.SampleTable, index int) float64 {
	return getOutcomeShare(table, index, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_REJECTED) +
		getOutcomeShare(table, index, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_FAILED) + getOutcomeShare(table, index, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_CRASHED)
})

func toObservation(isPositive bool) float64 {
	if isPositive {
		return 1
	}
	return 0
}

// observeUnanswered is also positive for an open request that has waited far longer than any of baseline's.
func observeUnanswered(baseline group) observer {
	computeLimit := func(getColumn latencyColumn) uint32 {
		if tail := baseline.listBaselineLatencies(getColumn).getPercentile(99); tail > 0 {
			return max(uint32(latencyLimitRatio*float64(tail)), minWaitLimitMilliseconds)
		}
		return math.MaxUint32
	}
	streamLimit, responseLimit := computeLimit((*controlv1.SampleTable).GetFirstTokenMilliseconds), computeLimit((*controlv1.SampleTable).GetResponseMilliseconds)
	return observeBuckets(func(table *controlv1.SampleTable, index int) float64 {
		isOverdue := getCell(table.GetStreamWaitMilliseconds(), index) > streamLimit || getCell(table.GetResponseWaitMilliseconds(), index) > responseLimit
		return max(getOutcomeShare(table, index, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNANSWERED), toObservation(isOverdue))
	})
}

func observeLatency(getColumn latencyColumn, limitMilliseconds uint32) observer {
	return func(table *controlv1.SampleTable) iter.Seq2[int, float64] {
		return func(yield func(int, float64) bool) {
			for index, latency := range getColumn(table) {
				if latency != 0 && !yield(index, toObservation(latency > limitMilliseconds)) {
					return
				}
			}
		}
	}
}

// observeAnswers is positive for a bucket with a completed answer, and negative for one with neither that nor a failure.
func observeAnswers(table *controlv1.SampleTable) iter.Seq2[int, float64] {
	return func(yield func(int, float64) bool) {
		for index, isAnswered := range table.GetAnswered() {
			isObserved := isAnswered || getCell(table.GetOutcomes(), index) == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED
			if isObserved && !yield(index, toObservation(isAnswered)) {
				return
			}
		}
	}
}
