package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
)

// The fleet, the times and the limit are those of the largest-site cases of scenarios/cutover/faults.yaml.
func TestQueueEndsAfterTheLossOfTheLargestSiteInACutover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var finalDelay time.Duration
	for seed := range uint64(6) {
		options := newSwapOptions(0.6)
		options.workerCounts, options.slotCount, options.seed = []int{6, 3, 4, 3, 4}, 24, seed
		f := newLoadedFleet(t, options)
		f.execute(startV2)
		f.runFor(time.Second)
		cutoverFaults["largest site"](f)
		f.runFor(65 * time.Second)
		f.longestDelay = 0
		f.runFor(10 * time.Second)
		require.Zero(t, f.refusalCount, "seed %d", seed)
		finalDelay = max(finalDelay, f.longestDelay)
	}
	expectedfailure.Run(t, "B250", func(t require.TestingT) { require.Less(t, finalDelay, 5*time.Second) })
}
