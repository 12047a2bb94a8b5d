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
			// A revoked retry waits minutes for its next turn, so a random peak revokes none.
			a.restoreOutgoing(func(worker *Worker) bool { return worker.IsSingleResident && !worker.IsRetry })
			a.restoreOutgoingSlots(a.SumDemand(a.Cohorts[Outgoing]).Smoothed, matchSingleResident)
		}
		return true
	case a.IsHeld || plan.StallReason != StallNone:
		return false
	case a.IsBlocked:
		// Each site tries as soon as it has the files, so that only the last site's drain follows the gate.
		if !a.ShouldWithdraw && a.reloadTime <= briefReloadTime {
			a.assignSpareTrials(a.listRequiredTrials())
		}
		return false
	default:
		return a.planTrials(plan, a.isShedding(step.isForced))
	}
}

// awaitsRetry reports whether Incoming has failed, and has not loaded since in the fleet or in that site.
func (p *planner) awaitsRetry() bool {
	return p.sumSlots(matchRetry) > 0 && (p.sumSlots(matchReady(Incoming)) == 0 || len(p.listUnprovenSites()) > 0)
}

// getProofKeptSlots is getKeptSlots without the workers that it reserves for the sites that still fetch Incoming: a proof takes only its own site's.
func (a allocator) getProofKeptSlots() float64 { return a.getKeptSlots() - a.sumAwaitedSlots() }

// takeProofWorker gives Incoming one eligible worker if Outgoing retains keptSlots. Its site may already lack its share of Outgoing's slots.
func (a allocator) takeProofWorker(keptSlots float64, isEligible func(*Worker) bool) {
	pool := a.newPool(Outgoing, keptSlots, isEligible)
	pool.neededShare = 0
	for worker := range pool.releaseWorkers {
		a.assignIncoming(worker)
		return
	}
}
