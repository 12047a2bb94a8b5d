package leader

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/traffic"
)

const (
	// maxCutoverQueueAge is the time after the last reload from which a queue counts as overload, or as a slow release.
	maxCutoverQueueAge = time.Minute
	// reportedQueueDuration is how long the routers' traffic reports include a request that has queued.
	reportedQueueDuration = traffic.Window + reportLifetime
)

// cutoverQueue follows the queue that reloads cause, which outlasts them. The zero value has seen none.
type cutoverQueue struct {
	// reloadedAt is the latest plan in which a worker was reloading, and queuedAt the latest sample with that queue.
	reloadedAt, queuedAt clock.Instant
}

func (q *cutoverQueue) recordPlan(plan planner.Plan, now clock.Instant) {
	if slices.ContainsFunc(plan.Workers, func(worker planner.Worker) bool {
		return worker.IsDraining() || worker.IsLoading() && worker.PhaseDuration > 0
	}) {
		q.reloadedAt = now
	}
}

// recordSample ignores a queue that begins after the reloads, or that outlasts maxCutoverQueueAge.
func (q *cutoverQueue) recordSample(queuedCount float64, now clock.Instant) {
	age := now.Sub(q.reloadedAt)
	if queuedCount > 0 && q.reloadedAt != 0 && (age <= reportLifetime || age <= maxCutoverQueueAge && q.isRecent(now)) {
		q.queuedAt = now
	}
}

func (q *cutoverQueue) isRecent(now clock.Instant) bool {
	return q.queuedAt != 0 && now.Sub(q.queuedAt) <= reportedQueueDuration
}
