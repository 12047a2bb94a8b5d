package planner

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Above the required slots, extraStartShare of them and extraDeviationCount standard deviations of random arrivals
	// are started, so that a failed start or the noise of the load costs no further round.
	extraStartShare, extraDeviationCount = 0.03, 2
	// Starts are aborted once Outgoing's slots fall below minServedShare of the mean demand, or its requests wait for maxPreparationDelay.
	// Random arrivals reach the latter in about a third of the rollouts. A larger margin costs more starts than it saves (journal/preparation.md).
	minServedShare      = 0.95
	maxPreparationDelay = time.Second
	// riseDeviationCount is the standard deviations of random arrivals above which the load has risen.
	riseDeviationCount = 1.5
)

// Preparation is the progress of a release whose engines are started and put to sleep before any client moves.
type Preparation struct {
	// PreparedSlots can serve Incoming without a start, and the preparation ends when they reach RequiredSlots.
	PreparedSlots, RequiredSlots float64
	// RoundCount is how many starts must still follow each other, and TimeLeft is their duration.
	RoundCount int
	TimeLeft   time.Duration
	// AwaitsWake means that only a trial of a wake is left.
	AwaitsWake bool
}

// IsRunning is false for a plan that prepares nothing.
func (p Preparation) IsRunning() bool { return p.RoundCount > 0 || p.AwaitsWake }

// preparer computes the preparation phase of one Plan.
type preparer struct {
	allocator
	// keptSlots serve Outgoing. They include no margin for the loss of a site, because the other workers return within one wake.
	keptSlots float64
	// requiredSlots do include it, because after the cutover further capacity takes a start.
	requiredSlots float64
	// targetSlots are started, and are at least requiredSlots.
	targetSlots     float64
	totalSlots      float64
	regionPreparers []regionPreparer
}

// prepare lets spare workers take turns to start Incoming's engine, while all clients stay on Outgoing. It returns false, and changes
// nothing, if the release needs no preparation, if enough workers are prepared, or if no further one can be.
func (a allocator) prepare(plan *Plan, step nextStep) (isFinal bool) {
	if !a.needsPreparation(plan.StallReason, step) && !a.needsRegionalPreparation(plan.StallReason) {
		return false
	}
	p := a.newPreparer()
	preparation := p.extendPreparation(p.estimatePreparation())
	if preparation.AwaitsWake = preparation.RoundCount == 0 && p.canTryWake(); !preparation.IsRunning() {
		return false
	}
	p.returnFailedWorkers()
	switch {
	case p.relieveOutgoing():
	case preparation.AwaitsWake:
		p.tryWakes(math.Inf(1))
	default:
		p.tryWakes(math.SmallestNonzeroFloat64)
		p.startEngines(p.getReadySpareSlots())
		regionalSlots := p.prepareRegions()
		p.returnPreparedWorkers(min(max(p.getMissingSlots(), regionalSlots), sumWorkerSlots(p.listCandidates())))
	}
	*plan = Plan{Workers: a.Workers, Preparation: preparation, RoundCount: 1, TimeLeft: preparation.TimeLeft + p.getSwitchDuration()}
	return true
}

// needsPreparation is false for a rollback whose waves fit, and for a forced step from a failing version, because both relieve clients sooner.
func (p *planner) needsPreparation(stallReason StallReason, step nextStep) bool {
	isUrgent := p.IsRollback && stallReason != StallLoad || step.isForced && (p.MustShed || p.Slowdown > 1)
	if !p.isFirstWave() || p.remaining.IsEmpty() || p.IsHeld || stallReason == StallFailure || isUrgent {
		return false
	}
	return p.sumSlots(func(worker *Worker) bool { return worker.CanSleep }) > 0 && p.sumSlots((*Worker).loadsInPlace) < max(p.totalStreams, 1)
}

// getMeanCount omits the noise of random arrivals, which a round of starts outlasts, but follows a rise that they do not explain.
func (d Demand) getMeanCount() float64 {
	return max(d.Smoothed, d.Current-riseDeviationCount*math.Sqrt(d.Current))
}

// GetRiseShare returns the part of the current demand by which it has risen above its mean, without the noise of random arrivals.
func (d Demand) GetRiseShare() float64 { return (d.getMeanCount() - d.Smoothed) / max(d.Current, 1) }

func (a allocator) newPreparer() *preparer {
	demand, totalSlots := a.SumDemand(a.remaining).getMeanCount(), a.sumSlots(matchAll)
	// A shortage after the cutover lasts as long as a start, however many workers wake in seconds.
	restarting := *a.planner
	for _, worker := range a.listWorkers(func(worker *Worker) bool { return !worker.isPrepared() }) {
		restarting.reloadTime = max(restarting.reloadTime, worker.LoadDuration.Seconds())
	}
	p := &preparer{allocator: a, keptSlots: a.newMinimalMargin(routineDelay).getSlots(demand), requiredSlots: restarting.newPreferredMargin().getSlots(demand)}
	p.totalSlots, p.regionPreparers = totalSlots, a.newRegionPreparers()
	if totalSlots-p.keptSlots < a.getLargestWorkerSlots(matchAll) {
		p.keptSlots = max(a.newFallbackMargin().getSlots(demand), demand*(1+minSlackShare))
	}
	if a.ShouldWithdraw {
		p.requiredSlots = totalSlots // No wave is near, and the load at that time is unknown.
	}
	p.targetSlots = max(p.requiredSlots*(1+extraStartShare)+extraDeviationCount*math.Sqrt(demand), a.getEqualShareSlots())
	return p
}

// getSwitchDuration returns the longest sleep and wake.
func (p *planner) getSwitchDuration() (duration time.Duration) {
	for index := range p.Workers {
		duration = max(duration, p.Workers[index].SwitchDuration)
	}
	return duration
}

// isOnTime reports whether the worker is starting Incoming, and is not so late that another one should replace it.
func (p *preparer) isOnTime(worker *Worker) bool { return worker.IsStarting() && p.isOnTrial(worker) }

// getMissingSlots returns the slots that have yet to begin their start.
func (p *preparer) getMissingSlots() float64 {
	return p.targetSlots - p.sumSlots((*Worker).isPrepared) - p.sumSlots(p.isOnTime)
}

// listCandidates returns the workers that serve Outgoing and may start Incoming once they have its files. Those that cannot
// sleep never return, so they follow all others, and only if the fleet is then prepared for its load.
func (p *preparer) listCandidates() []*Worker {
	isBarred, hasLoaded := p.listBarredSites(), p.hasLoadedIncoming()
	unprepared := p.listWorkers(func(worker *Worker) bool {
		// A transfer that outlasts a whole start may never end.
		isUsable := matchVerified(worker) || worker.States[Incoming] == StateIncomplete && !hasLoaded
		return worker.Assignment == Outgoing && worker.isPlanned(Outgoing) && !worker.isPrepared() && isUsable && (worker.IsRetry || !isBarred[worker.SiteIndex]) &&
			p.canEverStart(worker)
	})
	if sleeping := slices.DeleteFunc(slices.Clone(unprepared), func(worker *Worker) bool { return !worker.CanSleep }); len(sleeping) > 0 || p.ShouldWithdraw {
		return sleeping
	}
	finalSlots := p.sumSlots((*Worker).isPrepared) + p.sumSlots(p.isOnTime) + p.getSpareSlots() + p.sumSlots((*Worker).canSleepIncoming)
	if finalSlots < p.keptSlots {
		return nil
	}
	return unprepared
}

// listBarredSites reports, for each site, whether Incoming has failed so often there or in the fleet, without any success, that only retries may start it.
func (p *preparer) listBarredSites() []bool {
	failureCounts, totalCount := make([]int, len(p.Sites)), 0
	for _, worker := range p.listWorkers((*Worker).HasFailedToLoad) {
		failureCounts[worker.SiteIndex]++
		totalCount++
	}
	isFleetBarred := totalCount >= generalFailureCount && !p.hasLoadedIncoming()
	isBarred := make([]bool, len(p.Sites))
	for index, site := range p.Sites {
		isBarred[index] = isFleetBarred || !site.HasLoadedIncoming && failureCounts[index] >= generalFailureCount
	}
	return isBarred
}

func (p *preparer) hasLoadedIncoming() bool {
	return slices.ContainsFunc(p.Sites, func(site Site) bool { return site.HasLoadedIncoming })
}

// getSpareSlots returns the slots that Outgoing can give up once the returning workers have woken.
func (p *preparer) getSpareSlots() float64 {
	return p.sumSlots((*Worker).servesOutgoingSoon) - p.keptSlots
}

// getReadySpareSlots returns the slots that Outgoing can give up now.
func (p *preparer) getReadySpareSlots() float64 {
	return p.sumSlots(matchReady(Outgoing)) - max(p.keptSlots, p.SumDemand(p.remaining).Current)
}

// returnFailedWorkers frees their share of the spare slots for other workers.
func (p *preparer) returnFailedWorkers() {
	for _, worker := range p.listWorkers(matchFailedLoad) {
		worker.Assignment = Outgoing
	}
}

// relieveOutgoing returns workers if the load has outgrown Outgoing, first those that lose the least. It reports whether that is so.
func (p *preparer) relieveOutgoing() (isShort bool) {
	demand, slots := p.SumDemand(p.remaining), p.sumSlots((*Worker).servesOutgoingSoon)
	if slots >= minServedShare*demand.Smoothed && p.getCurrentDelay() <= maxPreparationDelay {
		return false
	}
	getLoss := func(worker *Worker) time.Duration {
		switch {
		case worker.States[Outgoing] >= StateDraining:
			return 0
		case !worker.HasSleeper[Outgoing]:
			return worker.LoadDuration + worker.PhaseDuration
		case worker.canSleepIncoming():
			return time.Nanosecond
		case worker.isPrepared():
			return worker.LoadDuration
		default:
			return worker.PhaseDuration
		}
	}
	workers := p.listWorkers(func(worker *Worker) bool {
		return worker.IsSingleResident && worker.Assignment == Incoming && !worker.HasStaleReport
	})
	slices.SortStableFunc(workers, func(first, second *Worker) int { return cmp.Compare(getLoss(first), getLoss(second)) })
	plannedSlots := p.sumSlots(matchPlanned(Outgoing))
	neededSlots := max(p.keptSlots, demand.GetStreamCount()*(1+minSlackShare))
	for _, worker := range workers {
		// A worker that must start Outgoing again relieves it no sooner than those that are doing so already.
		if slots < neededSlots && (worker.States[Outgoing] >= StateDraining || worker.HasSleeper[Outgoing] || plannedSlots < neededSlots) {
			worker.Assignment, slots, plannedSlots = Outgoing, slots+worker.Slots, plannedSlots+worker.Slots
		}
	}
	return true
}

// startEngines gives Incoming up to spareSlots, evenly over the sites. A site that has the files before
// the others takes only its share of the spare slots, so that its requests do not spill over the links that carry the transfer.
func (p *preparer) startEngines(spareSlots float64) {
	candidates := p.listCandidates()
	isTransferring := p.IsBlocked && slices.ContainsFunc(candidates, func(worker *Worker) bool { return !matchVerified(worker) })
	queues := p.queueBySite(candidates)
	totalSlots, servingSlots := p.sumSlotsBySite(matchAll), p.sumSlotsBySite((*Worker).servesOutgoingSoon)
	startedSlots := p.sumSlotsBySite(func(worker *Worker) bool { return worker.isPrepared() || p.isOnTime(worker) })
	compareQueues := func(first, second []*Worker) int {
		a, b := first[0].SiteIndex, second[0].SiteIndex
		return cmp.Or(
			compareTrueFirst(first[0].IsRetry, second[0].IsRetry), compareTrueFirst(startedSlots[a] == 0, startedSlots[b] == 0),
			cmp.Compare(servingSlots[b]/totalSlots[b], servingSlots[a]/totalSlots[a]), cmp.Compare(startedSlots[a]/totalSlots[a], startedSlots[b]/totalSlots[b]))
	}
	missingSlots, keptShare, regionBudgets := p.getMissingSlots(), p.keptSlots/p.sumSlots(matchAll), p.listStartBudgets()
	for len(queues) > 0 {
		index := 0
		for other := range queues {
			if compareQueues(queues[other], queues[index]) < 0 {
				index = other
			}
		}
		worker := queues[index][0]
		site := worker.SiteIndex
		isSiteDone := missingSlots <= 0 && startedSlots[site] > 0 || isTransferring && servingSlots[site] <= keptShare*totalSlots[site]
		if !isSiteDone && worker.Slots <= spareSlots && regionBudgets[site].canSpare(worker, true, false) {
			p.assignIncoming(worker)
			regionBudgets[site].removeWorker(worker, true, false)
			spareSlots, missingSlots = spareSlots-worker.Slots, missingSlots-worker.Slots
			servingSlots[site], startedSlots[site] = servingSlots[site]-worker.Slots, startedSlots[site]+worker.Slots
		}
		if queues[index] = queues[index][1:]; isSiteDone || len(queues[index]) == 0 {
			queues = slices.Delete(queues, index, index+1)
		}
	}
}

// queueBySite returns, for each site that has any, the candidates that can begin now, in order of preference.
func (p *preparer) queueBySite(candidates []*Worker) [][]*Worker {
	queues := make([][]*Worker, len(p.Sites))
	// Routers put migrations on a site's first workers, so releasing the last ones moves no stream twice.
	for _, worker := range slices.Backward(candidates) {
		if worker.isReady(Outgoing) && matchVerified(worker) {
			queues[worker.SiteIndex] = append(queues[worker.SiteIndex], worker)
		}
	}
	for _, queue := range queues {
		slices.SortStableFunc(queue, func(first, second *Worker) int {
			return cmp.Or(compareTrueFirst(first.IsRetry, second.IsRetry), cmp.Compare(first.UnmovableStreamCount, second.UnmovableStreamCount))
		})
	}
	return slices.DeleteFunc(queues, func(queue []*Worker) bool { return len(queue) == 0 })
}

func compareTrueFirst(first, second bool) int {
	switch {
	case first == second:
		return 0
	case first:
		return -1
	default:
		return 1
	}
}

// returnPreparedWorkers puts new engines to sleep until Outgoing can spare neededSlots. The others stay awake for the cutover.
func (p *preparer) returnPreparedWorkers(neededSlots float64) {
	if neededSlots <= 0 {
		return
	}
	deficit := max(neededSlots, p.getLargestWorkerSlots(matchAll)) - p.getSpareSlots()
	for _, worker := range p.listWorkers(func(worker *Worker) bool { return worker.canSleepIncoming() && !worker.isWaking() }) {
		if deficit > 0 {
			worker.Assignment, deficit = Outgoing, deficit-worker.Slots
		}
	}
}
