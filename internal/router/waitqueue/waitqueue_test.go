package waitqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

var (
	startTime   = time.Unix(1e9, 0)
	testLimits  = Limits{Length: 3, Timeout: time.Second, RolloutTimeout: 20 * time.Second}
	capacityKey = Key{Reason: Capacity, Digest: core.Digest{1}}
)

func newPosition(key Key, startOffset time.Duration) Position {
	return Position{Key: key, StartedAt: startTime.Add(startOffset), Deadline: startTime.Add(startOffset + time.Second)}
}

func TestRequestsLeaveInOrderOfTheirStart(t *testing.T) {
	queue := New[int](testLimits)
	var entries [3]Entry[int]
	for _, index := range []int{1, 2, 0} {
		require.True(t, queue.Put(&entries[index], index, newPosition(capacityKey, time.Duration(index)), startTime))
	}
	for index := range entries {
		require.Equal(t, index, queue.FindFirst(capacityKey))
		require.False(t, queue.HasPredecessor(&entries[index], newPosition(capacityKey, time.Duration(index))))
		require.True(t, queue.HasPredecessor(&Entry[int]{}, newPosition(capacityKey, time.Second)))
		queue.Remove(&entries[index], startTime.Add(time.Second))
		require.Equal(t, time.Second, entries[index].GetWaitDuration())
	}
	require.Empty(t, queue.ListKeys())
}

func TestShortPromptOvertakesOnlyWithinTheLag(t *testing.T) {
	queue := New[int](testLimits)
	findShortest := func() int {
		item, promptSize := queue.FindShortest(capacityKey, time.Second)
		require.Equal(t, item, promptSize)
		return item
	}
	require.Zero(t, findShortest())
	var entries [3]Entry[int]
	for index, promptSize := range []int{500, 300, 50} {
		position := newPosition(capacityKey, time.Duration(index)*time.Second)
		position.PromptSize = promptSize
		require.True(t, queue.Put(&entries[index], promptSize, position, startTime))
	}
	require.Equal(t, 300, findShortest())
	queue.Remove(&entries[0], startTime)
	require.Equal(t, 50, findShortest())
}

func TestResumptionPrecedesOlderNewRequestsOfItsVersionOnly(t *testing.T) {
	queue := New[int](testLimits)
	resumptionKey := Key{Reason: Resumption, Digest: capacityKey.Digest}
	queue.Put(&Entry[int]{}, 0, newPosition(capacityKey, 0), startTime)
	queue.Put(&Entry[int]{}, 1, newPosition(resumptionKey, time.Second), startTime)
	require.Equal(t, []Key{resumptionKey, capacityKey}, queue.ListKeys())
	require.True(t, queue.HasPredecessor(&Entry[int]{}, newPosition(capacityKey, -time.Second)))
	require.False(t, queue.HasPredecessor(&Entry[int]{}, newPosition(Key{Reason: Capacity, Digest: core.Digest{2}}, 0)))
}

func TestOnlyNewRequestsAreRefusedByLengthOrDelay(t *testing.T) {
	queue := New[int](testLimits)
	put := func(key Key, offset time.Duration) bool {
		return queue.Put(&Entry[int]{}, 0, newPosition(key, offset), startTime.Add(offset))
	}
	require.True(t, put(capacityKey, 0))
	require.False(t, put(capacityKey, testLimits.Timeout/overloadDelayDivisor+1))
	for range testLimits.Length - 1 {
		require.True(t, put(capacityKey, 0))
	}
	require.False(t, put(capacityKey, 0))
	for range 2 * testLimits.Length {
		require.True(t, put(Key{Reason: Retry, Digest: capacityKey.Digest}, 0))
	}
}

func TestRepeatedPutReplacesTheDeadline(t *testing.T) {
	queue, entry, position := New[int](testLimits), &Entry[int]{}, newPosition(capacityKey, 0)
	queue.Put(entry, 7, position, startTime)
	require.Equal(t, []int{7}, queue.ListExpired(startTime.Add(2*time.Second)))
	position.Deadline = startTime.Add(time.Minute)
	queue.Put(entry, 7, position, startTime)
	require.Empty(t, queue.ListExpired(startTime.Add(2*time.Second)))
}

func TestHighPriorityIsRefusedOnlyByLength(t *testing.T) {
	queue, highKey := New[int](testLimits), Key{Reason: Capacity, Priority: core.PriorityHigh, Digest: capacityKey.Digest}
	for index := range testLimits.Length + 1 {
		offset := time.Duration(index) * testLimits.Timeout / 3
		isQueued := queue.Put(&Entry[int]{}, index, newPosition(highKey, offset), startTime.Add(offset))
		require.Equal(t, index < testLimits.Length, isQueued)
	}
}

// The leader plans delays of up to 85% of the longer timeout.
func TestRolloutMayUseAllOfATimeoutThatItDoesNotRaise(t *testing.T) {
	for _, rolloutTimeout := range []time.Duration{0, testLimits.Timeout} {
		queue := New[int](Limits{Length: 3, Timeout: testLimits.Timeout, RolloutTimeout: rolloutTimeout})
		queue.SetRolloutActive(true, startTime)
		for _, offset := range []time.Duration{0, testLimits.Timeout * 85 / 100} {
			require.True(t, queue.Put(&Entry[int]{}, 0, newPosition(capacityKey, offset), startTime.Add(offset)), "RolloutTimeout %v", rolloutTimeout)
		}
	}
}
