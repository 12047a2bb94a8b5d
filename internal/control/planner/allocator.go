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
func (a allocator) growIncoming(slotLimit float64, isShedding bool) {
	neededSlots := a.getNeededSlots(Outgoing)
	if !a.Cohorts[Outgoing].IsEmpty() {
		// Workers that hold both versions have one set of slots.
		sharedSlots := a.sumSlots(func(worker *Worker) bool { return worker.isReady(Incoming) && worker.isReady(Outgoing) })
		exclusiveSlots := a.sumSlots(matchReady(Incoming)) - sharedSlots
		neededSlots += min(max(a.getNeededSlots(Incoming)-exclusiveSlots, 0), sharedSlots)
	}
	if isShedding {
		neededSlots = 0
	}
	isEligible := func(worker *Worker) bool {
		return worker.States[Incoming] >= StateVerified || a.Cohorts[Outgoing].IsEmpty()
	}
	plannedSlots := a.sumSlots(matchPlanned(Incoming))
	for worker := range a.newPool(Outgoing, neededSlots, isEligible).releaseWorkers {
		if plannedSlots >= slotLimit {
			return
		}
		a.assignIncoming(worker)
		plannedSlots += worker.Slots
	}
}

// assignTrialWorker keeps Incoming on one worker, which measures the reload and serves previews.
func (a allocator) assignTrialWorker() {
	assignedCount := len(a.listWorkers(func(worker *Worker) bool { return worker.Assignment == Incoming }))
	if assignedCount == 0 {
		a.growIncoming(math.SmallestNonzeroFloat64, false)
	}
	if !a.ShouldWithdraw {
		return
	}
	for worker := range a.newPool(Incoming, a.getNeededSlots(Incoming), matchSingleResident).releaseWorkers {
		if assignedCount--; assignedCount < 1 {
			return
		}
		worker.Assignment = Outgoing
	}
}

// restoreOutgoing returns spare workers if the load has outgrown Outgoing. It starts at
// half of the required margin, so that noise in the load does not make workers reload.
func (a allocator) restoreOutgoing(isEligible func(*Worker) bool) {
	if a.Cohorts[Outgoing].IsEmpty() {
		return
	}
	streamCount := a.SumDemand(a.Cohorts[Outgoing]).GetStreamCount()
	deficit := (streamCount+newRequiredMargin(a.SlackShare).getSlots(streamCount))/2 - a.sumSlots(matchPlanned(Outgoing))
	for worker := range a.newPool(Incoming, a.getNeededSlots(Incoming), isEligible).releaseWorkers {
		if deficit <= 0 {
			return
		}
		worker.Assignment = Outgoing
		deficit -= worker.Slots
	}
}

func matchSingleResident(worker *Worker) bool { return worker.IsSingleResident }

func (a allocator) assignIncoming(worker *Worker) {
	worker.Assignment, worker.TimeUntilReady = Incoming, a.ReloadDuration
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
