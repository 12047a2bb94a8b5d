package planner

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// firstMigrationTime is the seconds in which the first workers of a round move their streams.
	firstMigrationTime = 1.5
	// maxEstimatedWorkerCount bounds the cost of an estimate, which delays the leader's renewals.
	maxEstimatedWorkerCount = 250
)

// Estimate is the expected course of a cutover that has not begun, once every worker has the files.
type Estimate struct {
	// IsStalled means that no plan fits the load. The other fields then describe only the preparation.
	IsStalled bool
	// Duration ends when all clients have moved, and includes Preparation.TimeLeft.
	Duration time.Duration
	// Delay is the longest wait of a request.
	Delay       time.Duration
	WaveCount   int
	Preparation Preparation
}

// EstimateCutover projects the plans of a fleet that serves Outgoing, at its mean load. It does not modify fleet.
func EstimateCutover(fleet *Fleet, policy Policy) Estimate {
	steady := *fleet
	steady.QueuedCount, steady.Backlog, steady.Workers = 0, 0, mergeWorkers(fleet.Workers)
	total := fleet.SumDemand(core.GetAllCohorts())
	for cohort, demand := range fleet.Demands {
		meanCount := demand.Smoothed * total.getMeanCount() / max(total.Smoothed, minDemand)
		steady.Demands[cohort] = Demand{Current: meanCount, Smoothed: meanCount}
	}
	p := newPlanner(&steady, policy)
	step, stallReason := p.chooseStep()
	var result Estimate
	seconds := step.forecast.seconds
	if step.forecast.roundCount == 1 && seconds > 0 {
		seconds = min(seconds, p.reloadTime+firstMigrationTime) // One step does not wait for the last of those workers.
	}
	if p.needsPreparation(stallReason, step) {
		preparer := allocator{p}.newPreparer()
		if result.Preparation = preparer.estimatePreparation(); result.Preparation.IsRunning() {
			preparer.assumePrepared(result.Preparation.RequiredSlots)
			steady.Workers = p.Workers
			p = newPlanner(&steady, policy)
			step, stallReason = p.chooseStep()
			// The last round's workers are still awake, so the first wave waits for no reload.
			seconds = step.forecast.seconds * (1 - 1/float64(max(step.forecast.roundCount, 1)))
		}
	}
	result.IsStalled, result.WaveCount, result.Delay = stallReason != StallNone, step.forecast.roundCount, toDuration(step.forecast.delay)
	result.Duration = result.Preparation.TimeLeft + toDuration(seconds+activationDelay)
	return result
}

// mergeWorkers adds the slots of each site's consecutive workers to the first of them, so that about maxEstimatedWorkerCount remain.
func mergeWorkers(workers []Worker) (merged []Worker) {
	groupSize := 1 + len(workers)/maxEstimatedWorkerCount
	for index, worker := range workers {
		if last := len(merged) - 1; index%groupSize > 0 && merged[last].SiteIndex == worker.SiteIndex {
			merged[last].Slots += worker.Slots
		} else {
			merged = append(merged, worker)
		}
	}
	return merged
}

// assumePrepared gives sleepers to as many candidates as are needed for preparedSlots.
func (p *preparer) assumePrepared(preparedSlots float64) {
	missingSlots := preparedSlots - p.sumSlots((*Worker).isPrepared)
	for _, worker := range p.listCandidates() {
		if missingSlots > 0 && worker.CanSleep {
			worker.NeedsStart, worker.HasSleeper[Incoming], worker.LoadDuration = false, true, worker.SwitchDuration
			missingSlots -= worker.Slots
		}
	}
}
