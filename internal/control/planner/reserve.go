package planner

import (
	"cmp"
	"slices"
)

// keepReserve keeps a version without cohorts loaded on enough workers for its open
// streams to resume after the loss of any one site or worker. It uses only slots that
// Incoming does not need for the whole load and the queue, so it delays no wave.
func (a allocator) keepReserve(role Role) {
	streamCount := a.countStreams(role)
	if streamCount == 0 || !a.Cohorts[role].IsEmpty() {
		return
	}
	spareSlots := a.sumSlots(matchPlanned(Incoming)) - a.margin.getSlots(a.totalStreams) - a.QueuedCount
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
