package planner

import (
	"cmp"
	"math"
	"slices"
)

// slowReloadRatio separates workers that restart, or wait for their streams, from those that only swap.
const slowReloadRatio = 2

// pool is the workers of one version, while some are taken from it.
type pool struct {
	allocator
	role Role
	// neededShare is the version's need as a share of all slots.
	neededShare float64
	// The slots above the version's need.
	spareReadySlots, sparePlannedSlots float64
	siteSlots, sitePlannedSlots        []float64
	// siteIncomingSlots has the slots that are ready for Incoming, or expected to be.
	siteIncomingSlots []float64
	// slowReloadTime is slowReloadRatio times the seconds that the fastest candidate takes.
	slowReloadTime float64
	// siteCandidates has the workers that each site can give up, in order of preference.
	siteCandidates [][]*Worker
	// regionBudgets is indexed by site. A pool that keeps less than the version needs keeps the same share in each region.
	regionBudgets []*regionBudget
}

func (a allocator) newPool(role Role, neededSlots float64, isEligible func(*Worker) bool) *pool {
	p := &pool{
		allocator:         a,
		role:              role,
		neededShare:       neededSlots / a.sumSlots(matchAll),
		spareReadySlots:   a.sumSlots(matchReady(role)) - neededSlots,
		sparePlannedSlots: a.sumSlots(matchPlanned(role)) - neededSlots,
		siteSlots:         a.sumSlotsBySite(matchAll),
		sitePlannedSlots:  a.sumSlotsBySite(matchPlanned(role)),
		siteIncomingSlots: a.sumSlotsBySite(matchReadyOrArriving),
		slowReloadTime:    math.Inf(1),
		siteCandidates:    make([][]*Worker, len(a.Sites)),
		regionBudgets:     a.listRegionBudgets(role, min(neededSlots/max(a.getNeededSlots(role), minDemand), 1)),
	}
	candidates := a.listWorkers(func(worker *Worker) bool {
		return worker.Assignment == role && !worker.HasStaleReport && isEligible(worker)
	})
	for _, worker := range candidates {
		p.slowReloadTime = min(p.slowReloadTime, slowReloadRatio*p.newReload(worker).getDuration())
	}
	// Routers put migrations on a site's first workers, so releasing the last ones moves no stream twice.
	slices.Reverse(candidates)
	slices.SortStableFunc(candidates, func(first, second *Worker) int {
		return cmp.Or(p.compareReleaseCosts(first, second), cmp.Compare(first.UnmovableStreamCount, second.UnmovableStreamCount))
	})
	for _, worker := range candidates {
		p.siteCandidates[worker.SiteIndex] = append(p.siteCandidates[worker.SiteIndex], worker)
	}
	return p
}

// compareReleaseCosts puts a worker that takes several times as long to reload after the others.
func (p *pool) compareReleaseCosts(first, second *Worker) int {
	isSlow := func(worker *Worker) float64 {
		return min(math.Floor(p.newReload(worker).getDuration()/p.slowReloadTime), 1)
	}
	return cmp.Or(cmp.Compare(p.getReleaseCost(first), p.getReleaseCost(second)), cmp.Compare(isSlow(first), isSlow(second)))
}

// getReleaseCost is lowest for a worker whose drain can be revoked. It is highest
// for one on which Incoming has failed, so that the error stays visible.
func (p *pool) getReleaseCost(worker *Worker) int {
	switch {
	case worker.isReady(p.role):
		return 2
	case p.role == Incoming && worker.States[Incoming] == StateFailed:
		return 3
	case slices.Contains(worker.States[:], StateDraining):
		return 0
	default:
		return 1
	}
}

// releaseWorkers iterates over the workers that the version can do without. The caller reassigns each, or stops.
func (p *pool) releaseWorkers(yield func(*Worker) bool) {
	// While no worker loads, the next wave may depend on any worker that the version can spare.
	isBalanceRequired := p.sumSlots((*Worker).IsLoading) > 0
	successor := p.newSuccessor()
	// No wave is about to relieve such a queue, so it waits for the workers that are loading Outgoing.
	hasQueue := p.role == Outgoing && p.isFirstWave() && !p.isQueueShort() && !p.IsRollback && !p.mayForceStep()
	for worker := p.takeCandidate(); worker != nil; worker = p.takeCandidate() {
		isReady, isPlanned := worker.isReady(p.role), worker.isPlanned(p.role)
		// A version without cohorts has no use for a worker that must load it first.
		isUseful := isPlanned && (!p.Cohorts[p.role].IsEmpty() || worker.States[p.role] >= StateDraining)
		if isReady && worker.Slots > p.spareReadySlots || isUseful && (worker.Slots > p.sparePlannedSlots || hasQueue) {
			continue
		}
		budget := p.regionBudgets[worker.SiteIndex]
		if !budget.canSpare(worker, isReady, isUseful) || isReady && !budget.lacksIncoming() && successor.canWaitFor(worker) {
			continue
		}
		if !p.isSiteAtNeededShare(worker.SiteIndex) {
			isBalanceRequired = true
		} else if isBalanceRequired && isPlanned {
			continue
		}
		if !yield(worker) {
			return
		}
		successor.addWorker(worker)
		budget.removeWorker(worker, isReady, isPlanned)
		if worker.Assignment == Incoming {
			p.siteIncomingSlots[worker.SiteIndex] += worker.Slots
		}
		if isReady {
			p.spareReadySlots -= worker.Slots
		}
		if isPlanned {
			p.sparePlannedSlots -= worker.Slots
			p.sitePlannedSlots[worker.SiteIndex] -= worker.Slots
		}
	}
}

// isSiteAtNeededShare reports whether a site has given up its part of Outgoing's spare slots. If it
// also gave up those of sites whose workers are larger or still staging, it would spill its traffic.
func (p *pool) isSiteAtNeededShare(siteIndex int) bool {
	return p.role == Outgoing && !p.Cohorts[Outgoing].IsEmpty() && p.getSiteShare(siteIndex) <= p.neededShare
}

// takeCandidate removes the best candidate of all sites, or returns nil.
func (p *pool) takeCandidate() *Worker {
	var best *Worker
	for _, candidates := range p.siteCandidates {
		if len(candidates) > 0 && (best == nil || p.compareCandidates(candidates[0], best) < 0) {
			best = candidates[0]
		}
	}
	if best != nil {
		p.siteCandidates[best.SiteIndex] = p.siteCandidates[best.SiteIndex][1:]
	}
	return best
}

// compareCandidates gives a version with cohorts the same share of every site, which
// bounds the loss when a site fails. Otherwise it prefers a site that must spill all new
// requests, and then the one with the most free slots, where the worker's streams can move within the site.
func (p *pool) compareCandidates(first, second *Worker) int {
	if isFirstAtShare := p.isSiteAtNeededShare(first.SiteIndex); isFirstAtShare != p.isSiteAtNeededShare(second.SiteIndex) {
		if isFirstAtShare {
			return 1
		}
		return -1
	}
	return cmp.Or(
		p.compareReleaseCosts(first, second),
		compareTrueFirst(p.role == Outgoing && p.regionBudgets[first.SiteIndex].lacksIncoming(), p.role == Outgoing && p.regionBudgets[second.SiteIndex].lacksIncoming()),
		cmp.Compare(p.getSiteShare(second.SiteIndex), p.getSiteShare(first.SiteIndex)),
		cmp.Compare(min(p.siteIncomingSlots[first.SiteIndex], 1), min(p.siteIncomingSlots[second.SiteIndex], 1)),
		cmp.Compare(p.getFreeSlots(second.SiteIndex), p.getFreeSlots(first.SiteIndex)),
	)
}

func (p *pool) getSiteShare(siteIndex int) float64 {
	if p.Cohorts[p.role].IsEmpty() {
		return 0
	}
	return p.sitePlannedSlots[siteIndex] / p.siteSlots[siteIndex]
}

func (p *pool) getFreeSlots(siteIndex int) float64 {
	return p.sitePlannedSlots[siteIndex] - p.Sites[siteIndex].StreamCounts[p.role]
}
