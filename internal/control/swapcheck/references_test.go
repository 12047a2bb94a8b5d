package swapcheck_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
)

func TestBusyRegionSparesNoReferenceAndGetsItsOwnBack(t *testing.T) {
	s := newSimulation(t, 20, nil)
	s.streamCount, s.regionalStreamCounts = 800, map[core.RegionName]float64{"site1": 325}
	s.settle()
	require.Equal(t, []string{"worker14", "worker19"}, s.listReferences())

	s.regionalStreamCounts["site2"] = 325
	s.settle()
	require.NotContains(t, s.listReferences(), "worker14")
	require.Contains(t, s.listReferences(), "worker19")
}

func TestLargeFleetKeepsItsReferencesUnderAHighLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	for workerCount, expectedCount := range map[int]int{100: 0, 220: 2} {
		s := newSettledSimulation(t, workerCount, nil)
		require.Len(t, s.listReferences(), 2)
		// The queue of a cutover at 85% counts as load, and lasts for a minute.
		s.streamCount, s.hasCutoverQueue = 1.05*float64(workerCount*workerSlots), true
		s.runFor(2 * time.Minute)
		require.Len(t, s.listReferences(), expectedCount, "of %d workers", workerCount)
	}
}
