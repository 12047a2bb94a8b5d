package swapcheck_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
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
