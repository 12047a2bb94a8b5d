package planner

import (
	"cmp"
	"slices"
)

// keepReserve keeps a version without cohorts loaded on enough workers for its open
// streams to resume after the loss of any one site or worker. It uses only slots that
// Incoming does not need for the whole load and the queue, so it delays no wave.
// Regional streams resume only in their region, so each region keeps its own first.
func (a allocator) keepReserve(role Role) {
	for _, region := range a.regions {
		region.loadAssignments(a.planner).retainWorkers(role, min(region.getReserveLimit(), a.getReserveLimit()))
		region.storeAssignments(a.planner)
	}
	a.retainWorkers(role, a.getReserveLimit())
}

func (p *planner) getReserveLimit() (slots float64) {
	return p.sumSlots(matchPlanned(Incoming)) - p.margin.getSlots(p.totalStreams) - p.QueuedCount
}

// retainWorkers is keepReserve for up to spareSlots.
func (a allocator) retainWorkers(role Role, spareSlots float64) {
	streamCount := a.countStreams(role)
	if streamCount == 0 || !a.Cohorts[role].IsEmpty() {
		return
	}
	totalSlots := a.sumSlotsBySite(matchAll)
	for {
		plannedSlots, siteSlots := a.sumSlots(matchPlanned(role)), a.sumSlotsBySite(matchPlanned(role))
		largestSiteIndex := slices.Index(siteSlots, slices.Max(siteSlots))
		survivesSiteLoss := plannedSlots-siteSlots[largestSiteIndex] >= streamCount
		survivesWorkerLoss := plannedSlots-a.getLargestWorkerSlots(matchPlanned(role)) >= streamCount
		incomingSlots, regionBudgets := a.sumSlotsBySite(matchReadyOrArriving), a.listRegionBudgets(role, 0)
		candidates := a.listWorkers(func(worker *Worker) bool {
			isUseful := !survivesWorkerLoss || !survivesSiteLoss && worker.SiteIndex != largestSiteIndex
			// A site of several workers would spill all of its new requests without this one.
			isNeeded := incomingSlots[worker.SiteIndex] == worker.Slots && worker.isArriving() && totalSlots[worker.SiteIndex] > worker.Slots
			return isUseful && !isNeeded && worker.Slots <= spareSlots && regionBudgets[worker.SiteIndex].canSpareIncoming(worker) && worker.canRetain(role)
		})
		if len(candidates) == 0 {
			return
		}
		// A ready worker was in the previous plan's reserve, so preferring it keeps the plans stable.
		worker := slices.MinFunc(candidates, func(first, second *Worker) int {
			return cmp.Or(cmp.Compare(second.States[role], first.States[role]), cmp.Compare(siteSlots[first.SiteIndex], siteSlots[second.SiteIndex]))
		})
		worker.Assignment = role
		spareSlots -= worker.Slots
	}
}

// canRetain reports whether a worker of Incoming can be assigned role without a reload.
// A single-resident worker that has begun to drain may have unloaded since its report.
func (w *Worker) canRetain(role Role) bool {
	if w.Assignment != Incoming || w.isPlanned(role) {
		return false
	}
	if w.IsSingleResident {
		return w.States[role] == StateReady && !w.HasStaleReport
	}
	return w.States[role] >= StateDraining
}
