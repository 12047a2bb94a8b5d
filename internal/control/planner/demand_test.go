package planner

import (
	"testing"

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
