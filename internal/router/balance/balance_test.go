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

func newHealths(count int, now time.Time) []*Health {
	healths := make([]*Health, count)
	for index := range healths {
		healths[index] = new(NewHealth(now))
	}
	return healths
}

// observeWindows gives each worker windowCount full windows at its latency, and
// returns the ejected workers.
func observeWindows(now time.Time, healths []*Health, signal Signal, windowCount int, milliseconds ...time.Duration) (ejected []int) {
	for range windowCount {
		for index, latency := range milliseconds {
			for range signalLimits[signal].windowSize {
				healths[index].Observations.Record(signal, latency*time.Millisecond)
			}
		}
		ejected = append(ejected, EjectOutliers(now, healths, 2.5)...)
	}
	return ejected
}

func TestEjectOutliers(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		signal       Signal
		windowCount  int
		milliseconds []time.Duration
		expected     []int
	}{
		"slow decode":         {TokenInterval, 3, []time.Duration{25, 100, 30}, []int{1}},
		"slow prefill":        {FirstToken, 3, []time.Duration{50, 60, 500}, []int{2}},
		"one of two":          {TokenInterval, 3, []time.Duration{100, 25}, []int{0}},
		"short slowdown":      {TokenInterval, 2, []time.Duration{25, 100, 30}, nil},
		"slow majority":       {TokenInterval, 9, []time.Duration{25, 100, 100}, nil},
		"only worker":         {TokenInterval, 9, []time.Duration{1000}, nil},
		"negligible slowdown": {TokenInterval, 9, []time.Duration{1, 1, 10}, nil},
	} {
		healths := newHealths(len(test.milliseconds), now)
		require.Equal(t, test.expected, observeWindows(now, healths, test.signal, test.windowCount, test.milliseconds...), name)
	}
}

func TestLongPromptsDoNotEject(t *testing.T) {
	now := time.Now()
	healths := newHealths(3, now)
	for range 10 {
		var frame Observations
		frame.Record(FirstToken, 10*time.Second)
		frame.MoveTo(&healths[0].Observations)
		require.Empty(t, observeWindows(now, healths, FirstToken, 1, 50, 50, 50))
	}
}

func TestRepeatedEjectionsDoubleAndEndWithRamp(t *testing.T) {
	now := time.Now()
	healths := newHealths(3, now)
	requireEjection := func(duration time.Duration) {
		require.Equal(t, []int{0}, observeWindows(now, healths, TokenInterval, 6, 100, 25, 25))
		now = now.Add(duration)
		require.True(t, healths[0].IsEjected(now.Add(-time.Millisecond)))
		require.False(t, healths[0].IsEjected(now))
		require.InDelta(t, initialWeight, healths[0].GetWeight(now), 0.001)
	}
	for _, seconds := range []time.Duration{10, 20, 40, 80, 120, 120} {
		requireEjection(seconds * time.Second)
	}
	now = now.Add(time.Hour)
	requireEjection(minEjection)
}

func TestTokensThatArriveTogetherShareTheirInterval(t *testing.T) {
	now := time.Now()
	healths := newHealths(4, now)
	var ejected []int
	for range slowWindowLimit {
		for range 40 {
			healths[0].Observations.RecordTokenIntervals(25*time.Millisecond, 1)
			healths[1].Observations.RecordTokenIntervals(25*time.Millisecond, 1)
		}
		healths[2].Observations.RecordTokenIntervals(time.Second, 40)
		healths[3].Observations.RecordTokenIntervals(4*time.Second, 40)
		ejected = append(ejected, EjectOutliers(now, healths, 2.5)...)
	}
	require.Equal(t, []int{3}, ejected)
}
