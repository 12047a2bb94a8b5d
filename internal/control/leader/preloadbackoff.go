package leader

import (
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// maxReturnsWithoutBackoff lets a fleet of a few workers, which returns one at a time, try often enough to find a dip of its load.
const maxReturnsWithoutBackoff = 12

// preloadBackoff limits how often a rollout at the limit of its load preloads workers and returns them. The noise of that
// load lets single plans fit, and a worker that is reassigned more often than it can load serves neither version.
type preloadBackoff struct {
	// returnCount counts the workers that stalls have returned to the outgoing version, and withdrawalCount the stalls that returned all.
	returnCount, withdrawalCount, backoffCount int
	endsAt                                     clock.Instant
}

// recordPlan takes each plan whose assignments are proposed. A backoff follows a repeated withdrawal.
// It lasts until the returned workers have served again, and doubles with each further one.
func (b *preloadBackoff) recordPlan(plan *capacityPlan, stallTimeout time.Duration, now clock.Instant) {
	if plan.StallReason != planner.StallLoad && plan.StallReason != planner.StallCanary || now < b.endsAt {
		return
	}
	var longestLoad time.Duration
	preloadedCount := 0
	for index, worker := range plan.Workers {
		if worker.Assignment == planner.Incoming {
			preloadedCount++
		} else if plan.fleet.Workers[index].Assignment == planner.Incoming {
			longestLoad = max(longestLoad, worker.LoadDuration)
			b.returnCount++
		}
	}
	// A stall keeps one worker for previews.
	if longestLoad == 0 || preloadedCount > 1 {
		return
	}
	if b.withdrawalCount++; b.withdrawalCount > 1 && b.returnCount > maxReturnsWithoutBackoff {
		interval := longestLoad + stallTimeout
		b.endsAt = now.Add(max(interval, min(interval<<min(b.backoffCount, maxRetryDoublings), maxRetryInterval)))
		b.backoffCount++
	}
}
