package planner

import (
	"math"
	"slices"
)

// generalFailureCount is the number of workers on which Incoming must fail to load before the version is taken for the cause.
const generalFailureCount = 3

// isFailureGeneral reports whether no further worker should try to load Incoming, in the whole fleet or in an unproven site.
func (p *planner) isFailureGeneral() bool {
	hasFailedAmong := func(isMember func(*Worker) bool) bool {
		workers := allocator{p}.listWorkers(isMember)
		hasUntriedWorker := slices.ContainsFunc(workers, func(worker *Worker) bool { return worker.States[Incoming] != StateFailed })
		if slices.ContainsFunc(workers, (*Worker).IsLoading) || len(workers) == 0 {
			return false
		}
		return !hasUntriedWorker || len(slices.DeleteFunc(workers, func(worker *Worker) bool { return !worker.HasFailedToLoad() })) >= generalFailureCount
	}
	return p.sumSlots(matchPlanned(Incoming))+p.sumSlots(matchIncomingSleeper) == 0 && hasFailedAmong(matchAll) || slices.ContainsFunc(p.listUnprovenSites(), func(siteIndex int) bool {
		return hasFailedAmong(func(worker *Worker) bool { return worker.SiteIndex == siteIndex })
	})
}

// matchFailedLoad matches a worker that serves nothing, because its only version is Incoming and has failed.
func matchFailedLoad(worker *Worker) bool {
	return worker.IsSingleResident && worker.Assignment == Incoming && worker.States[Incoming] == StateFailed
}

func matchReturningAfterFailure(worker *Worker) bool {
	return worker.HasFailedToLoad() && worker.isPlanned(Outgoing) && !worker.isReady(Outgoing)
}

func matchRetry(worker *Worker) bool { return worker.IsRetry }

// listUnprovenSites returns the indexes of the sites in which Incoming has failed to load, and has never loaded. Their other workers
// count toward the gate, but may have the same engine or hardware, and would all give up Outgoing after a wave.
func (p *planner) listUnprovenSites() (indexes []int) {
	readySlots := p.sumSlotsBySite(matchReady(Incoming))
	for index, failedSlots := range p.sumSlotsBySite(func(worker *Worker) bool { return worker.IsSingleResident && worker.HasFailedToLoad() }) {
		if failedSlots > 0 && readySlots[index] == 0 && !p.Sites[index].HasLoadedIncoming {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// markSiteTrials sets Worker.IsRetry for one other worker of each unproven site. While the gate is
// blocked it does nothing, because the rollout then depends on the failed workers themselves.
func (p *planner) markSiteTrials() {
	if p.IsBlocked || p.IsHeld || p.remaining.IsEmpty() {
		return
	}
	for _, siteIndex := range p.listUnprovenSites() {
		candidates := allocator{p}.listWorkers(func(worker *Worker) bool { return worker.SiteIndex == siteIndex && matchVerified(worker) })
		if len(candidates) > 0 && !slices.ContainsFunc(candidates, matchRetry) {
			candidates[max(slices.IndexFunc(candidates, (*Worker).IsLoading), 0)].IsRetry = true
		}
	}
}

// assignRetries gives Incoming the workers that should try it again, if Outgoing can spare them or mayReleaseEarly.
// Before the first wave, Incoming's other workers make room for them.
func (a allocator) assignRetries(mayReleaseEarly bool) {
	if a.sumSlots(matchRetry) == 0 {
		return
	}
	a.takeWorkers(math.Inf(1), a.getKeptSlots(), matchRetry)
	preloaded := a.listWorkers(func(worker *Worker) bool { return worker.IsSingleResident && worker.Assignment == Incoming })
	isOutgoingLoaded := a.sumSlots(matchPlanned(Outgoing)) == a.sumSlots(matchReady(Outgoing))
	switch {
	case slices.ContainsFunc(preloaded, matchRetry) || !a.isFirstWave():
	case len(preloaded) > 0:
		failedIndex := slices.IndexFunc(preloaded, matchFailedLoad)
		if isOutgoingLoaded && (failedIndex >= 0 || !slices.ContainsFunc(preloaded, (*Worker).IsLoading)) {
			preloaded[max(failedIndex, 0)].Assignment = Outgoing
		}
	case !mayReleaseEarly || !a.isQueueShort():
	case a.hasOnlyOneWorker():
		a.assignIncoming(&a.Workers[0])
	case isOutgoingLoaded:
		a.releaseEarly(matchRetry)
	}
}
