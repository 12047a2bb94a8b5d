package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/traffic"
)

func TestStatusAttributesOnlyTheQueueOfTheReloadsToACutover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newLoadedFleet(t, newSmallSwapOptions(0.8))
	require.False(t, f.getStatus().GetHasCutoverQueue())
	f.runRollout(startV2)
	for f.runFor(5 * time.Second); f.countQueuedStreams(0)+f.countQueuedStreams(1)+f.countQueuedStreams(2) > 0; f.runFor(time.Second) {
		require.True(t, f.getStatus().GetHasCutoverQueue())
	}
	f.runFor(traffic.Window / 2)
	require.True(t, f.getStatus().GetHasCutoverQueue(), "the routers' figures still include the queue")

	f.utilization = 1.1
	f.runFor(3 * time.Minute)
	require.NotZero(t, f.countQueuedStreams(0))
	require.False(t, f.getStatus().GetHasCutoverQueue())
}

func TestPlanCountsOnlyTheSlotsThatTheKVMemoryCanFill(t *testing.T) {
	t.Parallel()
	countPreloaded := func(slotsPerStream int64) int {
		f := newLoadedFleet(t, newSmallSwapOptions(0.35))
		f.beforeStep = func() {
			f.advanceModel()
			for _, report := range f.reports {
				report.KvSlots = slotsPerStream * report.GetActiveStreams()
			}
		}
		f.runFor(time.Minute)
		f.execute(startV2)
		f.runFor(2 * time.Second)
		return f.countWorkers("v2")
	}
	require.Equal(t, 15, countPreloaded(1))
	require.InDelta(t, 7, countPreloaded(2), 2, "the streams fill 70% of the KV memory")
}
