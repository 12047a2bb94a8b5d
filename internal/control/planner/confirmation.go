package planner

import (
	"slices"
	"time"
)

const (
	// confirmationGracePeriod covers a release's checks, which no forecast includes.
	confirmationGracePeriod = 30 * time.Second
	// confirmerCount workers of a scope confirm Incoming at once, so that the loss of one costs no time.
	confirmerCount = 2
	// A fleet without a spare worker lets requests wait for 1 / confirmationQueueDivisor of the queue's limit during a confirmation.
	confirmationQueueDivisor = 3
)

func matchUnconfirmed(worker *Worker) bool { return worker.UnconfirmedScope != "" }

// IsConfirming reports whether the worker confirms Incoming, or waits for that with an idle engine.
// One whose drain has lasted longer than a confirmation does not count, nor one whose engine may hang.
func (w *Worker) IsConfirming() bool {
	timeLimit := max(w.LoadDuration, overdueDrainTime)
	if !w.IsDraining() {
		timeLimit = slowReloadRatio*w.LoadDuration + confirmationGracePeriod
	}
	return matchUnconfirmed(w) && w.isPlanned(Incoming) && (!w.IsSingleResident || w.PhaseDuration <= timeLimit)
}

// planConfirmation edits plan so that no wave commits before a swap to Incoming is confirmed. The first workers of each scope that have its
// files swap at once, and the rest of the first round follows at the gate if their wait is brief. If it returns false, the ordinary plan applies.
func (a allocator) planConfirmation(plan *Plan) (isFinal bool) {
	if !a.needsConfirmation(plan.StallReason) {
		return false
	}
	a.assignConfirmingWorkers()
	isImminent := a.sumSlots(func(worker *Worker) bool { return matchUnconfirmed(worker) && !worker.IsConfirmationImminent }) == 0
	if isImminent && !a.IsBlocked && !a.IsHeld && plan.StallReason == StallNone {
		a.margin = a.newPreferredMargin()
		a.assignSpareTrials(a.listRequiredTrials())
		a.growIncoming(a.getPreloadSlotLimit())
	}
	confirming := a.listWorkers(func(worker *Worker) bool {
		return worker.IsConfirming() || isImminent && matchUnconfirmed(worker) && worker.IsLoading()
	})
	if len(confirming) > 0 && len(a.Workers) > 1 {
		*plan = Plan{Workers: a.Workers, AwaitsConfirmation: true, RoundCount: 1}
		for _, worker := range confirming {
			plan.TimeLeft = max(plan.TimeLeft, toDuration(worker.estimateLoadTimeLeft()))
		}
		a.revokeDrains()
		// A worker that waits for its verdict swaps back if the load has grown. One that restarts would lose its start.
		a.restoreOutgoing(func(worker *Worker) bool {
			return matchFailedLoad(worker) || worker.IsSingleResident && len(confirming) > confirmerCount && worker.IsConfirmationImminent
		})
		return true
	}
	if plan.StallReason != StallLoad {
		return false
	}
	if a.sumSlots(func(worker *Worker) bool { return matchUnconfirmed(worker) && worker.IsDraining() }) > 0 {
		// Every spare worker is waiting for streams that cannot migrate. The first to finish confirms Incoming.
		plan.StallReason = StallNone
		a.restoreOutgoing(matchSingleResident)
		return true
	}
	plan.StallReason = StallConfirmation
	// A worker that has loaded Incoming without a confirmation may hold the only spare slots.
	for _, worker := range a.listWorkers(func(worker *Worker) bool {
		return worker.IsSingleResident && worker.isReady(Incoming) && !worker.HasStaleReport
	}) {
		if !a.IsBlocked && a.sumSlots(matchPlanned(Outgoing))+a.sumSlots(matchReady(Incoming))-worker.Slots >= a.getConfirmationKeptSlots() {
			worker.Assignment = Outgoing
		}
	}
	a.restoreOutgoing(matchSingleResident)
	return true
}

func (a allocator) needsConfirmation(stallReason StallReason) bool {
	if !a.isFirstWave() || stallReason == StallFailure || a.sumSlots(matchRetry) > 0 || a.sumSlots(matchUnconfirmed) == 0 {
		return false
	}
	// A rollback does not keep clients from the workers that never left its version.
	return !a.IsRollback || stallReason != StallNone || a.sumSlots(func(worker *Worker) bool { return worker.isReady(Incoming) && !matchUnconfirmed(worker) }) == 0
}

// assignConfirmingWorkers gives Incoming up to two workers of each unconfirmed scope. Only the first may reduce the margin of Outgoing.
func (a allocator) assignConfirmingWorkers() {
	var scopes []string
	for _, worker := range a.listWorkers(matchUnconfirmed) {
		scopes = append(scopes, worker.UnconfirmedScope)
	}
	slices.Sort(scopes)
	for _, scope := range slices.Compact(scopes) {
		isMember := func(worker *Worker) bool { return worker.UnconfirmedScope == scope }
		isConfirming := func(worker *Worker) bool { return isMember(worker) && worker.IsConfirming() }
		if a.sumSlots(isConfirming) == 0 {
			a.takeProofWorker(a.getConfirmationKeptSlots(), isMember)
		}
		if confirming := a.listWorkers(isConfirming); len(confirming) == 1 {
			// During the transfer, the second waits for a copy in another site, so that the loss of a site does not cost a whole start.
			mayShareSite := !a.IsBlocked || len(a.Sites) == 1
			a.takeProofWorker(max(a.getProofKeptSlots(), a.newPreferredMargin().getSlots(a.totalStreams)),
				func(worker *Worker) bool {
					return isMember(worker) && (mayShareSite || worker.SiteIndex != confirming[0].SiteIndex)
				})
		}
	}
}

// getConfirmationKeptSlots returns the slots that Outgoing keeps. A rollout that cannot commit yet keeps the margin that it has chosen.
func (a allocator) getConfirmationKeptSlots() float64 {
	if a.IsBlocked || a.IsHeld {
		return a.getProofKeptSlots()
	}
	if a.mayForceStep() {
		return 1
	}
	keptSlots := a.newFallbackMargin().getSlotsForOpenStreams(a.totalStreams, a.countStreams(Outgoing))
	if !a.isQueueShort() {
		return keptSlots
	}
	// The rest of the queue is for random arrivals, and for the wave that follows.
	return max(keptSlots*getSufficientShare(a.reloadTime+a.meanDuration, a.getQueueLimit()/confirmationQueueDivisor), 1)
}
