package planner

import (
	"cmp"
	"math"
	"slices"
)

const (
	// assignmentDelay is the seconds from a change of the load until a worker acts on the assignment that it causes.
	assignmentDelay = 0.6
	// migrationPrefillRatio is the prefill of a migration, relative to a new request's: it includes the generated tokens.
	migrationPrefillRatio = 1.2
	// minSparePrefillShare is the least share of a version's prefill that migrations get.
	minSparePrefillShare = 0.1
	// settlingStreamCount is how many mean streams it takes for almost all open streams to end.
	settlingStreamCount = 4
	// lastStreamProbability is the expected number of streams at which Outgoing's last worker counts as empty.
	// In a fleet of a few workers, the delay is proportional to the longest stream, which varies widely.
	lastStreamProbability = 0.1
	// minDemand gives an idle fleet an arrival rate, so that the delay of a request is defined.
	minDemand = 1e-3
	// The steps of a projection start at firstStep seconds, and grow by stepGrowth each, to a horizon of about an hour.
	firstStep, stepGrowth, stepCount = 0.1, 1.03, 240
)

// stepEnds has the seconds after which each step of a projection ends.
var stepEnds = func() (ends [stepCount]float64) {
	for index := range ends {
		ends[index] = firstStep * (math.Pow(stepGrowth, float64(index+1)) - 1) / (stepGrowth - 1)
	}
	return ends
}()

// arrival is capacity that becomes ready for Incoming after some seconds.
type arrival struct{ seconds, slots float64 }

// reload is a worker that holds only another version.
type reload struct {
	slots float64
	// drainTime is the seconds until the streams that cannot migrate have ended, and loadTime those from then until it is ready.
	drainTime, loadTime float64
}

func (r reload) getDuration() float64 { return assignmentDelay + r.drainTime + r.loadTime }

func compareReloads(first, second reload) int {
	return cmp.Compare(first.getDuration(), second.getDuration())
}

// projection is a fluid model of the fleet, from which all delays are predicted. Requests arrive at
// a constant rate. Outgoing gives up a worker whenever its streams fit on the others. That worker drains
// as fast as the others' prefill allows, and loads Incoming. Incoming's requests wait for a slot and for
// prefill. Times are in seconds from the projection's present.
type projection struct {
	*planner
	margin margin
	// readySlots serve Incoming, and sharedSlots are those that can hold both versions.
	readySlots, sharedSlots float64
	arrivals                []arrival
	// outgoingSlots hold only Outgoing. candidates has those that can change, in the order of their release.
	outgoingSlots float64
	candidates    []reload
	// migrationsEndAt is when the streams of the released workers have migrated.
	migrationsEndAt float64
	// movedDemand is what Incoming admits.
	movedDemand                      float64
	incomingStreams, outgoingStreams float64
	// queuedCount waits for Incoming, and backlog is as in Load.
	queuedCount, backlog float64
}

// newProjection counts workers whose time is unknown, such as those that still fetch Incoming, only if isOptimistic.
func (p *planner) newProjection(margin margin, isOptimistic bool) projection {
	result := projection{
		planner: p, margin: margin, movedDemand: p.SumDemand(p.Cohorts[Incoming]).GetStreamCount(),
		incomingStreams: p.countStreams(Incoming), outgoingStreams: p.countStreams(Outgoing),
		outgoingSlots: p.sumSlots(func(worker *Worker) bool { return worker.IsSingleResident && worker.isPlanned(Outgoing) }),
		sharedSlots:   p.sumSlots(func(worker *Worker) bool { return !worker.IsSingleResident }),
	}
	var draining []*Worker
	for index := range p.Workers {
		worker := &p.Workers[index]
		isTimeKnown := worker.States[Incoming] >= StateVerified && worker.IsSingleResident && worker.Assignment != Retired
		switch {
		case worker.isReady(Incoming) || worker.States[Incoming] == StateDraining && worker.Assignment == Incoming:
			result.readySlots += worker.Slots
		case worker.States[Incoming] == StateFailed, !isOptimistic && !isTimeKnown:
		case worker.IsSingleResident && worker.isPlanned(Outgoing):
			result.candidates = append(result.candidates, p.newReload(worker))
		case worker.IsDraining():
			draining = append(draining, worker)
		default:
			result.arrivals = append(result.arrivals, arrival{worker.estimateLoadTimeLeft(), worker.Slots})
		}
	}
	slices.SortStableFunc(result.candidates, compareReloads)
	slices.SortStableFunc(draining, func(first, second *Worker) int { return cmp.Compare(second.PhaseDuration, first.PhaseDuration) })
	for _, worker := range draining {
		started := p.newReload(worker)
		started.drainTime = max(started.drainTime, worker.PhaseDuration.Seconds()/2)
		result.scheduleReload(started, 0)
	}
	return result
}

func (p *planner) newReload(worker *Worker) reload {
	result := reload{slots: worker.Slots, drainTime: p.getDrainTime(worker.UnmovableStreamCount), loadTime: max(worker.LoadDuration, p.minLoadDuration).Seconds()}
	if worker.HasSleeper[Incoming] {
		result.loadTime = worker.LoadDuration.Seconds() // Other workers' starts say nothing about a wake.
	}
	if worker.States[Outgoing] < StateDraining {
		result.drainTime = 0
	}
	return result
}

// scheduleReload adds the arrival of a worker that Outgoing gave up at releasedAt.
func (j *projection) scheduleReload(released reload, releasedAt float64) {
	slots, outgoingDemand := j.outgoingSlots+j.sharedSlots, j.getOutgoingDemand()
	totalStreams := max(j.totalStreams, minDemand)
	spareSlots := max(slots-j.PrefillSlots*outgoingDemand/totalStreams, minSparePrefillShare*slots, 1)
	streamCount := released.slots * min(j.outgoingStreams/(slots+released.slots), 1)
	slotSecondsPerStream := migrationPrefillRatio * j.ColdPrefillSlots * j.meanDuration / totalStreams
	j.migrationsEndAt = max(j.migrationsEndAt, releasedAt) + streamCount*slotSecondsPerStream/spareSlots
	drainedAt := releasedAt + released.drainTime
	if outgoingDemand == 0 {
		drainedAt = released.drainTime // The worker gets no new streams.
	}
	j.arrivals = append(j.arrivals, arrival{assignmentDelay + max(j.migrationsEndAt, drainedAt) + released.loadTime, released.slots})
}

func (j *projection) getOutgoingDemand() float64 { return max(j.totalStreams-j.movedDemand, 0) }

// releaseWorkers schedules the reloads of the workers that Outgoing can give up at now.
func (j *projection) releaseWorkers(now, incomingSlots float64) {
	neededSlots := j.outgoingStreams
	if outgoingDemand := j.getOutgoingDemand(); outgoingDemand > 0 || j.movedDemand == 0 {
		neededSlots = j.margin.getSlotsForOpenStreams(outgoingDemand, j.outgoingStreams) + getSharedNeed(j.margin.getSlots(j.movedDemand), incomingSlots, j.sharedSlots)
		neededSlots = max(neededSlots, j.regionKeptSlots*outgoingDemand/max(j.remainingStreams, minDemand))
	} else if neededSlots < lastStreamProbability {
		neededSlots = 0
	}
	for ; len(j.candidates) > 0 && j.outgoingSlots+j.sharedSlots-j.candidates[0].slots >= neededSlots; j.candidates = j.candidates[1:] {
		j.outgoingSlots -= j.candidates[0].slots
		j.scheduleReload(j.candidates[0], now)
	}
}

// releaseEarly returns j after Outgoing has given up getEarlyReleaseSlots, and those have reloaded. That
// takes some seconds, in which its requests wait up to delay. delay is infinite if Outgoing has too few workers.
func (j projection) releaseEarly() (_ projection, seconds, delay float64) {
	j.arrivals = slices.Clone(j.arrivals)
	for slots := j.getEarlyReleaseSlots(); slots > 0; j.candidates = j.candidates[1:] {
		if len(j.candidates) == 0 || j.outgoingSlots+j.sharedSlots <= j.candidates[0].slots {
			return j, 0, math.Inf(1)
		}
		slots, j.outgoingSlots = slots-j.candidates[0].slots, j.outgoingSlots-j.candidates[0].slots
		j.scheduleReload(j.candidates[0], 0)
		seconds = max(seconds, j.arrivals[len(j.arrivals)-1].seconds)
	}
	slots := j.outgoingSlots + j.sharedSlots - getSharedNeed(j.margin.getSlots(j.movedDemand), j.readySlots, j.sharedSlots)
	shortageShare := max(1-j.margin.getStreamLimit(slots)/max(j.getOutgoingDemand(), minDemand), 0)
	// The streams above the remaining slots queue at once, which adds a mean stream's duration.
	return j.advanceWithoutWave(seconds), seconds, shortageShare * (seconds + j.meanDuration)
}

// withDemand returns j after a wave that raises Incoming's demand to movedDemand.
func (j projection) withDemand(movedDemand float64) projection {
	j.movedDemand = max(movedDemand, minDemand)
	return j
}

// advance returns the projection after some seconds, and the longest wait of a request
// until then. It returns early, with an incomplete projection, once that exceeds delayLimit.
func (j projection) advance(seconds, delayLimit float64) (_ projection, longestDelay float64) {
	j.arrivals = slices.Clone(j.arrivals)
	var arrivingSlots [stepCount + 1]float64
	var now float64
	indexedCount := 0
	for index := 0; ; index++ {
		j.releaseWorkers(now, j.readySlots)
		for ; indexedCount < len(j.arrivals); indexedCount++ {
			stepIndex, _ := slices.BinarySearch(stepEnds[:], j.arrivals[indexedCount].seconds)
			arrivingSlots[stepIndex] += j.arrivals[indexedCount].slots
		}
		if index == stepCount || now >= seconds || longestDelay > delayLimit {
			break
		}
		j.readySlots += arrivingSlots[index]
		j.advanceStreams(index, stepEnds[index]-now)
		now, longestDelay = stepEnds[index], max(longestDelay, j.queuedCount/j.getArrivalRate())
	}
	j.arrivals = slices.DeleteFunc(j.arrivals, func(pending arrival) bool { return now > 0 && pending.seconds <= now })
	for index := range j.arrivals {
		j.arrivals[index].seconds -= now
	}
	j.migrationsEndAt -= now
	return j, longestDelay
}

// getArrivalRate returns Incoming's requests a second.
func (j *projection) getArrivalRate() float64 { return max(j.movedDemand, minDemand) / j.meanDuration }

// advanceStreams applies the step with index, which lasts some seconds.
func (j *projection) advanceStreams(index int, seconds float64) {
	j.incomingStreams += j.stepTurnovers[index] * (j.movedDemand - j.incomingStreams)
	j.outgoingStreams += j.stepTurnovers[index] * (j.getOutgoingDemand() - j.outgoingStreams)
	slots := j.readySlots - min(max(j.outgoingStreams-j.outgoingSlots, 0), j.sharedSlots)
	excess := j.incomingStreams - j.margin.getStreamLimit(slots)
	// The second value is exact while slots limit the rate, even in a step that outlasts the streams.
	j.backlog = max(advanceBacklog(j.backlog, j.queuedCount, seconds, j.meanDuration), j.backlog+excess*seconds/j.meanDuration)
	var prefillQueue float64
	if j.ColdPrefillSlots > 0 {
		prefillRate := j.readySlots / j.ColdPrefillSlots * j.totalStreams / j.meanDuration
		prefillQueue = j.queuedCount + (j.getArrivalRate()-prefillRate)*seconds
	}
	j.queuedCount = max(excess+j.backlog, prefillQueue, 0)
}

// predictDelay returns the longest wait of a request, or a value above delayLimit. If another
// wave can follow, that is until the workers that this one frees have reloaded.
func (j projection) predictDelay(delayLimit float64) float64 {
	horizon := math.Inf(1)
	if j.getOutgoingDemand() > minWaveShare*j.totalStreams {
		horizon = j.reloadTime + settlingStreamCount*j.meanDuration
	}
	_, delay := j.advance(horizon, delayLimit)
	return delay
}

// advanceWithoutWave returns the projection after some seconds without a wave.
func (j projection) advanceWithoutWave(seconds float64) projection {
	later, _ := j.advance(seconds, math.Inf(1))
	return later
}

// findDemandLimit returns the highest demand that Incoming can admit without a delay.
func (j projection) findDemandLimit() float64 {
	const bisectionCount = 9
	low, high := j.movedDemand, j.totalStreams
	for range bisectionCount {
		if middle := (low + high) / 2; j.withDemand(middle).predictDelay(negligibleDelay) <= negligibleDelay {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// getLastArrival returns the seconds until the last arrival that is due within horizon, or 0.
func (j projection) getLastArrival(horizon float64) (seconds float64) {
	for _, pending := range j.arrivals {
		if pending.seconds <= horizon {
			seconds = max(seconds, pending.seconds)
		}
	}
	return seconds
}

// computeStepTurnovers returns, for each step, the share of the streams that were open at the start and until that step that end in it.
func (l *Load) computeStepTurnovers() (turnovers [stepCount]float64) {
	remainingShare := 1.0
	for index, end := range stepEnds {
		turnovers[index] = 1
		if nextShare := 1 - l.getTurnover(end); nextShare > 0 {
			turnovers[index], remainingShare = max(1-nextShare/remainingShare, 0), nextShare
		}
	}
	return turnovers
}
