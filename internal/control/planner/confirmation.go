package planner

import (
	"slices"
	"time"
)

// confirmationGracePeriod covers a release's checks, which no forecast includes.
const confirmationGracePeriod = 30 * time.Second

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

// planConfirmation edits plan so that only one worker of each unconfirmed scope reloads, and no wave commits, until the others
// can swap. If it returns false, the ordinary plan applies, in which every worker of such a scope restarts.
func (a allocator) planConfirmation(plan *Plan) (isFinal bool) {
	if !a.needsConfirmation(plan.StallReason) {
		return false
	}
	if !a.IsBlocked || a.ShouldWithdraw || a.IsHeld {
		a.assignConfirmingWorkers()
	}
	if confirming := a.listWorkers((*Worker).IsConfirming); len(confirming) > 0 && len(a.Workers) > 1 {
		*plan = Plan{Workers: a.Workers, AwaitsConfirmation: true, RoundCount: 1}
		for _, worker := range confirming {
			plan.TimeLeft = max(plan.TimeLeft, toDuration(worker.estimateLoadTimeLeft()))
		}
		a.revokeDrains()
		a.restoreOutgoing(matchFailedLoad)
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
	if !a.isFirstWave() || a.remaining.IsEmpty() || stallReason == StallFailure || a.sumSlots(matchRetry) > 0 || a.sumSlots(matchUnconfirmed) == 0 {
		return false
	}
	// A rollback does not keep clients from the workers that never left its version.
	return !a.IsRollback || stallReason != StallNone || a.sumSlots(func(worker *Worker) bool { return worker.isReady(Incoming) && !matchUnconfirmed(worker) }) == 0
}

// assignConfirmingWorkers gives Incoming one worker of each unconfirmed scope that has none, if Outgoing can spare it.
func (a allocator) assignConfirmingWorkers() {
	var scopes []string
	for _, worker := range a.listWorkers(matchUnconfirmed) {
		scopes = append(scopes, worker.UnconfirmedScope)
	}
	slices.Sort(scopes)
	for _, scope := range slices.Compact(scopes) {
		isMember := func(worker *Worker) bool { return worker.UnconfirmedScope == scope }
		if !slices.ContainsFunc(a.listWorkers(isMember), (*Worker).IsConfirming) {
			a.takeWorkers(a.sumSlots(matchPlanned(Incoming))+1, a.getConfirmationKeptSlots(), isMember)
		}
	}
}

// getConfirmationKeptSlots returns the slots that Outgoing keeps. A rollout that cannot commit yet keeps the margin that it has chosen.
func (a allocator) getConfirmationKeptSlots() float64 {
	if a.IsBlocked || a.IsHeld {
		return a.getKeptSlots()
	}
	if a.mayForceStep() {
		return 1
	}
	return a.newFallbackMargin().getSlotsForOpenStreams(a.totalStreams, a.countStreams(Outgoing))
}
