package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// negligibleDelay is the predicted wait, in seconds, that counts as none.
	negligibleDelay = 0.1
	// A plan may use a share of the routers' queue timeout within these bounds. The rest covers errors of the prediction.
	minQueueLimitShare, maxQueueLimitShare = 0.6, 0.85
	// timingError is how much later than predicted a worker of a healthy fleet can be ready.
	timingError = 2500 * time.Millisecond
	// delayNoiseFactor / sqrt(streams) mean streams is two standard deviations of the delay in a shortage of settlingStreamCount mean streams.
	delayNoiseFactor = 6
	// briefReloadTime is the seconds of the longest reload with which a delay of the last wave affects few requests.
	briefReloadTime = 20
	// lastWaveDelayShare of Policy.MaxDelay applies to the last of several waves. The longest time to a first token is about 1.7 times the prediction.
	lastWaveDelayShare = 0.6
	// maxRoundCount ends the forecast of a plan that would not finish in practice.
	maxRoundCount = 200
)

// forecast is the result of projecting all remaining waves at the present load.
type forecast struct {
	// roundCount counts the rounds in which workers load and cohorts then move, and seconds is their duration.
	roundCount int
	seconds    float64
	// delay is the longest wait of a request in seconds, or infinite if no plan fits the routers' queue.
	delay float64
	// queuedWave is the next wave if it cannot avoid a delay, and otherwise empty.
	queuedWave core.CohortSet
	// needsEarlyRelease means that Outgoing must now give up workers that it needs, and let its requests queue.
	needsEarlyRelease bool
	// firstDemandLimit is the demand that Incoming can carry after the first round.
	firstDemandLimit float64
	// lacksCanaryWorker means that delay is infinite because of the canary.
	lacksCanaryWorker bool
}

// getQueueLimit returns the longest delay that a plan may add.
func (p *planner) getQueueLimit() time.Duration {
	noiseShare := delayNoiseFactor * p.meanDuration / math.Sqrt(max(p.totalStreams, 1)) / p.QueueTimeout.Seconds()
	limitShare := min(max(1-noiseShare, minQueueLimitShare), maxQueueLimitShare)
	return max(time.Duration(limitShare*float64(p.QueueTimeout))-p.getCurrentDelay(), 0)
}

// getUncoveredTimingError returns the part of timingError for which requests cannot wait. It is 0 if a router reports no QueueTimeout.
func (p *planner) getUncoveredTimingError() time.Duration {
	if p.QueueTimeout == 0 {
		return 0
	}
	return max(timingError-time.Duration((1-minQueueLimitShare)*float64(p.QueueTimeout)), 0)
}

// getCurrentDelay returns how long the fleet's requests already wait.
func (p *planner) getCurrentDelay() time.Duration {
	return toDuration(p.QueuedCount * p.meanDuration / max(p.totalStreams, 1))
}

// getDelayLimit returns the seconds for which the last wave may delay requests, if it moves remainingDemand.
// A rollout accepts a delay for one step, which may follow a canary, and while reloads are brief. Other waves wait for loaded workers.
func (p *planner) getDelayLimit(remainingDemand float64) float64 {
	var limit time.Duration
	switch {
	case p.IsRollback:
		limit = p.getQueueLimit()
	case remainingDemand >= (1-maxCanaryExcess*p.CanaryShare-minWaveShare)*p.totalStreams:
		limit = min(p.MaxDelay, p.getQueueLimit())
	case p.reloadTime <= briefReloadTime:
		limit = min(toDuration(lastWaveDelayShare*p.MaxDelay.Seconds()), p.getQueueLimit())
	}
	return max(limit.Seconds(), negligibleDelay)
}

// forecastWaves moves as many cohorts in each round as Incoming admits without a delay. Where none can move so, it takes a queuedStep.
func (p *planner) forecastWaves(margin margin, mayReleaseEarly bool) forecast {
	state, result := p.forecastFirstReloads(margin, mayReleaseEarly)
	result.firstDemandLimit = margin.getStreamLimit(state.readySlots)
	if p.needsCanary() && !p.canHoldCanary(state, result.firstDemandLimit) {
		return forecast{delay: math.Inf(1), lacksCanaryWorker: true}
	}
	if state.readySlots == 0 {
		return forecast{delay: math.Inf(1)} // No worker would have shown that the version loads.
	}
	wasSettled, isReloading := false, result.seconds > 0
	for remaining := p.remaining; result.roundCount < maxRoundCount && result.seconds < maxRoundCount*p.reloadTime; {
		delayLimit := p.getDelayLimit(p.SumDemand(remaining).GetStreamCount())
		if delay := state.withDemand(p.totalStreams).predictDelay(delayLimit); delay <= delayLimit {
			result.roundCount, result.delay = result.roundCount+1, max(result.delay, delay)
			return result
		}
		wave := p.selectCohorts(remaining, state.findDemandLimit())
		isSettled := state.outgoingStreams-state.getOutgoingDemand() <= minWaveShare*p.totalStreams
		if p.isNegligible(wave) && isSettled && (wasSettled || result.roundCount == 0 && p.isFirstWave()) {
			step := p.chooseQueuedStep(state, remaining, mayReleaseEarly)
			result.addQueuedStep(step, isReloading)
			if result.delay > max(p.getQueueLimit().Seconds(), negligibleDelay) {
				break
			}
			state, wave = step.state, step.wave
		} else if p.isNegligible(wave) {
			wave = core.CohortSet{}
		}
		wasSettled, remaining = isSettled && wave.IsEmpty(), remaining.Subtract(wave)
		if !wave.IsEmpty() {
			result.roundCount++
		}
		if remaining.IsEmpty() {
			return result
		}
		state = state.withDemand(p.getMovedDemand(remaining)).advanceWithoutWave(p.reloadTime)
		result.seconds += p.reloadTime
	}
	return forecast{delay: math.Inf(1)}
}

// canHoldCanary reports whether both versions carry their cohorts after the canary's wave. No worker
// returns to Outgoing during the bake, so the queue cannot cover a shortage.
func (p *planner) canHoldCanary(state projection, demandLimit float64) bool {
	canary := p.selectCanary(demandLimit)
	outgoingSlots, outgoingDemand := state.outgoingSlots+state.sharedSlots, p.SumDemand(p.remaining.Subtract(canary)).GetStreamCount()
	return state.readySlots > 0 && !canary.IsEmpty() && (outgoingSlots >= outgoingDemand*(1+minSlackShare) || outgoingSlots == p.sumSlots(matchAll))
}

// forecastFirstReloads returns the projection after the current reloads. A fleet that has no spare worker releases its first one early.
// A rollback does not wait for a worker that takes much longer than the others, and may use the whole queue for that release.
func (p *planner) forecastFirstReloads(margin margin, mayReleaseEarly bool) (projection, forecast) {
	state := p.newProjection(margin, true).advanceWithoutWave(0)
	seconds := state.getLastArrival(state.migrationsEndAt + slowReloadRatio*p.reloadTime)
	state = state.advanceWithoutWave(seconds)
	isAwaited := func(worker *Worker) bool {
		return worker.isPlanned(Incoming) && (!p.IsRollback || worker.isReady(Incoming) || worker.LoadDuration.Seconds() <= slowReloadRatio*p.reloadTime)
	}
	delayLimit := p.getQueueLimit().Seconds()
	if !p.IsRollback {
		delayLimit /= 2
	}
	if mayReleaseEarly && seconds == 0 && p.sumSlots(isAwaited) == 0 {
		if released, reloadSeconds, delay := state.releaseEarly(); delay <= delayLimit {
			return released, forecast{seconds: reloadSeconds, delay: delay, needsEarlyRelease: true}
		}
	}
	// A released worker's drain may outlast several swaps. Revoking it would only start it again.
	if p.IsRollback && state.readySlots == 0 && len(state.arrivals) > 0 && p.sumSlots((*Worker).IsDraining) > 0 && p.getCurrentDelay() <= p.getQueueLimit() {
		firstArrival := slices.MinFunc(state.arrivals, func(first, second arrival) int { return cmp.Compare(first.seconds, second.seconds) })
		state, seconds = state.advanceWithoutWave(firstArrival.seconds), seconds+firstArrival.seconds
	}
	return state, forecast{seconds: seconds}
}

// queuedStep is a round in which one version's requests queue while a worker reloads. Either a
// wave overloads Incoming and thereby frees the worker, or Outgoing releases it before the wave.
type queuedStep struct {
	// state is the projection at the time of wave.
	state          projection
	wave           core.CohortSet
	delay          float64
	isEarlyRelease bool
}

// chooseQueuedStep returns the option with less delay, which usually queues the version with more slots.
func (p *planner) chooseQueuedStep(state projection, remaining core.CohortSet, mayReleaseEarly bool) queuedStep {
	state.queuedCount, state.backlog = 0, 0 // Both options wait for a short queue.
	wave := p.selectSmallestWave(remaining)
	delay := state.withDemand(p.getMovedDemand(remaining.Subtract(wave))).predictDelay(p.getQueueLimit().Seconds())
	if released, _, releaseDelay := state.releaseEarly(); mayReleaseEarly && releaseDelay < delay {
		if laterWave := p.selectCohorts(remaining, released.findDemandLimit()); !p.isNegligible(laterWave) {
			return queuedStep{state: released, wave: laterWave, delay: releaseDelay, isEarlyRelease: true}
		}
	}
	return queuedStep{state: state, wave: wave, delay: delay}
}

// addQueuedStep must precede the count of step's round. isReloading means that earlier reloads end first.
func (f *forecast) addQueuedStep(step queuedStep, isReloading bool) {
	switch {
	case f.roundCount > 0:
	case step.isEarlyRelease:
		f.needsEarlyRelease = f.needsEarlyRelease || !isReloading
	default:
		f.queuedWave = step.wave
		step.delay += f.delay // The wave inherits the queue of the first worker's early release.
	}
	f.delay = max(f.delay, step.delay)
}

// getMovedDemand returns the demand of all cohorts except remaining.
func (p *planner) getMovedDemand(remaining core.CohortSet) float64 {
	return p.SumDemand(core.GetAllCohorts().Subtract(remaining)).GetStreamCount()
}
