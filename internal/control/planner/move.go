package planner

import "math"

// move assigns workers and selects the next wave by the queueing model.
func (a allocator) move(plan *Plan, step nextStep) {
	switch {
	case a.IsHeld && plan.StallReason == StallFailure && a.isFirstWave():
		a.withdrawPreload()
		a.restoreOutgoing(matchSingleResident)
	case a.IsHeld:
		a.growIncoming(a.getHoldSlotLimit())
		a.restoreOutgoing(matchSingleResident)
	case a.remaining.IsEmpty():
		a.growIncoming(math.Inf(1))
		a.keepReserve(Outgoing)
	case a.IsBlocked || plan.StallReason != StallNone:
		a.planWait(plan)
	case step.isForced:
		a.takeForcedSlots(step.forced)
		plan.Wave = a.selectForcedWave(step.forced)
	default:
		a.growIncoming(a.getPreloadSlotLimit())
		a.revokeDrains()
		if step.forecast.needsEarlyRelease && a.isQueueShort() {
			a.releaseEarly(matchVerified)
		}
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
	}
}
