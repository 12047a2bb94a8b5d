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
		policy := Policy{AffinityLoadFactor: 1.25, Pools: SplitPools(len(workers), share)}
		var open []stream
		var workerCountSum, highestLoad int
		const stepCount = 20_000
		for range stepCount {
			if len(open) == 208 {
				index := random.IntN(len(open))
				workers[open[index].workerIndex].Load--
				open = slices.Delete(open, index, index+1)
			}
			request := Request{AffinityKey: random.Uint64(), IsUnmovable: random.Float64() < share}
			choice, ok := policy.ChooseWorker(workers, request)
			require.True(t, ok)
			workers[choice.Index].Load++
			open, highestLoad = append(open, stream{choice.Index, request.IsUnmovable}), max(highestLoad, workers[choice.Index].Load)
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
			choice, ok := Policy{AffinityLoadFactor: 1.25, Pools: SplitPools(4, 0.5)}.ChooseWorker(workers, Request{IsUnmovable: isUnmovable})
			require.True(t, ok)
			require.Equal(t, freeIndex, choice.Index)
		}
	}
}

func TestRequestLeavesItsWorkerOnlyIfTheBacklogExceedsWhatTheCacheSaves(t *testing.T) {
	workers, policy := newWorkers(8, 8, 8), Policy{AffinityLoadFactor: 1.25, Pools: SplitPools(3, 0)}
	own, _ := policy.ChooseWorker(workers, Request{})
	workers[own.Index].Backlog = time.Second
	for range 100 {
		long, _ := policy.ChooseWorker(workers, Request{PrefillDuration: time.Second})
		require.Equal(t, own, long)
		short, _ := policy.ChooseWorker(workers, Request{PrefillDuration: 100 * time.Millisecond})
		require.NotEqual(t, own.Index, short.Index)
	}
}

func TestPackingFillsTheFirstWorkersAsFastAsTheirPrefillAllows(t *testing.T) {
	for prefillDuration, expected := range map[time.Duration][]int{0: {1, 1, 1, 2, 2, 2, 0, 0, 0}, time.Second: {1, 2, 0, 1, 2, 0}} {
		workers, pools := newWorkers(3, 3, 3), SplitPools(3, 0.34)
		var actual []int
		for index, ok := pools.ChooseForPacking(workers, time.Second); ok; index, ok = pools.ChooseForPacking(workers, time.Second) {
			actual = append(actual, index)
			workers[index].Load++
			workers[index].Backlog += prefillDuration
		}
		require.Equal(t, expected, actual)
	}
}
