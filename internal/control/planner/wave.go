package planner

import (
	"github.com/gulmora/gulmora/internal/core"
)

const (
	// activationDelay is the seconds from a plan until routers admit its wave.
	activationDelay = 0.7
	// A wave waits a second if that reduces its delay by these many seconds. Within Policy.MaxDelay it
	// avoids only making requests wait for the same workers. Above it, it seeks nearly the least delay.
	minReductionWithinLimit, minReductionAboveLimit = 0.75, 0.15
	// delayTolerance is the seconds by which a wave that cannot avoid a delay may exceed the least one.
	delayTolerance = 1.5
	// minReadyShare is the share of the current reloads that should end within a second of a wave that delays requests.
	minReadyShare = 0.3
	// spillHorizon is the seconds of a first wave's requests for which a site should have slots of its own.
	spillHorizon = 3
)

// selectWave returns the cohorts that should move now. It requires a forecast that fits the queue.
func (p *planner) selectWave(forecast forecast) core.CohortSet {
	// Even a version that has served may no longer load.
	if p.sumSlots(matchReady(Incoming)) == 0 {
		return core.CohortSet{}
	}
	state := p.newProjection(p.margin, false).advanceWithoutWave(activationDelay)
	var wave core.CohortSet
	switch {
	case p.needsCanary():
		if canary := p.selectCanary(forecast.firstDemandLimit); p.isWaveDue(state, canary, negligibleDelay) {
			wave = canary
		}
	case p.isLastWaveDue(state, forecast):
		wave = p.remaining
	case !forecast.queuedWave.IsEmpty():
		if (p.isFirstWave() || p.isQueueShort()) && p.isWaveDue(state, forecast.queuedWave, min(forecast.delay+delayTolerance, p.getQueueLimit().Seconds())) {
			wave = forecast.queuedWave
		} else {
			wave = p.selectPartialWave(0)
		}
	case forecast.roundCount > 1 || p.IsRollback:
		wave = p.selectPartialWave(state.findDemandLimit())
	default:
		// The workers for the last wave are loading. Filling the ready slots would keep it from starting before they arrive.
		wave = p.selectPartialWave(0)
	}
	if p.isFirstWave() && (p.hasFullyRetainedSite() || !p.IsRollback && p.IsCapacityGrowing && p.hasAvoidableSpill(wave)) {
		return core.CohortSet{}
	}
	return wave
}

// isQueueShort is the condition for each step that delays requests, so that the delays of several do not add up.
func (p *planner) isQueueShort() bool { return p.getCurrentDelay().Seconds() <= delayTolerance }

// isLastWaveDue gives up the preferred margin if that lacks only workers whose time is unknown. A rollout first waits while they arrive.
func (p *planner) isLastWaveDue(state projection, forecast forecast) bool {
	if len(state.arrivals)+len(state.candidates) == 0 && (p.IsRollback || forecast.roundCount == 1 && !p.IsCapacityGrowing) {
		state.margin = p.newFallbackMargin()
	}
	delayLimit := p.getDelayLimit(p.SumDemand(p.remaining).GetStreamCount())
	// A few workers that never left a version must not start its wave long before the others have swapped.
	if p.reloadTime <= briefReloadTime && state.advanceWithoutWave(1).readySlots < minReadyShare*state.advanceWithoutWave(p.reloadTime).readySlots {
		delayLimit = negligibleDelay
	}
	return p.isWaveDue(state, p.remaining, delayLimit)
}

// isWaveDue reports whether wave delays requests by at most delayLimit seconds, and would not delay them much less after a short wait.
func (p *planner) isWaveDue(state projection, wave core.CohortSet, delayLimit float64) bool {
	demand := p.getMovedDemand(p.remaining.Subtract(wave))
	delay := state.withDemand(demand).predictDelay(delayLimit)
	if delay > delayLimit {
		return false
	}
	minReduction := minReductionWithinLimit
	if delay > p.MaxDelay.Seconds() {
		minReduction = minReductionAboveLimit
	}
	for seconds := 0.5; minReduction*seconds < delay && seconds < p.reloadTime; seconds *= 2 {
		if state.advanceWithoutWave(seconds).withDemand(demand).predictDelay(delay) < delay-minReduction*seconds {
			return false
		}
	}
	return true
}

// selectPartialWave returns the cohorts that fit within demandLimit. If Outgoing has too few slots, as after
// the loss of a site or in a burst, it returns at least those that give both versions the same utilization.
func (p *planner) selectPartialWave(demandLimit float64) core.CohortSet {
	incomingSlots, outgoingSlots := p.sumSlots(matchReady(Incoming)), p.sumSlots(matchReady(Outgoing))
	if p.SumDemand(p.remaining).GetStreamCount() > outgoingSlots {
		demandLimit = max(demandLimit, p.totalStreams*incomingSlots/max(incomingSlots+outgoingSlots, 1))
	}
	if wave := p.selectCohorts(p.remaining, demandLimit); !p.isNegligible(wave) {
		return wave
	}
	return core.CohortSet{}
}

// hasFullyRetainedSite reports whether a site of workers that hold two versions has none ready. It passes
// the gate only because they have kept Retired, and all of its requests would depend on its links to other sites.
func (p *planner) hasFullyRetainedSite() bool {
	readySlots, singleResidentSlots := p.sumSlotsBySite(matchReady(Incoming)), p.sumSlotsBySite(matchSingleResident)
	for index, slots := range p.sumSlotsBySite(matchAll) {
		if slots > 0 && readySlots[index]+singleResidentSlots[index] == 0 {
			return true
		}
	}
	return false
}

// hasAvoidableSpill reports whether a site lacks slots for the part of wave that reaches it within
// spillHorizon, and has workers that load Incoming beside Outgoing, so that waiting costs no capacity.
func (p *planner) hasAvoidableSpill(wave core.CohortSet) bool {
	waveShare := p.SumDemand(wave).GetStreamCount() / max(p.totalStreams, 1) * p.getTurnover(spillHorizon)
	readySlots := p.sumSlotsBySite(matchReady(Incoming))
	loadingSlots := p.sumSlotsBySite(func(worker *Worker) bool { return !worker.IsSingleResident && worker.IsLoading() })
	for index, site := range p.Sites {
		if loadingSlots[index] > 0 && readySlots[index] < waveShare*site.OccupiedSlots*(1+p.SlackShare) {
			return true
		}
	}
	return false
}
