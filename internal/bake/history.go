package bake

import (
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// historyLength is about how many of a bucket's requests its shares cover. The latest
	// one alone is not typical: a client often stops, or changes its request, after a failure.
	historyLength = 16
	outcomeCount  = int(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNANSWERED) + 1
)

// outcomeHistory is the mean of a bucket's first historyLength outcomes, and then an exponential moving average.
type outcomeHistory struct {
	shares      [outcomeCount]float32
	sampleCount uint8
}

func (h *outcomeHistory) addOutcome(outcome controlv1.AttemptOutcome) {
	h.sampleCount = min(h.sampleCount+1, historyLength)
	weight := 1 / float32(h.sampleCount)
	for index := range h.shares {
		h.shares[index] *= 1 - weight
	}
	h.shares[outcome] += weight
}

// encodeShares returns the value of SampleTable.OutcomeShares.
func encodeShares(histories []outcomeHistory) []*controlv1.OutcomeShares {
	columns := []*controlv1.OutcomeShares{{Outcome: controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED}}
	for outcome := controlv1.AttemptOutcome_ATTEMPT_OUTCOME_REJECTED; int(outcome) < outcomeCount; outcome++ {
		shares := make([]byte, len(histories))
		for index := range histories {
			shares[index] = byte(math.Round(float64(histories[index].shares[outcome]) * math.MaxUint8))
		}
		if slices.Max(shares) > 0 {
			columns = append(columns, &controlv1.OutcomeShares{Outcome: outcome, Shares: shares})
		}
	}
	return columns
}

// getOutcomeShare returns the share of outcome among the recent requests of the bucket with index.
func getOutcomeShare(table *controlv1.SampleTable, index int, outcome controlv1.AttemptOutcome) float64 {
	for _, column := range table.GetOutcomeShares() {
		if column.GetOutcome() == outcome {
			return float64(getCell(column.GetShares(), index)) / math.MaxUint8
		}
	}
	return toObservation(len(table.GetOutcomeShares()) == 0 && table.GetOutcomes()[index] == outcome)
}
