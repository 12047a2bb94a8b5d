package bake

import (
	"iter"
	"math"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// minWaitLimitMilliseconds is above an engine's queueing just after a cutover.
const minWaitLimitMilliseconds = 10_000

// observeBuckets has an observation for every bucket that has had a request.
func observeBuckets(isPositive func(table *controlv1.SampleTable, index int) bool) observer {
	return func(table *controlv1.SampleTable) iter.Seq2[int, bool] {
		return func(yield func(int, bool) bool) {
			for index, outcome := range table.GetOutcomes() {
				if outcome != controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED && !yield(index, isPositive(table, index)) {
					return
				}
			}
		}
	}
}

func observeOutcome(outcome controlv1.AttemptOutcome) observer {
	return observeBuckets(func(table *controlv1.SampleTable, index int) bool { return table.GetOutcomes()[index] == outcome })
}

// observeUnanswered is also positive for an open request that has waited far longer than any of baseline's.
func observeUnanswered(baseline group) observer {
	computeLimit := func(getColumn latencyColumn) uint32 {
		if tail := baseline.listLatencies(getColumn).getPercentile(99); tail > 0 {
			return max(uint32(latencyLimitRatio*float64(tail)), minWaitLimitMilliseconds)
		}
		return math.MaxUint32
	}
	streamLimit, responseLimit := computeLimit((*controlv1.SampleTable).GetFirstTokenMilliseconds), computeLimit((*controlv1.SampleTable).GetResponseMilliseconds)
	return observeBuckets(func(table *controlv1.SampleTable, index int) bool {
		return table.GetOutcomes()[index] == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNANSWERED ||
			getCell(table.GetStreamWaitMilliseconds(), index) > streamLimit || getCell(table.GetResponseWaitMilliseconds(), index) > responseLimit
	})
}

func observeLatency(getColumn latencyColumn, limitMilliseconds uint32) observer {
	return func(table *controlv1.SampleTable) iter.Seq2[int, bool] {
		return func(yield func(int, bool) bool) {
			for index, latency := range getColumn(table) {
				if latency != 0 && !yield(index, latency > limitMilliseconds) {
					return
				}
			}
		}
	}
}

// observeAnswers is positive for a bucket with a completed answer, and negative for one with neither that nor a failure.
func observeAnswers(table *controlv1.SampleTable) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		for index, isAnswered := range table.GetAnswered() {
			isObserved := isAnswered || getCell(table.GetOutcomes(), index) == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED
			if isObserved && !yield(index, isAnswered) {
				return
			}
		}
	}
}
