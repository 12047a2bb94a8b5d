package planner

import (
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// minIdleDuration without a request lets the only worker reload, however long that takes.
const minIdleDuration = time.Minute

// forcedStep replaces the forecast's plan: workers reload although Outgoing's streams need them, and one wave follows.
type forcedStep struct {
	// slots is what Incoming gets, provided that Outgoing retains keptSlots.
	slots, keptSlots float64
	// needsAllSlots means that the wave must not start with fewer than slots.
	needsAllSlots bool
}

func (p *planner) mayForceStep() bool { return p.AcceptsShedding || p.MustShed || p.Slowdown > 1 }

// isShedding reports whether Outgoing fails its clients, or may give up workers that it needs and has no others.
func (p *planner) isShedding(isForced bool) bool {
	isShort := p.sumSlots(matchPlanned(Outgoing)) < p.totalStreams || p.sumSlots(matchAll)-p.getLargestWorkerSlots(matchAll) < p.totalStreams*(1+p.SlackShare)
	return p.MustShed || p.IsOutgoingHung || p.mayForceStep() && (isForced || isShort)
}

func (p *planner) hasOnlyOneWorker() bool {
	return len(p.Workers) == 1 && p.Workers[0].IsSingleResident
}

// chooseForcedStep refuses requests only with Policy.AcceptsShedding, or if Outgoing would refuse them too.
func (p *planner) chooseForcedStep(stallReason StallReason, roundCount int) (_ forcedStep, isForced bool) {
	if p.remaining.IsEmpty() || stallReason == StallFailure {
		return forcedStep{}, false
	}
	isStalled, halfSlots := stallReason != StallNone, p.sumSlots(matchAll)/2
	// The queue of a slow version that fills every slot grows until requests are refused.
	mustShed := p.MustShed || p.Slowdown > 1 && p.totalStreams*(1+minSlackShare) >= p.sumSlots(matchAll)
	isShedding := mustShed || isStalled && p.AcceptsShedding
	if p.needsCanary() {
		canarySlots := p.margin.getSlots(p.SumDemand(p.selectCanary(math.Inf(1))).GetStreamCount())
		return forcedStep{slots: min(canarySlots, halfSlots), keptSlots: 1}, (isShedding || isStalled && p.totalStreams < 1) && !p.hasOnlyOneWorker()
	}
	// The forecast counts the slow version's streams as the demand on both versions, so its waves take needless rounds.
	if step, fits := p.planStepFromSlowVersion(); fits && !mustShed && (isStalled || roundCount > 1 && p.isFirstWave()) {
		return step, true
	}
	switch {
	case isShedding:
		return forcedStep{slots: halfSlots}, true
	case p.hasOnlyOneWorker():
		return forcedStep{slots: halfSlots}, isStalled && p.canReloadOnlyWorker()
	default:
		// One slot carries this load, whatever the margins ask for.
		return forcedStep{slots: halfSlots, keptSlots: 1}, isStalled && p.totalStreams < 1
	}
}

// canReloadOnlyWorker reports whether every request can wait until the fleet's only worker has reloaded, or none is expected.
func (p *planner) canReloadOnlyWorker() bool {
	worker := &p.Workers[0]
	if worker.IsLoading() && (!worker.IsDraining() || worker.PhaseDuration+worker.LoadDuration < p.QueueTimeout) {
		return true // A return to Outgoing would take longer.
	}
	outage := p.getDrainTime(p.totalStreams) + p.reloadTime + activationDelay
	return p.IdleDuration >= minIdleDuration || outage <= p.getQueueLimit().Seconds()+p.IdleDuration.Seconds()
}

// planStepFromSlowVersion gives Incoming the slots for the streams that the same requests would keep open
// there. fits means that the requests to Outgoing can wait while those slots reload.
func (p *planner) planStepFromSlowVersion() (_ forcedStep, fits bool) {
	if p.Slowdown <= 1 || !p.HasSlowTokens {
		return forcedStep{}, false
	}
	remainingDemand := p.SumDemand(p.remaining).GetStreamCount()
	firstTokenShare := min(p.FirstTokenDuration.Seconds()/p.meanDuration, 1)
	demand := p.getMovedDemand(p.remaining) + remainingDemand*(firstTokenShare+(1-firstTokenShare)/p.Slowdown)
	step := forcedStep{slots: max(demand*(1+p.SlackShare), demand+deviationCount*math.Sqrt(demand), 1), keptSlots: 1, needsAllSlots: true}
	missingSlots, workerSlots := step.slots-p.sumSlots(matchPlanned(Incoming)), p.getLargestWorkerSlots(matchAll)
	if missingSlots <= 0 {
		return step, true
	}
	outgoingSlots := p.sumSlots(matchPlanned(Outgoing)) - math.Ceil(missingSlots/workerSlots)*workerSlots
	shortageShare := max(1-outgoingSlots/max(remainingDemand, minDemand), 0)
	return step, outgoingSlots >= 1 && shortageShare*(p.reloadTime+p.meanDuration) <= p.getQueueLimit().Seconds()
}

func (a allocator) takeForcedSlots(step forcedStep) {
	a.takeWorkers(step.slots, step.keptSlots, matchVerified)
	a.growIncoming(a.getPreloadSlotLimit())
}

func (p *planner) selectForcedWave(step forcedStep) core.CohortSet {
	readySlots, plannedSlots := p.sumSlots(matchReady(Incoming)), p.sumSlots(matchPlanned(Incoming))
	isAlmostReady := readySlots > 0 && (readySlots == plannedSlots || !p.IsCapacityGrowing && 2*readySlots >= plannedSlots)
	switch {
	case readySlots < step.slots && (step.needsAllSlots || !isAlmostReady):
		return core.CohortSet{}
	case p.needsCanary():
		return p.selectCanary(math.Inf(1))
	default:
		return p.remaining
	}
}
