package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// dependableShare is the part of the loading slots on which a wave may depend for its required margin.
const dependableShare = 0.85

// forecast is the result of planning all remaining waves at the present load.
type forecast struct {
	// roundCount counts the rounds in which workers load and cohorts then move.
	roundCount int
	isComplete bool
	// firstStreamLimit is the demand that Incoming can carry after the first round.
	firstStreamLimit float64
}

// forecastWaves assumes that each round waits until the moved cohorts' old streams have ended.
func (p *planner) forecastWaves(margin margin) forecast {
	var releasable []float64
	var incomingSlots float64
	for _, worker := range p.Workers {
		switch {
		case worker.States[Incoming] == StateFailed:
		case worker.Assignment == Outgoing && worker.isPlanned(Outgoing):
			releasable = append(releasable, worker.Slots)
		default:
			incomingSlots += worker.Slots
		}
	}
	slices.Sort(releasable)
	outgoingSlots := p.sumSlots(matchPlanned(Outgoing))

	var result forecast
	for remaining := p.remaining; !remaining.IsEmpty(); result.roundCount++ {
		neededSlots := margin.getSlots(p.SumDemand(remaining).GetStreamCount())
		for ; len(releasable) > 0 && outgoingSlots-releasable[0] >= neededSlots; releasable = releasable[1:] {
			outgoingSlots, incomingSlots = outgoingSlots-releasable[0], incomingSlots+releasable[0]
		}
		streamLimit, moved := margin.getStreamLimit(incomingSlots), p.SumDemand(core.GetAllCohorts().Subtract(remaining))
		if result.roundCount == 0 {
			result.firstStreamLimit = streamLimit
		}
		wave := remaining
		if p.totalStreams > streamLimit && !p.isMoveFree(matchEventuallyReady) && !p.canReloadKeepUp(margin, incomingSlots, moved.GetStreamCount()) {
			if wave = p.selectCohorts(remaining, moved, streamLimit); p.isNegligible(wave) {
				return result
			}
		}
		remaining = remaining.Subtract(wave)
	}
	result.isComplete = true
	return result
}

func matchEventuallyReady(worker *Worker) bool {
	return !worker.IsSingleResident && worker.States[Incoming] != StateFailed
}

// matchUsable matches the workers that serve Incoming, or load it once another version's streams have left.
func matchUsable(worker *Worker) bool {
	return worker.isReady(Incoming) || (worker.IsSingleResident || worker.Assignment == Retired) && worker.States[Incoming] >= StateVerified
}

// isMoveFree reports whether moving all cohorts loses no capacity, given the workers that have Incoming.
func (p *planner) isMoveFree(hasIncoming func(*Worker) bool) bool {
	isLost := func(worker *Worker) bool {
		return !hasIncoming(worker) && (worker.IsSingleResident || worker.isReady(Outgoing))
	}
	return p.sumSlots(isLost) == 0 && p.sumSlots(hasIncoming) > 0
}

// canReloadKeepUp reports whether all cohorts can move to readySlots that carry
// streamCount streams now. Their demand arrives only as fast as their old streams
// end, and packing those frees workers at the same rate, one reload earlier.
func (p *planner) canReloadKeepUp(margin margin, readySlots, streamCount float64) bool {
	if p.MedianReloadDuration == 0 {
		return false
	}
	usableSlots := p.sumSlots(matchUsable)
	// A worker is freed only when a whole worker's streams have ended.
	slots := min(readySlots, usableSlots-p.getLargestWorkerSlots(matchAll)-(p.totalStreams-streamCount))
	peakStreamCount := streamCount + max(p.totalStreams-streamCount, 0)*p.Ages.getTurnover(p.MedianReloadDuration)
	// The peak lasts for an instant, so it has fewer chances to exceed the margin than a steady load has.
	margin.deviationCount--
	return margin.getSlots(peakStreamCount) <= slots
}

// getStreamLimit returns the demand that Incoming can admit now. It counts
// loading workers that are expected to be ready before that demand has arrived.
func (p *planner) getStreamLimit() float64 {
	var arrivals []Worker
	for _, worker := range p.Workers {
		if p.IsReloadMeasured && worker.isArriving() {
			arrivals = append(arrivals, worker)
		}
	}
	slices.SortFunc(arrivals, func(first, second Worker) int { return cmp.Compare(first.TimeUntilReady, second.TimeUntilReady) })

	readySlots, streamCount := p.sumSlots(matchReady(Incoming)), p.countStreams(Incoming)
	// getDemandLimit returns the demand at which the open streams reach streamLimit after duration.
	getDemandLimit := func(streamLimit float64, duration time.Duration) float64 {
		return streamCount + (streamLimit-streamCount)/p.Ages.getTurnover(duration)
	}
	limit, slots, transientLimit := p.margin.getStreamLimit(readySlots), readySlots, math.Inf(1)
	if p.IsRollback {
		// The clients that stay behind have a bad version, so they get half of the optional slack.
		limit = (limit + newRequiredMargin(p.SlackShare).getStreamLimit(readySlots)) / 2
	}
	for _, worker := range arrivals {
		transientLimit = min(transientLimit, getDemandLimit(p.margin.getStreamLimit(slots), worker.TimeUntilReady))
		dependableSlots := readySlots + dependableShare*(slots-readySlots)
		dependableLimit := getDemandLimit(newRequiredMargin(p.SlackShare).getStreamLimit(dependableSlots), p.ReloadDuration)
		slots += worker.Slots
		limit = max(limit, min(transientLimit, dependableLimit, p.margin.getStreamLimit(slots)))
	}
	return limit
}
