package planner

import "slices"

// regionBudget is what one region can give to a pool. Its methods accept nil, which limits nothing.
type regionBudget struct {
	spareReadySlots, sparePlannedSlots float64
	// missingSlots is what Incoming lacks for all of the region's demand, and its queue.
	missingSlots float64
}

// listRegionBudgets returns the budget of each site's region, if the version of role keeps keptShare of its need there. Sites of one region share it.
func (p *planner) listRegionBudgets(role Role, keptShare float64) []*regionBudget {
	budgets := make([]*regionBudget, len(p.Sites))
	for _, region := range p.regions {
		region.loadAssignments(p)
		keptSlots := keptShare * region.getNeededSlots(role)
		if region.isAhead && role == Outgoing {
			// No wave of its choice is about to end a queue, so the fallback margin does not apply.
			keptSlots = max(keptSlots, keptShare*region.newPreferredMargin().getSlots(region.SumDemand(region.remaining).GetStreamCount()))
		}
		if region.step.isForced && role == Outgoing {
			keptSlots = min(keptSlots, region.step.forced.keptSlots)
		} else if region.Cohorts[role].IsEmpty() && keptSlots < 1 {
			keptSlots = 0
		}
		budget := &regionBudget{
			spareReadySlots: region.sumSlots(matchReady(role)) - keptSlots, sparePlannedSlots: region.sumSlots(matchPlanned(role)) - keptSlots,
			missingSlots: region.margin.getSlots(region.totalStreams) + region.QueuedCount - region.sumSlots(matchPlanned(Incoming)),
		}
		for index := range region.Workers {
			budgets[region.Workers[index].SiteIndex] = budget
		}
	}
	return budgets
}

func (b *regionBudget) canSpare(worker *Worker, isReady, isUseful bool) bool {
	return b == nil || (!isReady || worker.Slots <= b.spareReadySlots) && (!isUseful || worker.Slots <= b.sparePlannedSlots)
}

// removeWorker follows the worker's new assignment.
func (b *regionBudget) removeWorker(worker *Worker, wasReady, wasPlanned bool) {
	if b == nil {
		return
	}
	if wasReady {
		b.spareReadySlots -= worker.Slots
	}
	if wasPlanned {
		b.sparePlannedSlots -= worker.Slots
	}
	if worker.Assignment == Incoming {
		b.missingSlots -= worker.Slots
	}
}

func (b *regionBudget) canSpareIncoming(worker *Worker) bool {
	return b == nil || b.missingSlots+worker.Slots <= 0
}

func (b *regionBudget) lacksIncoming() bool { return b != nil && b.missingSlots > 0 }

// sumRegionKeptSlots returns the slots of the whole workers that the regions cannot take from Outgoing before the next wave.
func (p *planner) sumRegionKeptSlots() (slots float64) {
	budgets := p.listRegionBudgets(Outgoing, 1)
	for _, region := range p.regions {
		mayReleaseEarly := region.step.forecast.needsEarlyRelease
		for _, worker := range slices.Backward(region.Workers) {
			switch budget := budgets[worker.SiteIndex]; {
			case !worker.IsSingleResident || !worker.isPlanned(Outgoing):
			case budget.canSpare(&worker, false, true) || mayReleaseEarly:
				budget.removeWorker(&worker, false, true)
				mayReleaseEarly = false
			default:
				slots += worker.Slots
			}
		}
	}
	return slots
}

// listUntriableSites returns the untried sites of the regions that cannot spare a worker for each of theirs.
// Turns would delay the region's requests, so such a site tries Incoming after the first wave, as a cold one does.
func (p *planner) listUntriableSites(untriedIndexes []int) (indexes []int) {
	if len(p.regions) == 0 {
		return nil
	}
	budgets, loadingSlots := p.listRegionBudgets(Outgoing, 1), p.sumSlotsBySite((*Worker).IsLoading)
	for _, index := range untriedIndexes {
		if budgets[index] == nil || loadingSlots[index] > 0 {
			continue
		}
		trial := &Worker{Slots: p.getLargestWorkerSlots(matchUntriedWorker(index))}
		if budgets[index].canSpare(trial, false, true) {
			budgets[index].removeWorker(trial, false, true)
		} else {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
