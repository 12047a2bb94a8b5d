package planner

import (
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// move assigns workers and selects the next wave by the queueing model.
func (a allocator) move(plan *Plan, step nextStep) {
	switch {
	case a.IsHeld && plan.StallReason == StallFailure && a.isFirstWave():
		a.withdrawPreload()
		a.restoreOutgoing(matchSingleResident)
	case a.IsHeld:
		a.growIncoming(a.getHoldSlotLimit())
		a.restoreOutgoing(matchSingleResident)
		a.restoreRegions()
	case a.remaining.IsEmpty():
		a.growIncoming(math.Inf(1))
		a.keepReserve(Outgoing)
	case a.IsBlocked || plan.StallReason != StallNone:
		a.planWait(plan)
	case step.isForced:
		a.takeForcedSlots(step.forced)
		a.advanceRegions(step)
		plan.Wave = a.selectForcedWave(step.forced)
	default:
		a.growIncoming(a.getPreloadSlotLimit())
		a.preloadLastIdleSlots(step.forecast)
		a.revokeDrains()
		if step.forecast.needsEarlyRelease && a.isQueueShort() {
			a.releaseEarly(matchVerified)
		}
		a.advanceRegions(step)
		plan.Wave = a.selectWave(step.forecast)
	}
}

// planWait keeps both versions' clients served while the gate is blocked, or no sequence of waves fits.
func (a allocator) planWait(plan *Plan) {
	shouldWithdraw := a.ShouldWithdraw && a.sumSlots(matchRetry) == 0
	if !a.isFirstWave() {
		a.margin = a.newMinimalMargin(routineDelay)
		a.growIncoming(a.getNeededSlots(Incoming))
		plan.Wave = a.selectPartialWave(0)
	} else if shouldWithdraw || !a.IsBlocked {
		a.assignPreviewWorker()
		if shouldWithdraw {
			a.withdrawPreload()
		}
	}
	if plan.StallReason == StallNone && !shouldWithdraw {
		// A lost site blocks the gate until its leases expire. A wave then relieves Outgoing sooner than a second reload would.
		a.revokeDrains()
		a.restoreOutgoing(matchFailedLoad)
	} else {
		a.restoreOutgoing(matchSingleResident)
		a.restoreRegions()
	}
}

// preloadLastIdleSlots gives Incoming the margin of Outgoing too, if all clients are about to move and will then queue anyway.
// Idle slots shorten that queue only on the workers that have reloaded, and the wave takes over a queue of Outgoing.
func (a allocator) preloadLastIdleSlots(forecast forecast) {
	isStepImminent := a.isFirstWave() && !a.needsCanary() && forecast.roundCount == 1 && forecast.queuedWave.IsEmpty() && a.reloadTime <= briefReloadTime
	// The first load of a release can take much longer than its forecast.
	isTimeKnown := a.IsRollback || slices.ContainsFunc(a.Sites, func(site Site) bool { return site.HasLoadedIncoming })
	// A worker that starts after the others would delay the wave.
	isRoundStarting := a.sumSlots(func(worker *Worker) bool { return worker.IsDraining() && worker.PhaseDuration == 0 }) > 0
	if isStepImminent && isTimeKnown && isRoundStarting && forecast.delay > delayTolerance {
		keptSlots := max(a.totalStreams*getSufficientShare(a.reloadTime+a.meanDuration, routineDelay/2), a.PrefillSlots/maxPrefillUtilization, 1)
		a.takeWorkers(a.getPreloadSlotLimit(), keptSlots+a.sumAwaitedSlots(), matchVerified)
	}
}

// planDrainsAtCommit returns the workers with the drains that should start during the activation of wave. They take
// longer to prepare than it does. Only brief reloads qualify, because Outgoing lacks those slots if the commit is rejected.
func (p planner) planDrainsAtCommit(wave core.CohortSet) []Worker {
	if wave.IsEmpty() || !p.remaining.Subtract(wave).IsEmpty() || p.reloadTime > briefReloadTime || p.sumSlots(matchAll) > p.sumSlots(matchSingleResident) {
		return p.Workers
	}
	p.Workers = slices.Clone(p.Workers)
	allocator{&p}.takeWorkers(p.margin.getSlots(p.totalStreams), max(p.getPackedSlots(Outgoing), 1), matchVerified)
	return p.Workers
}
