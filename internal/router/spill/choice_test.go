package spill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpillIsSpreadBySpareSlotsAndRoundTrip(t *testing.T) {
	const near, far = 100 * time.Millisecond, 200 * time.Millisecond
	peers := []Peer{{0, near}, {-5, near}, {100, near}, {100, far}, {300, far}}
	counts := make([]int, len(peers))
	for range 80_000 {
		index, _ := ChoosePeer(peers)
		counts[index]++
	}
	require.Equal(t, []int{0, 0}, counts[:2])
	require.InDeltaSlice(t, []int{40_000, 10_000, 30_000}, counts[2:], 1500)
	_, ok := ChoosePeer(peers[:2])
	require.False(t, ok)
}
