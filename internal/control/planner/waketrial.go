package planner

// lacksWakeTrial reports whether the cutover would depend on sleepers of which none is known to wake. After the wave, a failure
// of all wakes would refuse requests for the duration of a start. A rollback's sleepers have woken during the preparation.
func (p *preparer) lacksWakeTrial() bool {
	if p.HasWokenIncoming || p.IsRollback {
		return false
	}
	sleeperSlots := p.sumSlots(matchIncomingSleeper)
	return sleeperSlots > 0 && (p.ShouldWithdraw || p.sumSlots((*Worker).isPrepared)-sleeperSlots < p.keptSlots)
}

// canTryWake reports whether a trial is missing, and is running or fits the load.
func (p *preparer) canTryWake() bool {
	spareSlots := p.getSpareSlots() + p.sumSlots((*Worker).canSleepIncoming)
	isRunning := p.sumSlots(func(worker *Worker) bool { return p.isOnTime(worker) || worker.isWaking() && p.isOnTrial(worker) }) > 0
	return p.lacksWakeTrial() && (isRunning || spareSlots >= p.getLargestWorkerSlots(matchIncomingSleeper))
}

// tryWakes wakes Incoming on spare workers until slotLimit are waking, if that trial is missing. It frees a worker if there is none.
func (p *preparer) tryWakes(slotLimit float64) {
	if !p.lacksWakeTrial() {
		return
	}
	wakingSlots := p.sumSlots(func(worker *Worker) bool { return worker.isWaking() && p.isOnTrial(worker) })
	keptSlots := p.sumSlots(matchReady(Outgoing)) - p.getReadySpareSlots()
	for worker := range p.newPool(Outgoing, keptSlots, func(worker *Worker) bool { return worker.isReady(Outgoing) && worker.HasSleeper[Incoming] }).releaseWorkers {
		if wakingSlots >= slotLimit {
			return
		}
		p.assignIncoming(worker)
		wakingSlots += worker.Slots
	}
	if wakingSlots == 0 {
		p.returnPreparedWorkers(p.getLargestWorkerSlots(matchIncomingSleeper))
	}
}
