// Package planner decides which version each worker holds, and which cohorts
// move in the next wave, so that each version has loaded capacity for the load
// that it admits. It is a pure function of the leader's measurements, and keeps no
// state: after a failover, a fault or an operator's command, the next plan
// starts from what is loaded then.
package planner

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// packingLead starts a drain before the other workers have room for its streams. They
	// have room by the time that it takes effect, and until then the streams stay where they are.
	packingLead         = 800 * time.Millisecond
	maxPackingLeadShare = 0.1
)

// Policy is what the rollout permits.
type Policy struct {
	// Seed varies the order of the cohorts.
	Seed uint64
	// SlackShare is the share by which a version's slots should exceed its streams.
	SlackShare float64
	// IsBlocked means that no wave can commit, whatever the capacity.
	IsBlocked bool
	// ShouldWithdraw returns all but one of the preloaded workers to Outgoing, if no wave can commit.
	ShouldWithdraw bool
	// CanaryShare limits the first wave, unless it is 0.
	CanaryShare float64
	// IsBaking defers further waves, and keeps capacity for a rollback.
	IsBaking        bool
	IsRollback      bool
	AcceptsShedding bool
	// IsCapacityGrowing means that a worker has recently become ready for Incoming.
	IsCapacityGrowing bool
}

// Obstacle is why no sequence of waves moves all cohorts.
type Obstacle int

const (
	// ObstacleNone means that the waves only wait for workers to load.
	ObstacleNone Obstacle = iota
	// ObstacleLoad means that the idle slots are too few for the largest cohort.
	ObstacleLoad
	// ObstacleFailure means that Incoming has failed on every worker that tried to load it.
	ObstacleFailure
)

// Plan is the next step of a cutover.
type Plan struct {
	// Workers is Fleet.Workers with the new assignments.
	Workers []Worker
	// Wave has the cohorts that should move from Outgoing to Incoming now.
	Wave     core.CohortSet
	Obstacle Obstacle
	// RoundCount is how many times workers must load before the last cohort can move.
	RoundCount int
	// TimeLeft is the expected time until then.
	TimeLeft time.Duration
}

// planner computes one Plan.
type planner struct {
	Fleet
	Policy
	// remaining has the cohorts that must still move, and order lists them.
	remaining core.CohortSet
	order     cohortOrder
	// totalStreams is the demand of all cohorts.
	totalStreams float64
	margin       margin
}

// ComputePlan does not modify fleet.
func ComputePlan(fleet *Fleet, policy Policy) Plan {
	p := &planner{Fleet: *fleet, Policy: policy, remaining: fleet.Cohorts[Outgoing].Subtract(fleet.Cohorts[Incoming])}
	p.Workers = slices.Clone(fleet.Workers)
	p.totalStreams = p.SumDemand(core.GetAllCohorts()).GetStreamCount()
	p.order = p.orderCohorts()
	p.margin = newPreferredMargin(fleet, p.totalStreams, p.SlackShare)

	forecast, obstacle := p.chooseMargin()
	isShedding := obstacle == ObstacleLoad && (p.AcceptsShedding || p.totalStreams < 1)
	if isShedding {
		forecast.roundCount, obstacle = 1, ObstacleNone
	}
	allocator := allocator{p}
	allocator.packRetiredVersion()
	allocator.keepReserve(Retired)
	plan := Plan{Workers: p.Workers, Obstacle: obstacle, RoundCount: forecast.roundCount}
	switch {
	case p.IsBaking:
		allocator.growIncoming(p.getBakeSlotLimit(), false)
		allocator.restoreOutgoing(matchSingleResident)
	case p.remaining.IsEmpty():
		allocator.growIncoming(math.Inf(1), false)
		allocator.keepReserve(Outgoing)
	case p.IsBlocked || obstacle != ObstacleNone:
		if !p.isFirstWave() {
			p.margin = newRequiredMargin(p.SlackShare)
			allocator.growIncoming(p.getNeededSlots(Incoming), false)
		} else if p.ShouldWithdraw || !p.IsBlocked {
			allocator.assignTrialWorker()
		}
		allocator.restoreOutgoing(matchSingleResident)
	case isShedding:
		allocator.growIncoming(p.sumSlots(matchAll)/2, true)
		plan.Wave = p.selectSheddingWave()
	default:
		allocator.growIncoming(p.getPreloadSlotLimit(), false)
		allocator.restoreOutgoing(func(worker *Worker) bool { return worker.IsSingleResident && worker.States[Outgoing] == StateDraining })
		plan.Wave = p.selectWave(forecast)
	}
	plan.TimeLeft = p.estimateTimeLeft(forecast.roundCount)
	return plan
}

// chooseMargin lowers p.margin if the preferred one lets no cohort move.
func (p *planner) chooseMargin() (forecast, Obstacle) {
	if p.remaining.IsEmpty() {
		return forecast{}, ObstacleNone
	}
	hasFailed := func(worker *Worker) bool { return worker.States[Incoming] == StateFailed }
	if p.sumSlots(hasFailed) > 0 && p.sumSlots(matchPlanned(Incoming)) == 0 {
		return forecast{}, ObstacleFailure
	}
	preferred := p.forecastWaves(p.margin)
	if preferred.isComplete {
		if p.isFirstWave() && preferred.roundCount == 1 && preferred.firstStreamLimit < p.totalStreams {
			// The wave depends on later reloads, so Incoming needs the spare slots more than Outgoing does.
			p.margin = newRequiredMargin(p.SlackShare)
		}
		return preferred, ObstacleNone
	}
	required := p.forecastWaves(newRequiredMargin(p.SlackShare))
	switch {
	case !required.isComplete:
		return forecast{}, ObstacleLoad
	case preferred.roundCount == 0:
		p.margin = newRequiredMargin(p.SlackShare)
		return required, ObstacleNone
	default:
		preferred.roundCount = max(preferred.roundCount+1, required.roundCount)
		return preferred, ObstacleNone
	}
}

func (p *planner) isFirstWave() bool { return p.Cohorts[Incoming].IsEmpty() }

// getPreloadSlotLimit divides the spare slots equally before the first wave,
// when either version may have to carry the whole load.
func (p *planner) getPreloadSlotLimit() float64 {
	if !p.isFirstWave() {
		return math.Inf(1)
	}
	singleResidentSlots := p.sumSlots(matchSingleResident)
	return max(p.sumSlots(matchAll)-singleResidentSlots/2, p.margin.getSlots(p.totalStreams))
}

// getBakeSlotLimit leaves Outgoing enough for all cohorts, unless Incoming needs those slots itself.
func (p *planner) getBakeSlotLimit() float64 {
	return max(p.getNeededSlots(Incoming), p.sumSlots(matchAll)-p.margin.getSlots(p.totalStreams)-p.getLargestWorkerSlots(matchAll))
}

// getNeededSlots returns the ready slots that the version of role must keep.
func (p *planner) getNeededSlots(role Role) float64 {
	if role == Retired && p.sumSlots(matchSingleResident) == 0 {
		// Outgoing's streams take some of the same workers' slots.
		return p.countStreams(role) * (1 + minSlackShare)
	}
	if p.Cohorts[role].IsEmpty() {
		return p.countStreams(role) * (1 - min(p.Ages.getTurnover(packingLead), maxPackingLeadShare))
	}
	return max(p.margin.getSlots(p.SumDemand(p.Cohorts[role]).GetStreamCount()), newRequiredMargin(p.SlackShare).getSlots(p.countStreams(role)))
}

func (p *planner) getLargestWorkerSlots(matches func(*Worker) bool) float64 {
	var slots float64
	for index := range p.Workers {
		if worker := &p.Workers[index]; matches(worker) {
			slots = max(slots, worker.Slots)
		}
	}
	return slots
}

func (p *planner) estimateTimeLeft(roundCount int) time.Duration {
	if roundCount == 0 {
		return 0
	}
	var sum time.Duration
	loadingCount := 0
	for _, worker := range p.Workers {
		if worker.IsLoading() {
			sum += max(worker.TimeUntilReady, 0)
			loadingCount++
		}
	}
	return sum/time.Duration(max(loadingCount, 1)) + time.Duration(roundCount-1)*p.ReloadDuration
}
