package waitqueue

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// In overload, new requests below high priority are refused at once while the oldest queued
// one has waited for more than the timeout / overloadDelayDivisor.
const overloadDelayDivisor = 4

// Limits bounds the wait of new requests for a slot.
type Limits struct {
	// Length applies to each version.
	Length  int
	Timeout time.Duration
	// RolloutTimeout raises Timeout while a rollout limits the capacity, and Length by the same factor. New raises it to Timeout.
	RolloutTimeout time.Duration
}

// rolloutWindow is the period in which a rollout limits the capacity.
type rolloutWindow struct {
	isActive bool
	// endedAt is when isActive last became false.
	endedAt time.Time
	// expiredAt is when a new request last waited for all of the RolloutTimeout, by version.
	expiredAt map[core.Digest]time.Time
}

// SetRolloutActive records whether a rollout takes workers out of service.
// A queue that the rollout has left keeps it active, because a nearly full fleet needs minutes to serve one.
func (q *Queue[Item]) SetRolloutActive(isActive bool, now time.Time) {
	isActive = isActive || q.hasRolloutBacklog(now)
	if !isActive && q.rollout.isActive {
		q.rollout.endedAt = now
	}
	q.rollout.isActive = isActive
	if !q.IsRolloutLimitingCapacity(now) {
		q.rollout.expiredAt = nil
	}
}

// hasRolloutBacklog reports whether a planned shortage has a queue that would count as overload without the rollout.
func (q *Queue[Item]) hasRolloutBacklog(now time.Time) bool {
	for key := range q.lists {
		if q.IsShortagePlanned(key.Digest, now) && indicatesOverload(q.GetLongestWait(key.Digest, now), q.limits.Timeout) {
			return true
		}
	}
	return false
}

// IsRolloutLimitingCapacity outlasts the rollout, which ends when the last workers
// begin to reload. Requests that were queued by then may still be waiting.
func (q *Queue[Item]) IsRolloutLimitingCapacity(now time.Time) bool {
	return q.rollout.isActive || now.Sub(q.rollout.endedAt) < q.limits.RolloutTimeout
}

// GetTimeout returns how long a new request may wait for a slot.
func (q *Queue[Item]) GetTimeout(now time.Time) time.Duration {
	if q.IsRolloutLimitingCapacity(now) {
		return q.limits.RolloutTimeout
	}
	return q.limits.Timeout
}

// IsShortagePlanned reports whether a lack of slots for digest is expected to end within the timeout.
// That is so during a rollout, until a request has waited in vain.
func (q *Queue[Item]) IsShortagePlanned(digest core.Digest, now time.Time) bool {
	return q.IsRolloutLimitingCapacity(now) && now.Sub(q.rollout.expiredAt[digest]) > q.limits.RolloutTimeout
}

// recordDeparture notes whether entry, which is leaving the queue, has waited in vain.
func (q *Queue[Item]) recordDeparture(entry *Entry[Item], now time.Time) {
	position := entry.position
	if position.Key.Reason != Capacity || position.Key.Priority == core.PriorityLow || now.Before(position.Deadline) || now.Sub(entry.queuedAt) < q.limits.RolloutTimeout/2 {
		return
	}
	if q.rollout.expiredAt == nil {
		q.rollout.expiredAt = map[core.Digest]time.Time{}
	}
	q.rollout.expiredAt[position.Key.Digest] = now
}

func (q *Queue[Item]) isOverloaded(key Key, now time.Time) bool {
	first, timeout := q.findFirstEntry(key), q.GetTimeout(now)
	switch {
	case first == nil:
		return false
	case key.Priority != core.PriorityLow && q.IsShortagePlanned(key.Digest, now):
		return q.lists[key].Len() >= q.limits.Length*int(timeout/q.limits.Timeout)
	case key.Priority == core.PriorityHigh: // It takes the next free slot, so a delay shows no excess of its own.
		return q.lists[key].Len() >= q.limits.Length
	default:
		return q.lists[key].Len() >= q.limits.Length || indicatesOverload(now.Sub(first.queuedAt), timeout)
	}
}

func indicatesOverload(longestWait, timeout time.Duration) bool {
	return longestWait > timeout/overloadDelayDivisor
}
