package planner

import (
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// advanceRegions starts the reloads without which a region could take no further cohort, although the fleet's plan does not need them.
// A region that is ahead takes workers back if its load has outgrown Outgoing.
func (a allocator) advanceRegions(step nextStep) {
	for _, region := range a.regions {
		regional := region.loadAssignments(a.planner)
		switch needsEarlyRelease := region.step.forecast.needsEarlyRelease; {
		case region.step.isForced && a.mayForceStep():
			regional.takeForcedSlots(region.step.forced)
		case region.isAhead:
			regional.restoreOutgoing(func(worker *Worker) bool {
				return worker.IsSingleResident && (worker.States[Outgoing] == StateDraining || !region.isQueueShort())
			})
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
