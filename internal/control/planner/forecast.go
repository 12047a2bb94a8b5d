package planner

import (
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// negligibleDelay is the predicted wait, in seconds, that counts as none.
	negligibleDelay = 0.1
	// queueLimitShare is the share of the routers' queue timeout that a plan may use. The rest covers errors of the prediction.
	queueLimitShare = 0.85
	// briefReloadTime is the seconds of the longest reload with which a delay of the last wave affects few requests.
	briefReloadTime = 20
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
	// firstDemandLimit is the demand that Incoming can carry after the first round.
	firstDemandLimit float64
}

// getQueueLimit returns the longest delay that a plan may add.
func (p *planner) getQueueLimit() time.Duration {
	return max(time.Duration(queueLimitShare*float64(p.QueueTimeout))-p.getCurrentDelay(), 0)
}

// getCurrentDelay returns how long the fleet's requests already wait.
func (p *planner) getCurrentDelay() time.Duration {
	return toDuration(p.QueuedCount * p.meanDuration / max(p.totalStreams, 1))
}

// getDelayLimit returns the seconds for which the last wave may delay requests, if it moves remainingDemand.
// A rollout accepts a delay for one step, which may follow a canary, and while reloads are brief. Other waves wait for loaded workers.
func (p *planner) getDelayLimit(remainingDemand float64) float64 {
	var limit time.Duration
	if p.IsRollback {
		limit = p.getQueueLimit()
	} else if p.reloadTime <= briefReloadTime || remainingDemand >= (1-maxCanaryExcess*p.CanaryShare-minWaveShare)*p.totalStreams {
		limit = min(p.MaxDelay, p.getQueueLimit())
	}
	return max(limit.Seconds(), negligibleDelay)
}

// forecastWaves moves as many cohorts in each round as Incoming admits without a
// delay. Where none can move so, it moves as few as free a worker, and lets their requests queue.
func (p *planner) forecastWaves(margin margin) forecast {
	state := p.newProjection(margin, true).advanceWithoutWave(0)
	result := forecast{seconds: state.getLastArrival(2 * p.reloadTime)}
	state = state.advanceWithoutWave(result.seconds)
	if state.readySlots == 0 && !p.IsRollback {
		return forecast{delay: math.Inf(1)} // No worker would have passed the version's checks.
	}
	result.firstDemandLimit = margin.getStreamLimit(state.readySlots)
	wasSettled := false
	for remaining := p.remaining; result.roundCount < maxRoundCount && result.seconds < maxRoundCount*p.reloadTime; {
		delayLimit := p.getDelayLimit(p.SumDemand(remaining).GetStreamCount())
		if delay := state.withDemand(p.totalStreams).predictDelay(delayLimit); delay <= delayLimit {
			result.roundCount, result.delay = result.roundCount+1, max(result.delay, delay)
			return result
		}
		wave := p.selectCohorts(remaining, state.findDemandLimit())
		isSettled := state.outgoingStreams-state.getOutgoingDemand() <= minWaveShare*p.totalStreams
		if p.isNegligible(wave) && isSettled && (wasSettled || result.roundCount == 0 && p.isFirstWave()) {
			if wave = p.selectSmallestWave(remaining); result.roundCount == 0 {
				result.queuedWave = wave
			}
			state.queuedCount, state.backlog = 0, 0 // Such a wave waits for a short queue.
			queueLimit := p.getQueueLimit().Seconds()
			delay := state.withDemand(p.getMovedDemand(remaining.Subtract(wave))).predictDelay(queueLimit)
			if delay > max(queueLimit, negligibleDelay) {
				break
			}
			result.delay = max(result.delay, delay)
		} else if p.isNegligible(wave) {
			wave = core.CohortSet{}
		}
		if wasSettled = isSettled && wave.IsEmpty(); !wave.IsEmpty() {
			result.roundCount++
		}
		if remaining = remaining.Subtract(wave); remaining.IsEmpty() {
			return result
		}
		state = state.withDemand(p.getMovedDemand(remaining)).advanceWithoutWave(p.reloadTime)
		result.seconds += p.reloadTime
	}
	return forecast{delay: math.Inf(1)}
}

// getMovedDemand returns the demand of all cohorts except remaining.
func (p *planner) getMovedDemand(remaining core.CohortSet) float64 {
	return p.SumDemand(core.GetAllCohorts().Subtract(remaining)).GetStreamCount()
}
