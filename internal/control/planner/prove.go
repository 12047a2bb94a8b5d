package planner

// prove shows that Incoming loads before clients depend on it: once in each swap scope, again after a failure, and once in each site.
// If it returns true, a proof is missing that no further reload may overtake, and plan is complete. Otherwise clients may move.
func (a allocator) prove(plan *Plan, step nextStep) (isFinal bool) {
	if plan.StallReason != StallFailure {
		a.markSiteTrials()
	}
	a.assignRetries(step.forecast.needsEarlyRelease || step.isForced)
	switch {
	case a.remaining.IsEmpty():
		return false
	case a.planConfirmation(plan):
		return true
	case a.awaitsRetry():
		if plan.StallReason != StallNone {
			a.restoreOutgoing(matchSingleResident)
		}
		return true
	default:
		return !a.IsHeld && !a.IsBlocked && plan.StallReason == StallNone && a.planTrials(plan, a.isShedding(step.isForced))
	}
}

// awaitsRetry reports whether Incoming has failed, and has not loaded since in the fleet or in that site.
func (p *planner) awaitsRetry() bool {
	return p.sumSlots(matchRetry) > 0 && (p.sumSlots(matchReady(Incoming)) == 0 || len(p.listUnprovenSites()) > 0)
}
