package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnmovableStreamsStayOnFewWorkersAndTheLoadStaysEven(t *testing.T) {
	type stream struct {
		workerIndex int
		isUnmovable bool
	}
	for share, maxWorkerCount := range map[float64]float64{0.02: 1.5, 0.3: 4.2, 0.5: 6.2} {
		workers, random := newWorkers(slices.Repeat([]int{32}, 10)...), rand.New(rand.NewPCG(1, 2))
		pools := SplitPools(len(workers), share)
		var open []stream
		var workerCountSum, highestLoad int
		const stepCount = 20_000
		for range stepCount {
			if len(open) == 208 {
				index := random.IntN(len(open))
				workers[open[index].workerIndex].Load--
				open = slices.Delete(open, index, index+1)
			}
			promptHash, isUnmovable := random.Uint64(), random.Float64() < share
			index, ok := pools.ChooseWorker(workers, Request{PromptHash: promptHash, IsUnmovable: isUnmovable})
			require.True(t, ok)
			workers[index].Load++
			open, highestLoad = append(open, stream{index, isUnmovable}), max(highestLoad, workers[index].Load)
			pinned := map[int]bool{}
			for _, listed := range open {
				if listed.isUnmovable {
					pinned[listed.workerIndex] = true
				}
			}
			workerCountSum += len(pinned)
		}
		require.Less(t, float64(workerCountSum)/stepCount, maxWorkerCount, "share %v", share)
		require.LessOrEqual(t, highestLoad, 30, "share %v", share)
	}
}

func TestPoolsNeverCauseARefusal(t *testing.T) {
	for freeIndex := range 4 {
		for _, isUnmovable := range []bool{false, true} {
			workers := newWorkers(0, 0, 0, 0)
			workers[freeIndex].SlotCount, workers[freeIndex].Backlog = 1, time.Minute
			index, ok := SplitPools(4, 0.5).ChooseWorker(workers, Request{IsUnmovable: isUnmovable})
			require.True(t, ok)
			require.Equal(t, freeIndex, index)
		}
	}
}

func TestRequestLeavesItsPoolOnlyForALongCachedPrefix(t *testing.T) {
	for cachedSize, expectedIndex := range map[int]int{2 << 10: 0, 100 << 10: 3} {
		workers := newWorkers(8, 8, 8, 8)
		workers[3].CachedSize = cachedSize
		index, _ := SplitPools(4, 0.25).ChooseWorker(workers, Request{IsUnmovable: true})
		require.Equal(t, expectedIndex, index)
	}
}

func TestPackingSkipsAWorkerWithoutKVMemory(t *testing.T) {
	workers := newWorkers(8, 8)
	workers[0].KVExcess = 1
	index, _ := SplitPools(2, 0).ChooseForPacking(workers, time.Second, 0)
	require.Equal(t, 1, index)
}

func TestPackingFillsTheFirstWorkersAsFastAsTheirPrefillAllows(t *testing.T) {
	for prefillDuration, expected := range map[time.Duration][]int{0: {1, 1, 1, 2, 2, 2, 0, 0, 0}, time.Second: {1, 2, 0, 1, 2, 0}} {
		workers, pools := newWorkers(3, 3, 3), SplitPools(3, 0.34)
		var actual []int
		for index, ok := pools.ChooseForPacking(workers, time.Second, 0); ok; index, ok = pools.ChooseForPacking(workers, time.Second, 0) {
			actual = append(actual, index)
			workers[index].Load++
			workers[index].Backlog += prefillDuration
		}
		require.Equal(t, expected, actual)
	}
}

func TestPackingSpreadsSimultaneousPromptsOverTheFirstHalfOfTheWorkers(t *testing.T) {
	var actual []int
	for promptHash := range uint64(6) {
		index, _ := SplitPools(6, 0).ChooseForPacking(newWorkers(8, 8, 8, 8, 8, 8), time.Second, promptHash)
		actual = append(actual, index)
	}
	require.Equal(t, []int{0, 1, 2, 0, 1, 2}, actual)
}
