package balance

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newHealths(count int, now time.Time) []*Health {
	healths := make([]*Health, count)
	for index := range healths {
		healths[index] = new(NewHealth(now))
	}
	return healths
}

// newPaces returns paces of equal load.
func newPaces(milliseconds ...time.Duration) (paces []Pace) {
	for _, interval := range milliseconds {
		paces = append(paces, Pace{Interval: interval * time.Millisecond, StreamCount: 10, ContextSize: 1e5})
	}
	return paces
}

// observePaces gives each worker its pace repeatCount times, and returns the indexes of the ejected workers.
func observePaces(now time.Time, workers []*Health, repeatCount int, paces ...Pace) (ejected []int) {
	for range repeatCount {
		for index, pace := range paces {
			workers[index].SetPace(pace)
		}
		for _, worker := range EjectOutliers(now, [][]*Health{workers}, 2.5) {
			ejected = append(ejected, slices.Index(workers, worker))
		}
	}
	return ejected
}

func TestEjectOutliers(t *testing.T) {
	now := time.Now()
	const slow = 100 * time.Millisecond
	for name, test := range map[string]struct {
		repeatCount int
		paces       []Pace
		expected    []int
	}{
		"slow decode":         {3, newPaces(25, 100, 30), []int{1}},
		"one of two":          {3, newPaces(100, 25), []int{0}},
		"short slowdown":      {2, newPaces(25, 100, 30), nil},
		"slow majority":       {9, newPaces(25, 100, 100), nil},
		"only worker":         {9, newPaces(1000), nil},
		"negligible slowdown": {9, newPaces(1, 1, 10), nil},
		"many more streams":   {9, append(newPaces(25, 25), Pace{Interval: slow, StreamCount: 40, ContextSize: 1e5}), nil},
		"much longer context": {9, append(newPaces(25, 25), Pace{Interval: slow, StreamCount: 10, ContextSize: 4e5}), nil},
		"only it prefills":    {9, append(newPaces(25, 25), Pace{Interval: slow, StreamCount: 10, ContextSize: 1e5, PrefillSize: 9}), nil},
		"twice the load":      {3, append(newPaces(25, 25), Pace{Interval: slow, StreamCount: 20, ContextSize: 2e5}), []int{2}},
		"the slowest fifth":   {9, newPaces(25, 100, 25, 400, 25, 200, 25, 300, 25, 25), []int{3, 7}},
	} {
		require.Equal(t, test.expected, observePaces(now, newHealths(len(test.paces), now), test.repeatCount, test.paces...), name)
	}
}

func TestOnlyANormalPaceClearsSlowOnes(t *testing.T) {
	now := time.Now()
	for pace, expected := range map[Pace][]int{{Interval: 25 * time.Millisecond}: nil, {Interval: time.Second, PrefillSize: 1}: {0}} {
		workers := newHealths(3, now)
		require.Empty(t, observePaces(now, workers, slowPaceLimit-1, newPaces(100, 25, 25)...))
		require.Empty(t, observePaces(now, workers, 1, pace))
		require.Equal(t, expected, observePaces(now, workers, 1, newPaces(100)...))
	}
}

func TestBaselineBoundsAWorkerThatHasAlwaysHadMoreLoad(t *testing.T) {
	now := time.Now()
	for interval, expected := range map[time.Duration][]int{65 * time.Millisecond: nil, 120 * time.Millisecond: {2}} {
		workers := newHealths(3, now)
		require.Empty(t, observePaces(now, workers, 1, append(newPaces(25, 25), Pace{Interval: 30 * time.Millisecond, StreamCount: 40, ContextSize: 4e5})...))
		require.Equal(t, expected, observePaces(now, workers, slowPaceLimit, append(newPaces(25, 25), Pace{Interval: interval, StreamCount: 60, ContextSize: 6e5})...))
	}
}

func TestLongPrefillCausesProbationButNoEjection(t *testing.T) {
	now := time.Now()
	workers, paces := newHealths(3, now), newPaces(400, 25, 25)
	for index := range paces {
		paces[index].PrefillSize = math.Inf(1)
	}
	observePaces(now, workers, probationPaceCount-1, paces...)
	require.False(t, workers[0].IsOnProbation(now))
	require.Empty(t, observePaces(now, workers, 9, paces...))
	require.True(t, workers[0].IsOnProbation(now))
	require.False(t, workers[1].IsOnProbation(now))
	require.False(t, workers[0].IsOnProbation(now.Add(probationDuration)))
	require.Zero(t, workers[0].GetTokenInterval(now))

	observePaces(now, workers, 1, newPaces(25)...)
	require.False(t, workers[0].IsOnProbation(now))
}

func TestOneSlowWorkerOfALargeSiteIsEjected(t *testing.T) {
	now := time.Now()
	paces := newPaces(append(slices.Repeat([]time.Duration{25}, 199), 100)...)
	require.Equal(t, []int{199}, observePaces(now, newHealths(len(paces), now), slowPaceLimit, paces...))
}

func TestRepeatedEjectionsDoubleAndEndWithRamp(t *testing.T) {
	now := time.Now()
	healths := newHealths(3, now)
	requireEjection := func(duration time.Duration) {
		require.Equal(t, []int{0}, observePaces(now, healths, 6, newPaces(100, 25, 25)...))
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
