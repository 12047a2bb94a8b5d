package planner

import (
	"cmp"
	"math"
	"slices"
)

// allocator changes the assignments of a planner's workers.
type allocator struct{ *planner }

// packRetiredVersion keeps Retired on the fewest workers that hold its streams.
// Routers move the streams there from the workers that drain.
func (a allocator) packRetiredVersion() {
	plannedSlots := a.sumSlotsBySite(matchPlanned(Retired))
	getDeficit := func(worker *Worker) float64 {
		return a.Sites[worker.SiteIndex].StreamCounts[Retired] - plannedSlots[worker.SiteIndex]
	}
	candidates := a.listWorkers(func(worker *Worker) bool {
		return !worker.IsSingleResident && worker.Assignment != Retired && worker.States[Retired] >= StateDraining
	})
	for deficit := a.getNeededSlots(Retired) - a.sumSlots(matchPlanned(Retired)); deficit > 0 && len(candidates) > 0; {
		worker := slices.MaxFunc(candidates, func(first, second *Worker) int { return cmp.Compare(getDeficit(first), getDeficit(second)) })
		candidates = slices.DeleteFunc(candidates, func(candidate *Worker) bool { return candidate == worker })
		worker.Assignment = Retired
		plannedSlots[worker.SiteIndex] += worker.Slots
		deficit -= worker.Slots
	}
	for worker := range a.newPool(Retired, a.getNeededSlots(Retired), matchAll).releaseWorkers {
		if worker.IsSingleResident && !a.Cohorts[Outgoing].IsEmpty() {
			worker.Assignment = Outgoing
		} else {
			a.assignIncoming(worker)
		}
	}
}

// growIncoming reassigns the workers that Outgoing does not need, until Incoming has slotLimit.
func (a allocator) growIncoming(slotLimit float64) {
	a.takeWorkers(slotLimit, a.getKeptSlots(), func(worker *Worker) bool { return matchVerified(worker) || a.Cohorts[Outgoing].IsEmpty() })
}

// getKeptSlots returns the slots that Outgoing cannot give up.
func (a allocator) getKeptSlots() float64 {
	neededSlots := a.getNeededSlots(Outgoing)
	if !a.Cohorts[Outgoing].IsEmpty() {
		// Workers that hold both versions have one set of slots.
		sharedSlots := a.sumSlots(func(worker *Worker) bool { return worker.isReady(Incoming) && worker.isReady(Outgoing) })
		neededSlots += getSharedNeed(a.getNeededSlots(Incoming), a.sumSlots(matchReady(Incoming)), sharedSlots) + a.sumAwaitedSlots()
	}
	return neededSlots
}

// takeWorkers reassigns eligible workers until Incoming has slotLimit, or Outgoing only keptSlots.
func (a allocator) takeWorkers(slotLimit, keptSlots float64, isEligible func(*Worker) bool) {
	plannedSlots := a.sumSlots(matchPlanned(Incoming))
	for worker := range a.newPool(Outgoing, keptSlots, isEligible).releaseWorkers {
		if plannedSlots >= slotLimit {
			return
		}
		a.assignIncoming(worker)
		plannedSlots += worker.Slots
	}
}

// sumAwaitedSlots returns one worker's slots for each site in which every worker still fetches Incoming. If the other
// sites took all of Outgoing's spare slots, such a site would spill its requests until the next round.
func (a allocator) sumAwaitedSlots() (slots float64) {
	awaitedSlots := make([]float64, len(a.Sites))
	for _, worker := range a.Workers {
		awaitedSlots[worker.SiteIndex] = max(awaitedSlots[worker.SiteIndex], worker.Slots)
	}
	for index, stagedSlots := range a.sumSlotsBySite(func(worker *Worker) bool { return worker.States[Incoming] != StateIncomplete }) {
		if stagedSlots == 0 {
			slots += awaitedSlots[index]
		}
	}
	return slots
}

// releaseEarly gives Incoming getEarlyReleaseSlots, although Outgoing needs them.
func (a allocator) releaseEarly(isEligible func(*Worker) bool) {
	if a.sumSlots(matchReturningAfterFailure) > 0 {
		return
	}
	slots := a.getEarlyReleaseSlots()
	pool := a.newPool(Outgoing, 1, isEligible)
	pool.regionBudgets = a.listRegionBudgets(Outgoing, 1) // advanceRegions decides whether a region's requests can wait.
	for worker := range pool.releaseWorkers {
		a.assignIncoming(worker)
		slots -= worker.Slots
		if slots <= 0 {
			return
		}
	}
}

// revokeDrains is restoreOutgoing for the workers that have not unloaded Outgoing. It leaves an early release alone,
// and the drains of a forced step, which are what makes the next forecast fit.
func (a allocator) revokeDrains() {
	if a.mayForceStep() && !a.IsBlocked {
		return
	}
	if a.sumSlots((*Worker).IsLoading) >= a.getEarlyReleaseSlots()+a.getLargestWorkerSlots(matchAll) {
		a.restoreOutgoing(func(worker *Worker) bool { return worker.IsSingleResident && worker.States[Outgoing] == StateDraining })
	}
}

// getSharedNeed returns the part of Incoming's neededSlots that only the sharedSlots among its readySlots can cover.
func getSharedNeed(neededSlots, readySlots, sharedSlots float64) float64 {
	return min(max(neededSlots-max(readySlots-sharedSlots, 0), 0), sharedSlots)
}

// assignPreviewWorker keeps Incoming on one worker, which measures the load time and serves previews.
func (a allocator) assignPreviewWorker() {
	switch untriedIndexes := a.listRequiredTrials(); {
	case len(a.listWorkers(matchAssignedIncoming)) > 0:
	case !a.IsBlocked && len(untriedIndexes) > 0 && slices.ContainsFunc(a.Sites, func(site Site) bool { return site.HasLoadedIncoming }):
		// A worker of another site may have just made room for these.
		a.takeWorkers(math.SmallestNonzeroFloat64, a.getKeptSlots(), matchUntriedWorker(untriedIndexes...))
	default:
		a.growIncoming(math.SmallestNonzeroFloat64)
	}
}

// withdrawPreload returns all of Incoming's workers but one to Outgoing.
func (a allocator) withdrawPreload() {
	assignedCount := len(a.listWorkers(matchAssignedIncoming))
	for worker := range a.newPool(Incoming, a.getNeededSlots(Incoming), matchSingleResident).releaseWorkers {
		assignedCount--
		if assignedCount < 1 {
			return
		}
		worker.Assignment = Outgoing
	}
}

// restoreOutgoing returns spare workers if the load has outgrown Outgoing. It starts
// below the margin, so that noise in the load does not make workers reload.
func (a allocator) restoreOutgoing(isEligible func(*Worker) bool) {
	if a.Cohorts[Outgoing].IsEmpty() {
		return
	}
	demand := a.SumDemand(a.Cohorts[Outgoing])
	hasRisen := demand.Current > demand.Smoothed+deviationCount*math.Sqrt(demand.Smoothed) || !a.isQueueShort()
	a.restoreOutgoingSlots(demand.GetStreamCount(), func(worker *Worker) bool {
		return isEligible(worker) && (worker.States[Outgoing] >= StateDraining || !worker.isPlanned(Incoming) || hasRisen)
	})
	// A peak that random arrivals explain, and that has built no queue, probably ends before a worker has loaded Outgoing again.
	a.restoreOutgoingSlots(demand.Smoothed, isEligible)
}

// getSufficientSlots returns the slots of Outgoing below which it gets workers back.
func (a allocator) getSufficientSlots(streamCount float64) float64 {
	return max(streamCount*(1+minSlackShare)*getSufficientShare(a.getDividedDuration(), routineDelay), 1)
}

func (a allocator) restoreOutgoingSlots(streamCount float64, isEligible func(*Worker) bool) {
	deficit := a.getSufficientSlots(streamCount) - a.sumSlots(matchPlanned(Outgoing))
	for worker := range a.newPool(Incoming, a.getNeededSlots(Incoming), isEligible).releaseWorkers {
		if deficit <= 0 {
			return
		}
		worker.Assignment = Outgoing
		deficit -= worker.Slots
	}
}

func matchSingleResident(worker *Worker) bool { return worker.IsSingleResident }

func matchAssignedIncoming(worker *Worker) bool { return worker.Assignment == Incoming }

func matchVerified(worker *Worker) bool { return worker.States[Incoming] >= StateVerified }

func (a allocator) assignIncoming(worker *Worker) {
	worker.Assignment, worker.PhaseDuration = Incoming, 0
}

func (a allocator) listWorkers(matches func(*Worker) bool) []*Worker {
	var workers []*Worker
	for index := range a.Workers {
		if worker := &a.Workers[index]; matches(worker) {
			workers = append(workers, worker)
		}
	}
	return workers
}
