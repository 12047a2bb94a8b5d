package router

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentAddsHeadroomOnlyToASmallHeap(t *testing.T) {
	for liveByteCount, expected := range map[uint64]int{0: 500, 4 << 20: 500, 40 << 20: 200, 80 << 20: 100, 2 << 30: 100} {
		require.Equal(t, expected, computeGCPercent(liveByteCount), "%d live bytes", liveByteCount)
	}
}
