package planner

import (
	"cmp"
	"slices"
)

// turn is a share of the spare slots, in which one start follows another.
type turn struct {
	// seconds is when the latest start ends.
	seconds, slots float64
	roundCount     int
	// isReusable means that the worker then returns to Outgoing.
	isReusable bool
}

// estimatePreparation projects the turns until enough workers are prepared, or no further one can be.
func (p *preparer) estimatePreparation() Preparation {
	result := Preparation{PreparedSlots: p.sumSlots((*Worker).isPrepared), RequiredSlots: p.requiredSlots}
	var turns []turn
	for _, worker := range p.listWorkers(p.isOnTime) {
		seconds := worker.estimateLoadTimeLeft()
		if worker.IsDraining() {
			seconds = p.newReload(worker).getDuration()
		}
		turns = append(turns, turn{seconds, worker.Slots, 1, worker.CanSleep})
	}
	candidates := p.listCandidates()
	spareSlots := p.getSpareSlots() + p.sumSlots((*Worker).canSleepIncoming) + p.sumSlots(func(worker *Worker) bool { return matchFailedLoad(worker) && worker.HasSleeper[Outgoing] })
	addTurns := func(seconds float64, roundCount int) {
		for ; len(candidates) > 0 && candidates[0].Slots <= spareSlots; candidates = candidates[1:] {
			worker := candidates[0]
			turns, spareSlots = append(turns, turn{seconds + p.newReload(worker).getDuration(), worker.Slots, roundCount + 1, worker.CanSleep}), spareSlots-worker.Slots
		}
	}
	addTurns(0, 0)
	slices.SortStableFunc(turns, func(first, second turn) int { return cmp.Compare(first.seconds, second.seconds) })
	preparedSlots, switchSeconds := result.PreparedSlots, assignmentDelay+p.getSwitchDuration().Seconds()
	for ; len(turns) > 0 && preparedSlots < p.requiredSlots; turns = turns[1:] {
		ended := turns[0]
		preparedSlots += ended.slots
		result.RoundCount, result.TimeLeft = max(result.RoundCount, ended.roundCount), max(result.TimeLeft, toDuration(ended.seconds))
		if ended.isReusable {
			spareSlots += ended.slots
			addTurns(ended.seconds+switchSeconds, ended.roundCount)
		}
	}
	result.RequiredSlots = min(result.RequiredSlots, preparedSlots)
	return result
}
