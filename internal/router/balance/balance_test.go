package balance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newWorkers(slotCounts ...int) []Worker {
	workers := make([]Worker, len(slotCounts))
	for index, slotCount := range slotCounts {
		workers[index] = Worker{NameHash: mixBits(uint64(index + 1)), SlotCount: slotCount, Weight: 1}
	}
	return workers
}

// addStream chooses as a router does, and reports whether a slot was free.
func addStream(workers []Worker, affinityKey uint64) bool {
	index, ok := ChooseByAffinity(workers, affinityKey, 1.25)
	if !ok {
		index, ok = ChooseByLoad(workers)
	}
	if ok {
		workers[index].Load++
	}
	return ok
}

func TestEverySlotIsUsedAndNoneTwice(t *testing.T) {
	workers := newWorkers(1, 7, 64, 0, 256)
	for addStream(workers, rand.Uint64()) {
		continue
	}
	for _, worker := range workers {
		require.Equal(t, worker.SlotCount, worker.Load)
	}
	require.False(t, addStream(nil, 1))
}

func TestBusyConversationCannotOverloadItsWorker(t *testing.T) {
	workers := newWorkers(1000, 1000, 1000, 1000)
	for range 2000 {
		require.True(t, addStream(workers, 42))
	}
	for _, worker := range workers {
		require.LessOrEqual(t, worker.Load, 630, "1.25 times the mean of 500")
	}
}

func TestLosingWorkerMovesOnlyItsConversations(t *testing.T) {
	workers := newWorkers(256, 256, 256, 256, 256)
	keyCounts := make([]int, len(workers))
	for key := range uint64(10_000) {
		before, _ := ChooseByAffinity(workers, key, 1.25)
		keyCounts[before]++
		if after, _ := ChooseByAffinity(workers[:4], key, 1.25); before != 4 {
			require.Equal(t, before, after)
		}
	}
	require.InDeltaSlice(t, []int{2000, 2000, 2000, 2000, 2000}, keyCounts, 200)
}

func TestAffinityKeepsNoIndex(t *testing.T) {
	workers := newWorkers(256, 256)
	// The mean of several runs omits the runtime's own allocations. An index would grow in each.
	require.Zero(t, testing.AllocsPerRun(20, func() {
		for range 100_000 {
			ChooseByAffinity(workers, rand.Uint64(), 1.25)
		}
	}))
}

func TestRestartedWorkerIsNotFlooded(t *testing.T) {
	now := time.Now()
	health := NewHealth(now)
	workers := newWorkers(256, 256, 256, 256, 256)
	for index := range workers[1:] {
		workers[index+1].Load = 128
	}
	workers[0].Weight = health.GetWeight(now)
	for range 200 {
		addStream(workers, rand.Uint64())
	}
	require.Positive(t, workers[0].Load)
	require.LessOrEqual(t, workers[0].Load, 26)
	require.InDelta(t, 0.5, health.GetWeight(now.Add(RampDuration/2)), 0.001)
	require.InDelta(t, 1, health.GetWeight(now.Add(time.Hour)), 0.001)
}
