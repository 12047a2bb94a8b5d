package planner

import (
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
	// isAhead means that Incoming's ready slots have room for a wave, so that the region waits for the rest of the fleet, for an unknown time.
	isAhead bool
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
		streamLimit := result.margin.getStreamLimit(result.sumSlots(matchReady(Incoming)))
		result.isAhead = !result.isFirstWave() && !result.isNegligible(result.selectCohorts(result.remaining, streamLimit))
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
