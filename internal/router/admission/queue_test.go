package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const standingCount = int(standingDelay / workDuration)

// newRefusingQueue has waiterCount large bodies that arrived age ago, and has just granted a turn and refused a request.
func newRefusingQueue(waiterCount int, age time.Duration, now time.Time) *queue {
	created := &queue{}
	created.ranks[RankLargeBody] = rankQueue{turnInterval: workDuration, grantedAt: now, refusedAt: now}
	for range waiterCount {
		created.push(RankLargeBody, now.Add(-age))
	}
	return created
}

// countAdmissions offers requests whose bodies do not arrive, until the first refusal.
func (q *queue) countAdmissions(now time.Time) (admittedCount int) {
	for ; admittedCount < 10*burstCount && q.admit(RankLargeBody, now); admittedCount++ {
		q.ranks[RankLargeBody].receivingCount++
	}
	return admittedCount
}

func TestAdmissionResumesBeforeABurstHasLeftTheQueue(t *testing.T) {
	now := time.Now()
	refusing := newRefusingQueue(standingCount/2, 2*burstDelay, now)
	require.True(t, refusing.admit(RankLargeBody, now))
	require.False(t, refusing.admit(RankLargeBody, now.Add(standingDelay+time.Millisecond)), "the rank has had no turn for standingDelay")
}

func TestBodiesInTransitCountOnlyWhileWorkWaits(t *testing.T) {
	now := time.Now()
	require.Equal(t, standingCount, newRefusingQueue(1, 0, now).countAdmissions(now))
	require.Equal(t, 10*burstCount, newRefusingQueue(0, 0, now).countAdmissions(now))

	bursting := newRefusingQueue(1, 0, now)
	bursting.ranks[RankLargeBody].refusedAt = time.Time{}
	require.Equal(t, burstCount, bursting.countAdmissions(now))
}

func TestRetriesAtTheEndOfAFloodWaitAsABurst(t *testing.T) {
	now := time.Now()
	flooded := newRefusingQueue(standingCount, 0, now)
	offerLoad := func(loadFactor int, duration time.Duration) (maxLength int) {
		for range duration / workDuration {
			now = now.Add(workDuration)
			flooded.grantFirst(RankLargeBody, now)
			for range loadFactor {
				if isAdmitted := flooded.admit(RankLargeBody, now); isAdmitted {
					flooded.push(RankLargeBody, now)
				}
			}
			maxLength = max(maxLength, flooded.length)
		}
		return maxLength
	}
	require.InDelta(t, standingCount, offerLoad(2, 3*time.Second), 1)
	require.InDelta(t, standingCount, offerLoad(20, 3*time.Second), 1)
	require.Equal(t, burstCount, offerLoad(2, 3*time.Second))
	require.InDelta(t, standingCount, flooded.length, 1, "a lasting excess restores standingDelay")
}
