package leader

import (
	"cmp"
	"fmt"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const divergenceRemedy = "follow the advice for control_state_lost in `gulmora status`"

// checkRouterHistory returns why the sender of request must get no lease from this log, or nil.
// The request must have committed: only then does this member's state contain all that the sender can have seen.
func (l *leader) checkRouterHistory(request *controlv1.RenewRequest) error {
	view, desired := l.routers[request.GetRenewal().GetRouter()], l.state.GetDesiredState()
	if view == nil {
		view = &routerView{}
	}
	view.divergence, view.divergentWorkers = nil, nil
	if l.state.IsRecovering() {
		// A recovery follows every history, unless it is itself an older copy.
		if request.GetPosition().GetLogIndex() > desired.GetLogIndex() {
			view.divergence = controlapi.ErrOlderState
		}
		return view.divergence
	}
	for _, worker := range view.workers {
		if err := controlapi.CheckContinuity(controlapi.GetPosition(worker.GetEpochRecord(), nil), desired); err != nil {
			if view.divergentWorkers == nil {
				view.divergentWorkers = map[string]error{}
			}
			view.divergentWorkers[worker.GetName()] = err
		}
	}
	view.divergence = l.checkPosition(request)
	if view.divergence == nil && 2*len(view.divergentWorkers) > len(view.workers) {
		// The router's own disk may be empty.
		view.divergence = fmt.Errorf("reaches %d workers, of which %d have a history that the control group does not continue", len(view.workers), len(view.divergentWorkers))
	}
	return view.divergence
}

func (l *leader) checkPosition(request *controlv1.RenewRequest) error {
	// A router of cluster version 3 sends no position.
	position := cmp.Or(request.GetPosition(), &controlv1.HistoryPosition{LogIndex: request.GetStateIndex()})
	return controlapi.CheckContinuity(position, l.state.GetDesiredState())
}

// discardDivergentCapacity keeps the site of a router with another history below the
// gate. A group that has lost entries therefore commits no wave of its own.
func (l *leader) discardDivergentCapacity(request *controlv1.RenewRequest) {
	if view := l.routers[request.GetRenewal().GetRouter()]; l.checkPosition(request) != nil || view != nil && view.divergence != nil {
		request.Renewal.Capacity = nil
	}
}

// findDivergence returns why the running router or worker called node refuses this log, or nil.
func (l *leader) findDivergence(node string, now clock.Instant) error {
	if view := l.findRunningView(node, now); view != nil {
		return view.divergence
	}
	for router, view := range l.routers {
		if err := view.divergentWorkers[node]; err != nil && l.findRunningView(router, now) != nil {
			return err
		}
	}
	return nil
}

// HasLostHistory implements consensus.Application.
func (c *Coordinator) HasLostHistory() bool {
	if c.leader == nil {
		return false
	}
	for router := range c.leader.routers {
		if view := c.leader.findRunningView(router, c.readClock()); view != nil && (view.divergence != nil || len(view.divergentWorkers) > 0) {
			return true
		}
	}
	return false
}
