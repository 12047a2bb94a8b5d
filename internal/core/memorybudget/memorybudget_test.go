package memorybudget_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/core/units"
)

func TestEachKeyLeavesRoomForOtherKeysAndForItsSmallRequests(t *testing.T) {
	budget := memorybudget.New(900 * units.MiB)
	var held []memorybudget.Reservation
	fillShare := func(keyHash uint64, priority core.Priority, size units.Bytes) (count int) {
		for next := budget.NewReservation(keyHash, priority); next.TryResize(size); next = budget.NewReservation(keyHash, priority) {
			held, count = append(held, next), count+1
		}
		return count
	}
	require.Equal(t, 60, fillShare(1, core.PriorityNormal, 10*units.MiB))
	require.Equal(t, 15, fillShare(2, core.PriorityLow, 10*units.MiB))
	require.Equal(t, 12, fillShare(3, core.PriorityHigh, 10*units.MiB))
	require.Positive(t, fillShare(4, core.PriorityNormal, 10*units.MiB))
	require.Less(t, budget.GetUsedSize(), 900*units.MiB)
	for index := range held {
		held[index].Release()
	}
	require.Zero(t, budget.GetUsedSize())

	fillShare(1, core.PriorityNormal, 10*units.MiB)
	require.Equal(t, 400, fillShare(1, core.PriorityNormal, units.MiB/2))
}

func TestOnlyReservationMayUseTheWholeLimit(t *testing.T) {
	only := memorybudget.New(units.MiB).NewReservation(1, core.PriorityLow)
	require.True(t, only.TryResize(units.MiB))
	require.False(t, only.TryResize(units.MiB+1))
}

func TestMemoryBeyondAKeysShareRefusesOnlyThatKey(t *testing.T) {
	for _, size := range []units.Bytes{99 * units.MiB, 300 * units.MiB} {
		budget := memorybudget.New(100 * units.MiB)
		forced, sameKey, otherKey := budget.NewReservation(1, core.PriorityNormal), budget.NewReservation(1, core.PriorityNormal), budget.NewReservation(2, core.PriorityLow)
		require.False(t, forced.Resize(size))
		require.True(t, budget.IsOvercommitted())
		require.True(t, otherKey.TryResize(50*units.MiB))
		require.False(t, sameKey.TryResize(units.MiB))
		forced.Release()
		require.False(t, budget.IsOvercommitted())
		require.Equal(t, 50*units.MiB, budget.GetUsedSize())
		require.True(t, sameKey.TryResize(33*units.MiB))
		require.False(t, sameKey.TryResize(34*units.MiB))
	}
}
