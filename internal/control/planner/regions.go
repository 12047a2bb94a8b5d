package planner

import (
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// Region is the demand that only the sites of one region can serve. It is also part of Fleet.Load.
type Region struct {
	Name core.RegionName
	Load *Load
}

// regionPlanner plans for the workers and the demand of one Region, as if they were a fleet.
type regionPlanner struct {
	*planner
	name core.RegionName
	// fleetIndexes has the index in Fleet.Workers of each of its workers.
	fleetIndexes []int
	step         nextStep
	stallReason  StallReason
}

// newRegionPlanners omits a region without workers, for which no plan can do anything.
func newRegionPlanners(fleet *Fleet, policy Policy) (regions []*regionPlanner) {
	for _, region := range fleet.Regions {
		result, part := &regionPlanner{name: region.Name}, *fleet
		part.Load, part.Regions, part.Workers, part.Sites = *region.Load, nil, nil, make([]Site, len(fleet.Sites))
		for index, site := range fleet.Sites {
			if site.Region == region.Name {
				site.StreamCounts = site.RegionalStreamCounts
				part.Sites[index] = site
			}
		}
		for index, worker := range fleet.Workers {
			if fleet.Sites[worker.SiteIndex].Region == region.Name {
				part.Workers, result.fleetIndexes = append(part.Workers, worker), append(result.fleetIndexes, index)
			}
		}
		if len(part.Workers) == 0 {
			continue
		}
		share := min(part.SumDemand(core.GetAllCohorts()).GetStreamCount()/max(fleet.SumDemand(core.GetAllCohorts()).GetStreamCount(), minDemand), 1)
		part.PrefillSlots, part.ColdPrefillSlots = share*fleet.PrefillSlots, share*fleet.ColdPrefillSlots
		result.planner = newPlanner(&part, policy)
		result.chooseRegionalStep()
		regions = append(regions, result)
	}
	return regions
}

// getRegionalShare returns the share of the demand that cannot leave its region.
func (p *planner) getRegionalShare() float64 {
	var streamCount float64
	for _, region := range p.Regions {
		streamCount += region.Load.SumDemand(core.GetAllCohorts()).GetStreamCount()
	}
	return min(streamCount/max(p.totalStreams, minDemand), 1)
}

// chooseRegionalStep leaves failures to the fleet's plan. A region's only worker reloads after the wave, because another region can prove Incoming.
func (r *regionPlanner) chooseRegionalStep() {
	r.step, r.stallReason = r.chooseStep()
	switch {
	case r.stallReason == StallFailure:
		r.stallReason = StallNone
	case r.hasOnlyOneWorker():
		r.step, r.stallReason = nextStep{}, StallNone
		if !r.remaining.IsEmpty() && !r.canQueue(r.totalStreams) {
			r.stallReason = StallLoad
		}
	}
}

// canQueue reports whether the region's requests can wait while its workers drain and reload, after a wave that gives Incoming movedDemand.
func (r *regionPlanner) canQueue(movedDemand float64) bool {
	delayLimit := r.getQueueLimit().Seconds()
	return r.mayForceStep() || r.newProjection(r.newFallbackMargin(), true).withDemand(movedDemand).predictDelay(delayLimit) <= delayLimit
}

// findStalledRegion returns a region for which no sequence of waves fits, or nil.
func (p *planner) findStalledRegion() *regionPlanner {
	if index := slices.IndexFunc(p.regions, func(region *regionPlanner) bool { return region.stallReason != StallNone }); index >= 0 {
		return p.regions[index]
	}
	return nil
}

// loadAssignments returns an allocator for the region's workers, with the assignments that they have in fleet.
func (r *regionPlanner) loadAssignments(fleet *planner) allocator {
	for index, fleetIndex := range r.fleetIndexes {
		r.Workers[index] = fleet.Workers[fleetIndex]
	}
	return allocator{r.planner}
}

// storeAssignments is the inverse of loadAssignments.
func (r *regionPlanner) storeAssignments(fleet *planner) {
	for index, fleetIndex := range r.fleetIndexes {
		fleet.Workers[fleetIndex] = r.Workers[index]
	}
}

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

// advanceRegions starts the reloads without which a region could take no further cohort, although the fleet's plan does not need them.
func (a allocator) advanceRegions(step nextStep) {
	for _, region := range a.regions {
		regional := region.loadAssignments(a.planner)
		switch needsEarlyRelease := region.step.forecast.needsEarlyRelease; {
		case region.step.isForced && a.mayForceStep():
			regional.takeForcedSlots(region.step.forced)
		case region.sumSlots((*Worker).IsLoading) > 0 || !region.isQueueShort() || !a.isQueueShort():
		case needsEarlyRelease || region.sumSlots(matchPlanned(Incoming)) == 0:
			keptSlots := regional.getKeptSlots()
			if needsEarlyRelease || region.step.isForced {
				keptSlots = 1
			}
			regional.takeProofWorker(keptSlots, func(worker *Worker) bool { return matchVerified(worker) && a.canSpareForRegion(worker, step) })
		}
		region.storeAssignments(a.planner)
	}
}

// applyRegionLimits cuts the wave of plan to what every region can take. If that is nothing, and no worker is loading, waiting cannot help.
// The regions then use the fleet's margin, or else the routers' queue, or else the rollout stalls.
func (a allocator) applyRegionLimits(plan *Plan) {
	wave := plan.Wave
	limited, region := a.limitWave(wave, false)
	if plan.Wave = limited; region == nil || !limited.IsEmpty() || a.isReloading() {
		return
	}
	budgets, keptSlots := a.listRegionBudgets(Outgoing, 1), a.getSufficientSlots(a.SumDemand(a.remaining).GetStreamCount())
	pool := a.newPool(Outgoing, keptSlots, func(worker *Worker) bool { return matchVerified(worker) && budgets[worker.SiteIndex].lacksIncoming() })
	pool.regionBudgets = budgets
	for worker := range pool.releaseWorkers {
		a.assignIncoming(worker)
	}
	if a.isReloading() || slices.ContainsFunc(a.regions, func(region *regionPlanner) bool { return !region.isQueueShort() }) {
		return
	}
	if plan.Wave, region = a.limitWave(wave, true); plan.Wave.IsEmpty() && plan.StallReason == StallNone {
		plan.StallReason, plan.StalledRegion = StallLoad, region.name
	}
}

// isReloading reports whether any worker has yet to load the version that it is assigned.
func (p *planner) isReloading() bool {
	return p.sumSlots(func(worker *Worker) bool {
		return worker.IsLoading() || worker.isPlanned(Outgoing) && !worker.isReady(Outgoing)
	}) > 0
}

// canSpareForRegion reports whether the fleet's other requests have enough slots without worker, or can wait for its reload.
func (a allocator) canSpareForRegion(worker *Worker, step nextStep) bool {
	return a.sumSlots(matchReady(Outgoing))-worker.Slots >= a.getSufficientSlots(a.SumDemand(a.remaining).GetStreamCount()) ||
		a.canReleaseForTrial(worker) || step.forecast.needsEarlyRelease && a.sumSlots((*Worker).IsLoading) == 0
}

// restoreRegions is restoreOutgoing in each region, for a plan in which no wave is near.
func (a allocator) restoreRegions() {
	for _, region := range a.regions {
		region.loadAssignments(a.planner).restoreOutgoing(matchSingleResident)
		region.storeAssignments(a.planner)
	}
}

// getDemandLimit returns the demand that the region's Incoming may have after a wave, or a negative value if it must get no further cohort.
func (r *regionPlanner) getDemandLimit(isLastWave bool) float64 {
	isReady := r.sumSlots(matchReady(Incoming)) > 0
	switch {
	case r.stallReason != StallNone:
	case r.hasOnlyOneWorker() && (isLastWave || r.mayForceStep()), r.step.isForced && !r.selectForcedWave(r.step.forced).IsEmpty():
		return math.Inf(1)
	case isReady && !r.step.isForced:
		remaining := r.remaining.Subtract(r.selectWave(r.step.forecast))
		if remaining.IsEmpty() {
			return math.Inf(1)
		}
		return max(r.getMovedDemand(remaining), r.newProjection(r.margin, false).advanceWithoutWave(activationDelay).findDemandLimit())
	}
	if isReady {
		return r.margin.getStreamLimit(r.sumSlots(matchReady(Incoming)))
	}
	return -1
}

// limitWave returns the part of wave that every region can take. It is empty rather than negligible, or than a split of a step that will soon fit.
// With mayQueue, a region takes a wave for which its requests can wait. limiting is the last region that has cut the wave, or nil.
func (p *planner) limitWave(wave core.CohortSet, mayQueue bool) (limited core.CohortSet, limiting *regionPlanner) {
	if wave.IsEmpty() {
		return wave, nil
	}
	limited, isLastWave := wave, p.remaining.Subtract(wave).IsEmpty()
	for _, region := range p.regions {
		region.loadAssignments(p)
		demandLimit := region.getDemandLimit(isLastWave)
		if demand := region.getMovedDemand(region.remaining.Subtract(limited)); demand <= demandLimit || mayQueue && region.canQueue(demand) {
			continue
		}
		limiting = region
		if p.needsCanary() || isLastWave && p.reloadTime <= briefReloadTime && region.sumSlots((*Worker).isArriving) > 0 {
			return core.CohortSet{}, region
		}
		// selectCohorts counts every cohort that is no candidate as moved.
		deferred := region.remaining.Subtract(limited)
		limited = region.selectCohorts(limited, demandLimit+region.SumDemand(deferred).GetStreamCount())
	}
	isNegligible := p.isNegligible(limited) && !slices.ContainsFunc(p.regions, func(region *regionPlanner) bool { return !region.isNegligible(limited) })
	if limited != wave && isNegligible {
		return core.CohortSet{}, limiting
	}
	return limited, limiting
}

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
