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
func addStream(workers []Worker, promptHash uint64) bool {
	index, ok := ChooseByCost(workers, Request{PromptHash: promptHash})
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

func TestBusyPrefixCannotOverloadItsWorker(t *testing.T) {
	const prefixSize = 4 << 10
	workers := newWorkers(1000, 1000, 1000, 1000)
	for range 2000 {
		index, ok := ChooseByCost(workers, Request{PromptHash: 42})
		require.True(t, ok)
		workers[index].Load++
		workers[index].CachedSize = prefixSize
	}
	for _, worker := range workers {
		require.LessOrEqual(t, worker.Load, 630, "1.25 times the mean of 500")
	}
}

func TestRoutersWithTheSameReportsSpreadRequestsAndKeepCopiesTogether(t *testing.T) {
	workers := newWorkers(256, 256, 256, 256, 256)
	for index := range workers {
		workers[index].Load = 100 + index
	}
	requestCounts := make([]int, len(workers))
	for promptHash := range uint64(10_000) {
		index, _ := ChooseByCost(workers, Request{PromptHash: promptHash})
		requestCounts[index]++
		if withoutLast, _ := ChooseByCost(workers[:4], Request{PromptHash: promptHash}); index != 4 {
			require.Equal(t, index, withoutLast)
		}
	}
	require.InDeltaSlice(t, []int{2000, 2000, 2000, 2000, 2000}, requestCounts, 200)
}

func TestCachedPrefixIsWorthABoundedLoad(t *testing.T) {
	for name, example := range map[string]struct {
		cached    Worker
		isCheaper bool
	}{
		"one block":             {Worker{CachedSize: 1 << 10, Load: 8}, true},
		"short backlog":         {Worker{CachedSize: 100_000, BacklogSize: 300_000}, true},
		"long backlog":          {Worker{CachedSize: 100_000, BacklogSize: 500_000}, false},
		"long contexts":         {Worker{CachedSize: 10_000, ContextSize: 2_000_000}, false},
		"slight lack of memory": {Worker{CachedSize: 100_000, KVExcess: 50_000}, true},
		"lack of memory":        {Worker{CachedSize: 100_000, KVExcess: 150_000}, false},
	} {
		workers := newWorkers(256, 256, 256)
		example.cached.SlotCount, example.cached.Weight = 256, 1
		workers[1] = example.cached
		for promptHash := range uint64(20) {
			index, _ := ChooseByCost(workers, Request{PromptHash: promptHash})
			require.Equal(t, example.isCheaper, index == 1, name)
		}
	}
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

func TestShortBacklogMattersOnASlowEngine(t *testing.T) {
	workers := newWorkers(4, 4)
	workers[0].BacklogSize, workers[1].Load = 1000, 2
	for promptHash := range uint64(20) {
		index, _ := ChooseByCost(workers, Request{PromptHash: promptHash, ReferenceDelay: time.Minute})
		require.Equal(t, 1, index)
	}
}
