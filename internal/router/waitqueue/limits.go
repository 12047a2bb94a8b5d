package waitqueue

import "time"

// New requests are refused at once while the oldest queued one has waited
// for more than the timeout / overloadDelayDivisor.
const overloadDelayDivisor = 4

// Limits bounds the wait of new requests for a slot.
type Limits struct {
	// Length applies to each version.
	Length  int
	Timeout time.Duration
	// RolloutTimeout raises Timeout while a rollout limits the capacity.
	RolloutTimeout time.Duration
}

// rolloutWindow is the period in which a rollout limits the capacity.
type rolloutWindow struct {
	isActive bool
	// endedAt is when isActive last became false.
	endedAt time.Time
}

// SetRolloutActive records whether a rollout divides the workers between versions.
func (q *Queue[Item]) SetRolloutActive(isActive bool, now time.Time) {
	if !isActive && q.rollout.isActive {
		q.rollout.endedAt = now
	}
	q.rollout.isActive = isActive
}

// IsRolloutLimitingCapacity outlasts the rollout, which ends when the last workers
// begin to reload. Requests that were queued by then may still be waiting.
func (q *Queue[Item]) IsRolloutLimitingCapacity(now time.Time) bool {
	return q.rollout.isActive || now.Sub(q.rollout.endedAt) < q.limits.RolloutTimeout
}

// GetTimeout returns how long a new request may wait for a slot.
func (q *Queue[Item]) GetTimeout(now time.Time) time.Duration {
	if q.IsRolloutLimitingCapacity(now) {
		return max(q.limits.Timeout, q.limits.RolloutTimeout)
	}
	return q.limits.Timeout
}

func (q *Queue[Item]) isOverloaded(key Key, now time.Time) bool {
	first := q.findFirstEntry(key)
	return first != nil && (q.lists[key].Len() >= q.limits.Length || now.Sub(first.queuedAt) > q.GetTimeout(now)/overloadDelayDivisor)
}
