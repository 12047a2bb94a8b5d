package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainTimeIsNotRoundedUpToAnAgeLimit(t *testing.T) {
	// The ages are uniform up to 100 s, so one stream has ended with probability 0.5 after 50 s.
	load := Load{openCount: 100}
	for index, limit := range ageLimits {
		load.youngerCounts[index] = min(limit, 100)
	}
	require.InDelta(t, 50, load.getDrainTime(1), 1e-6)
}

func TestQueueOfOneVersionDoesNotLowerTheDemandOfTheOther(t *testing.T) {
	// Cohort 1 has 100 streams and no queue. Cohort 2 has 900, and 800 requests that wait.
	sample := &LoadSample{QueuedCount: 800}
	sample.CohortCounts[1], sample.CohortCounts[2], sample.WaitingCounts[2] = 100, 1700, 800
	var load Load
	load.AddSample(sample, time.Hour)
	require.InDeltaSlice(t, []float64{100, 900}, []float64{load.Demands[1].Current, load.Demands[2].Current}, 1e-6)
}
