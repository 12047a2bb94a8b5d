package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// listUntriedSites returns the indexes of the sites that pass the gate although none of their workers has loaded Incoming.
// If it fails there after the first wave, their workers give up Outgoing and then serve nothing.
func (p *planner) listUntriedSites() (indexes []int) {
	if !p.isFirstWave() || p.remaining.IsEmpty() {
		return nil
	}
	loadedSlots := p.sumSlotsBySite(func(worker *Worker) bool { return worker.States[Incoming] >= StateDraining })
	for index, slots := range p.sumSlotsBySite(matchSingleResident) {
		if slots > 0 && loadedSlots[index] == 0 && !p.Sites[index].HasLoadedIncoming && !p.isSiteCold(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// isSiteCold reports whether a site is still starting its engines for Outgoing, as after a power loss, while the fleet only swaps. It has
// no capacity that a failure of Incoming could cost, so it tries Incoming after the first wave instead of delaying that by a start.
func (p *planner) isSiteCold(siteIndex int) bool {
	isStarting := false
	for index := range p.Workers {
		if worker := &p.Workers[index]; worker.SiteIndex == siteIndex {
			if slices.Max(worker.States[:]) >= StateDraining || worker.LoadDuration.Seconds() <= slowReloadRatio*p.reloadTime {
				return false
			}
			isStarting = isStarting || worker.isPlanned(Outgoing) && !worker.HasFailedToLoad()
		}
	}
	return isStarting
}

// listRequiredTrials returns the untried sites that the first wave must wait for. A rollback does not wait for those that have served Incoming.
func (p *planner) listRequiredTrials() []int {
	indexes := slices.DeleteFunc(p.listUntriedSites(), func(index int) bool { return p.Sites[index].HasServedIncoming })
	untriableIndexes := p.listUntriableSites(indexes)
	return slices.DeleteFunc(indexes, func(index int) bool { return slices.Contains(untriableIndexes, index) })
}

// isOnTrial reports whether worker is loading Incoming, and is not so late that another worker of its site should try.
func (p *planner) isOnTrial(worker *Worker) bool {
	return worker.IsLoading() && matchVerified(worker) &&
		(worker.PhaseDuration-overdueDrainTime).Seconds() <= slowReloadRatio*max(p.reloadTime, p.newReload(worker).getDuration())
}

// listTrialCandidates returns the smallest fast worker of each of the sites with untriedIndexes whose trial has not started.
// A trial that ends much later than such a worker's would, as that of a restarting worker, does not count.
func (a allocator) listTrialCandidates(untriedIndexes []int) (candidates []*Worker) {
	for _, index := range untriedIndexes {
		timeLimit := a.getTrialTimeLimit(index)
		trialSlots := a.sumSlots(func(worker *Worker) bool {
			return worker.SiteIndex == index && a.isOnTrial(worker) && (worker.LoadDuration-worker.PhaseDuration).Seconds() <= timeLimit
		})
		if workers := a.listWorkers(a.matchFastUntriedWorker(index)); trialSlots == 0 && len(workers) > 0 {
			candidates = append(candidates, slices.MinFunc(workers, func(first, second *Worker) int { return cmp.Compare(first.Slots, second.Slots) }))
		}
	}
	return candidates
}

// getTrialTimeLimit returns slowReloadRatio times the seconds that the fastest untried worker of a site takes to reload, or the fleet's reload if that is longer.
func (a allocator) getTrialTimeLimit(siteIndex int) float64 {
	seconds := math.Inf(1)
	for _, worker := range a.listWorkers(matchUntriedWorker(siteIndex)) {
		seconds = min(seconds, a.newReload(worker).getDuration())
	}
	return slowReloadRatio * max(seconds, a.reloadTime)
}

// matchFastUntriedWorker matches the untried workers of a site that load within getTrialTimeLimit.
func (a allocator) matchFastUntriedWorker(siteIndex int) func(*Worker) bool {
	isUntried, timeLimit := matchUntriedWorker(siteIndex), a.getTrialTimeLimit(siteIndex)
	return func(worker *Worker) bool { return isUntried(worker) && worker.LoadDuration.Seconds() <= timeLimit }
}

// matchUntriedWorker matches the workers that can try Incoming for the sites with untriedIndexes.
func matchUntriedWorker(untriedIndexes ...int) func(*Worker) bool {
	return func(worker *Worker) bool {
		return slices.Contains(untriedIndexes, worker.SiteIndex) && worker.IsSingleResident && worker.Assignment == Outgoing && matchVerified(worker)
	}
}

// assignTrials gives Incoming one worker of each site that must try it, as far as Outgoing can spare them. It reports whether that has cut into Outgoing's margin.
func (a allocator) assignTrials() (isShort bool) {
	candidates, keptSlots := a.listTrialCandidates(a.listRequiredTrials()), a.getProofKeptSlots()
	candidateSlots := sumWorkerSlots(candidates)
	switch remainingSlots := a.sumSlots(matchReady(Outgoing)) - candidateSlots; {
	case remainingSlots >= keptSlots || len(candidates) == 0:
	case a.reloadTime <= briefReloadTime && a.isQueueShort() && remainingSlots >= a.getSufficientSlots(a.totalStreams):
		// The wave follows this reload, and its queue delays requests less than a further turn delays the rollout.
		keptSlots, isShort = remainingSlots, true
	case a.sumSlots(matchPlanned(Outgoing))-candidateSlots < keptSlots:
		// No wave relieves Outgoing after this turn, so its queue cannot cover random arrivals.
		keptSlots = max(keptSlots, a.newMinimalMargin(routineDelay).getSlots(a.totalStreams))
	}
	a.takeTrialWorkers(candidates, keptSlots)
	return isShort
}

// assignSpareTrials starts the trials that fit within Outgoing's margin, for a wave that cannot follow them at once, or need not wait for them.
func (a allocator) assignSpareTrials(untriedIndexes []int) {
	a.takeTrialWorkers(a.listTrialCandidates(untriedIndexes), max(a.getProofKeptSlots(), a.newPreferredMargin().getSlots(a.totalStreams)))
}

func (a allocator) takeTrialWorkers(candidates []*Worker, keptSlots float64) {
	for _, candidate := range candidates {
		a.takeProofWorker(keptSlots, a.matchFastUntriedWorker(candidate.SiteIndex))
	}
}

// planTrials starts the trials. If Outgoing cannot spare a worker for each, the sites take turns.
// It returns false if the ordinary plan applies, whose wave waits while plan.UntriedSiteIndexes is not empty.
func (a allocator) planTrials(plan *Plan, isShedding bool) (isFinal bool) {
	isShort := a.assignTrials()
	if a.IsRollback {
		// Workers that are starting could otherwise take a site's whole share, and its first swap would follow the wave.
		startingSlots := a.sumSlotsBySite(func(worker *Worker) bool { return worker.isPlanned(Outgoing) && !worker.isReady(Outgoing) })
		a.assignSpareTrials(slices.DeleteFunc(a.listUntriedSites(), func(index int) bool { return startingSlots[index] == 0 }))
	}
	plan.UntriedSiteIndexes = a.listRequiredTrials()
	if isShedding {
		// Turns would prolong the refusals, so only the trials that have started count.
		trialSlots := a.sumSlotsBySite(a.isOnTrial)
		plan.UntriedSiteIndexes = slices.DeleteFunc(plan.UntriedSiteIndexes, func(index int) bool { return trialSlots[index] == 0 })
		return false
	}
	if candidates := a.listTrialCandidates(plan.UntriedSiteIndexes); len(candidates) > 0 && len(a.Workers) > 1 {
		a.startNextTurn(plan, candidates)
		return true
	}
	trialSeconds := a.estimateTrialTime(plan.UntriedSiteIndexes)
	plan.TimeLeft = max(plan.TimeLeft, toDuration(trialSeconds))
	if trialSeconds <= slowReloadRatio*a.reloadTime {
		return isShort
	}
	// Outgoing's margin covers a shortage only for about one reload.
	a.restoreOutgoing(matchTriedWorker(plan.UntriedSiteIndexes))
	return true
}

func sumWorkerSlots(workers []*Worker) (slots float64) {
	for _, worker := range workers {
		slots += worker.Slots
	}
	return slots
}

// estimateTrialTime returns the seconds until each of the sites with siteIndexes has its first result.
func (a allocator) estimateTrialTime(siteIndexes []int) (seconds float64) {
	for _, index := range siteIndexes {
		siteSeconds := math.Inf(1)
		for _, worker := range a.listWorkers(func(worker *Worker) bool { return worker.SiteIndex == index && worker.IsLoading() }) {
			siteSeconds = min(siteSeconds, worker.estimateLoadTimeLeft())
		}
		if !math.IsInf(siteSeconds, 1) {
			seconds = max(seconds, siteSeconds)
		}
	}
	return seconds
}

// matchTriedWorker matches the single-resident workers outside the sites with untriedIndexes, and those that have failed.
func matchTriedWorker(untriedIndexes []int) func(*Worker) bool {
	return func(worker *Worker) bool {
		return worker.IsSingleResident && (!slices.Contains(untriedIndexes, worker.SiteIndex) || matchFailedLoad(worker))
	}
}

// startNextTurn returns the workers of tried sites to Outgoing, so that it can spare candidates.
// If it has all of its workers and still cannot, it releases one early.
func (a allocator) startNextTurn(plan *Plan, candidates []*Worker) {
	candidateSlots := sumWorkerSlots(candidates)
	// The candidates may wait only for workers that still load Outgoing.
	a.takeWorkers(a.getPreloadSlotLimit(), a.getKeptSlots()+candidateSlots, matchUntriedWorker(plan.UntriedSiteIndexes...))
	// A worker that is restarting would make room only long after the others.
	isSlow := func(worker *Worker) bool {
		return !worker.isReady(Outgoing) && worker.States[Incoming] < StateDraining && worker.LoadDuration.Seconds() > slowReloadRatio*a.reloadTime
	}
	spareSlots := a.sumSlots(func(worker *Worker) bool { return worker.isPlanned(Outgoing) && !isSlow(worker) }) - a.getKeptSlots()
	isTried := matchTriedWorker(plan.UntriedSiteIndexes)
	turnCount := math.Ceil(candidateSlots / max(spareSlots+a.sumSlots(matchAssignedIncoming), a.getLargestWorkerSlots(matchAll)))
	plan.TimeLeft += toDuration(2 * turnCount * a.reloadTime)
	for worker := range a.newPool(Incoming, 0, func(worker *Worker) bool { return isTried(worker) && (!isSlow(worker) || matchFailedLoad(worker)) }).releaseWorkers {
		if spareSlots >= candidateSlots {
			break
		}
		worker.Assignment = Outgoing
		spareSlots += worker.Slots
	}
	isReloading := a.sumSlots(a.isOnTrial) > 0 || a.sumSlots(matchPlanned(Outgoing)) > a.sumSlots(matchReady(Outgoing))
	if isReloading || !a.isQueueShort() {
		return
	}
	candidate := slices.MinFunc(candidates, func(first, second *Worker) int { return cmp.Compare(first.Slots, second.Slots) })
	if !a.canReleaseForTrial(candidate) {
		plan.StallReason = StallTrial
	} else if !candidate.HasStaleReport {
		a.assignIncoming(candidate)
	}
}

// canReleaseForTrial reports whether Outgoing's requests can wait while candidate loads Incoming, and then Outgoing again.
func (a allocator) canReleaseForTrial(candidate *Worker) bool {
	slots := a.sumSlots(matchReady(Outgoing)) - candidate.Slots
	shortageShare := max(1-a.newFallbackMargin().getStreamLimit(slots)/max(a.totalStreams, minDemand), 0)
	return slots >= 1 && 2*shortageShare*(a.newReload(candidate).getDuration()+a.meanDuration) <= a.getQueueLimit().Seconds()
}

// awaitsSiteVerdict reports whether the first worker of an untried site is about to load Incoming or to fail.
// A rollback that the ready workers can carry waits only briefly for that.
func (p *planner) awaitsSiteVerdict(wave core.CohortSet) bool {
	untriedIndexes, timeLimit := p.listUntriedSites(), slowReloadRatio*p.reloadTime
	if p.IsRollback && p.SumDemand(wave).GetStreamCount() <= p.sumSlots(matchReady(Incoming)) {
		timeLimit = min(timeLimit, briefReloadTime)
	}
	return p.sumSlots(func(worker *Worker) bool {
		return slices.Contains(untriedIndexes, worker.SiteIndex) && worker.isArriving() && matchVerified(worker) && worker.estimateLoadTimeLeft() <= timeLimit
	}) > 0
}
