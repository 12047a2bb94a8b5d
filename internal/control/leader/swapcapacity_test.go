package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSwapChecksCountNoSlotsBehindDrainedRouters(t *testing.T) {
	t.Parallel()
	f := newFleetWithLayout(t, false, []int{1, 1}, []int{16, 16})
	require.Equal(t, []float64{16, 16}, f.ListSwapCheckSlots())
	f.execute(`drain_node {name: "s1-router" drained: true}`)
	f.runFor(5 * time.Second)
	require.Equal(t, []float64{16, 0}, f.ListSwapCheckSlots())
}
