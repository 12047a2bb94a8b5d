package planner

import "slices"

// regionPreparer is the preparer of one region.
type regionPreparer struct {
	*preparer
	region *regionPlanner
	// isNeeded means that the region's own demand needs a preparation.
	isNeeded bool
}

func (p *planner) newRegionPreparers() (preparers []regionPreparer) {
	for _, region := range p.regions {
		preparers = append(preparers, regionPreparer{region.loadAssignments(p).newPreparer(), region, region.needsPreparation(region.stallReason, region.step)})
	}
	return preparers
}

func (p *planner) needsRegionalPreparation(stallReason StallReason) bool {
	return stallReason != StallFailure && slices.ContainsFunc(p.regions, func(region *regionPlanner) bool { return region.needsPreparation(region.stallReason, region.step) })
}

// listStartBudgets is listRegionBudgets for the starts of a preparation, which keeps a smaller margin.
func (p *preparer) listStartBudgets() []*regionBudget {
	budgets := make([]*regionBudget, len(p.Sites))
	for _, own := range p.regionPreparers {
		own.region.loadAssignments(p.planner)
		budget := &regionBudget{spareReadySlots: own.getReadySpareSlots()}
		for index := range own.Workers {
			budgets[own.Workers[index].SiteIndex] = budget
		}
	}
	return budgets
}

// canEverStart reports whether the region of worker could spare it, if all of its other workers served Outgoing.
func (p *preparer) canEverStart(worker *Worker) bool {
	return !slices.ContainsFunc(p.regionPreparers, func(own regionPreparer) bool {
		return own.region.name == p.Sites[worker.SiteIndex].Region && own.totalSlots-worker.Slots < own.keptSlots
	})
}

// extendPreparation makes preparation last as long as that of any region.
func (p *preparer) extendPreparation(preparation Preparation) Preparation {
	var missingSlots float64
	for _, own := range p.regionPreparers {
		if own.isNeeded {
			regional := own.estimatePreparation()
			preparation.RoundCount, preparation.TimeLeft = max(preparation.RoundCount, regional.RoundCount), max(preparation.TimeLeft, regional.TimeLeft)
			missingSlots += max(regional.RequiredSlots-regional.PreparedSlots, 0)
		}
	}
	if missingSlots > 0 {
		preparation.RequiredSlots = max(preparation.RequiredSlots, preparation.PreparedSlots+missingSlots)
	}
	return preparation
}

// prepareRegions follows the fleet's turn. Each region that still lacks prepared workers takes its own, within the fleet's
// spare slots, and each makes room for the starts that it or the fleet is waiting for. It returns the slots that the regions lack.
func (p *preparer) prepareRegions() (missingSlots float64) {
	for _, own := range p.regionPreparers {
		own.region.loadAssignments(p.planner)
		if isShort := own.relieveOutgoing(); !isShort {
			var ownSlots float64
			if own.isNeeded && own.estimatePreparation().RoundCount > 0 {
				own.startEngines(min(own.getReadySpareSlots(), p.getReadySpareSlots()))
				ownSlots = max(own.getMissingSlots(), 0)
			}
			own.returnPreparedWorkers(min(max(ownSlots, p.getMissingSlots()), sumWorkerSlots(own.listCandidates())))
			missingSlots += ownSlots
		}
		own.region.storeAssignments(p.planner)
	}
	return missingSlots
}
