package bake

import "github.com/gulmora/gulmora/internal/gen/controlv1"

// InferAnswers fills SampleTable.Answered in the samples of one router of cluster version 3, which lack it.
// Such a router also reports a request that its client canceled as served. So an answer must have
// had several tokens, or have ended no later than some request at a lower epoch had its first.
func InferAnswers(epochs []*controlv1.EpochSamples) {
	for _, samples := range epochs {
		limitMilliseconds := findSlowestFirstToken(epochs, samples.GetEpoch())
		for _, table := range []*controlv1.SampleTable{samples.GetIdentified(), samples.GetAnonymous()} {
			if table == nil {
				continue
			}
			table.Answered = make([]bool, len(table.GetOutcomes()))
			for index, outcome := range table.GetOutcomes() {
				latency := getCell(table.GetFirstTokenMilliseconds(), index)
				hasOutput := getCell(table.GetTokenIntervalMilliseconds(), index) > 0 || latency > 0 && latency <= limitMilliseconds
				table.Answered[index] = outcome == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED && hasOutput
			}
		}
	}
}

func findSlowestFirstToken(epochs []*controlv1.EpochSamples, belowEpoch uint64) (milliseconds uint32) {
	for _, samples := range epochs {
		for _, table := range []*controlv1.SampleTable{samples.GetIdentified(), samples.GetAnonymous()} {
			for _, latency := range table.GetFirstTokenMilliseconds() {
				if samples.GetEpoch() < belowEpoch {
					milliseconds = max(milliseconds, latency)
				}
			}
		}
	}
	return milliseconds
}
