package dispatch

import (
	"maps"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// maxRestartDuration bounds the time for which a worker that has shut down counts as restarting.
	maxRestartDuration = 10 * time.Minute
	// minRestartingShare of a site's workers restart together only in an update of the fleet.
	minRestartingShare = 0.1
	// peerRetryDelay is how long a request that a peer has refused waits for its own site's workers.
	peerRetryDelay = 300 * time.Millisecond
)

// restartTracker follows the workers that have shut down in good order, until they serve again. The zero value is empty.
type restartTracker map[core.NodeName]time.Time

func (r restartTracker) applyStatus(name core.NodeName, status workerStatus, now time.Time) {
	switch {
	case status.GetShuttingDown():
		r[name] = now
	case len(status.readyDigests) > 0:
		delete(r, name)
	}
}

// countRestarting forgets the workers that have left registry, or that are overdue.
func (r restartTracker) countRestarting(registry *controlv1.Registry, now time.Time) int {
	maps.DeleteFunc(r, func(name core.NodeName, shutdownAt time.Time) bool {
		return now.Sub(shutdownAt) > maxRestartDuration || controlapi.FindMember(registry, name) == nil
	})
	return len(r)
}

// isRolloutLimitingCapacity reports whether workers are, or are about to be, out of service by plan.
// The plan counts on requests that wait, and the shortage ends by itself.
func isRolloutLimitingCapacity(desired *controlv1.DesiredState, workers *workerPool, now time.Time) bool {
	restartingCount := workers.restarts.countRestarting(desired.GetRegistry(), now)
	isUpdating := restartingCount > 0 && float64(restartingCount) >= minRestartingShare*float64(len(workers.members))
	// The first rollout takes no capacity away.
	isReplacing := desired.GetTarget() != nil && desired.GetCurrent() != nil || desired.GetPrevious() != nil && controlapi.IsWavePending(desired)
	return isUpdating || isReplacing || desired.GetFleetHasAssignments() || len(desired.GetAssignments()) > 0
}

// isPeerRetryDelayed requires a planned shortage. All sites then compete for the few offered slots, so most attempts are
// refused. A refused request is the oldest of its site, and gets a local slot sooner than it could ask one peer after another.
func (p *workerPool) isPeerRetryDelayed(request *slotRequest) bool {
	return request.now.Sub(request.peerRefusedAt) < peerRetryDelay && p.countReadySlots(request.digest, request.now) > 0
}
