package planner

import "github.com/gulmora/gulmora/internal/core"

// hasStandingQueue reports whether Incoming has a queue between two waves, no slots to shorten it, and no worker that is loading.
// The steps that delay requests wait for a short queue, so none of them would ever follow.
func (p *planner) hasStandingQueue() bool {
	if p.isFirstWave() || p.remaining.IsEmpty() || p.IsHeld || p.IsBlocked || p.isQueueShort() || p.sumSlots((*Worker).IsLoading)+p.sumSlots(matchRetry) > 0 {
		return false
	}
	moved := p.SumDemand(p.Cohorts[Incoming])
	return min(moved.Current, moved.Smoothed)*(1+minSlackShare) >= p.sumSlots(matchReady(Incoming))
}

// relieveIncoming frees a worker of Outgoing, if that has idle slots. It releases one early if its requests
// can wait for that reload, and otherwise moves the remaining cohorts if they are few or can wait.
func (a allocator) relieveIncoming(plan *Plan) {
	demand, slots := a.SumDemand(a.remaining).GetStreamCount(), a.sumSlots(matchReady(Outgoing))
	if demand*(1+minSlackShare) >= slots {
		return
	}
	heldSlots := a.sumSlots(func(worker *Worker) bool {
		return worker.IsSingleResident && worker.isReady(Outgoing) && matchVerified(worker)
	})
	state, delayLimit := a.newProjection(a.newMinimalMargin(routineDelay), false), minQueueLimitShare*a.QueueTimeout.Seconds()
	state.queuedCount, state.backlog = 0, 0 // Waiting would not remove them.
	if _, _, delay := state.releaseEarly(); delay <= delayLimit {
		a.releaseEarly(matchVerified)
		plan.Wave, plan.StallReason = core.CohortSet{}, StallNone
	} else if 2*demand < heldSlots || demand < heldSlots && state.withDemand(a.totalStreams).predictDelay(delayLimit) <= delayLimit {
		plan.Wave, plan.StallReason = a.remaining, StallNone
	}
}
