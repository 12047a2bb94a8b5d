package scheduler

import (
	"slices"
	"time"
)

const (
	// isolationTimeout is the silence of all local workers after which this node
	// concludes that it was frozen or disconnected. It exceeds probeInterval.
	isolationTimeout = 2 * probeInterval
	// minimumRecoveryDuration lets the neighbors report their current block counts.
	minimumRecoveryDuration = 1500 * time.Millisecond
)

// recovery keeps a node that has missed a part of a download from taking duties.
// An owner or a contact that is behind its site stalls its stripe until it has
// caught up, even if it is as fast as its neighbors.
type recovery struct {
	// isActive is true from an interruption until the node has caught up.
	isActive      bool
	interruptedAt time.Duration
	// heardAt is the time of the last message from any local worker, or of the
	// version's creation, as of the last Tick.
	heardAt time.Duration
}

func (r *recovery) recordInterruption(now time.Duration) {
	r.isActive, r.interruptedAt = true, now
}

func (s *Scheduler) checkRecovery(v *version) {
	heardAt := v.recovery.heardAt
	for _, sub := range v.subscriptions {
		if sub.peer.distance == distanceLocalWorker {
			heardAt = max(heardAt, sub.peer.heardAt)
		}
	}
	switch wasIsolated := heardAt-v.recovery.heardAt > isolationTimeout; {
	case wasIsolated, v.isPaused, v.isRehashing():
		v.recovery.recordInterruption(s.now)
	case v.recovery.isActive && v.isStaged && s.now-v.recovery.interruptedAt >= minimumRecoveryDuration:
		v.recovery.isActive = v.isBehindNeighbors()
	}
	v.recovery.heardAt = heardAt
	if !v.hasYielded && v.getHealth(s.now) != HealthGood {
		v.hasYielded, v.isPlanStale = true, true
	}
}

// isBehindNeighbors reports whether a local worker is ahead by more blocks than
// this node received in the last arrivalPeriod.
func (v *version) isBehindNeighbors() bool {
	reachableCount := v.held.countBlocks() + sumArrivals(v.arrivals.lastCounts)
	return slices.ContainsFunc(v.subscriptions, func(sub *subscription) bool {
		return sub.peer.distance == distanceLocalWorker && sub.isResponsive() && sub.heldCount > reachableCount
	})
}
