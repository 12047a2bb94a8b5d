package planner

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// A large cohort has at least this share of the demand, and too many streams for that to be chance.
	largeCohortShare       = 0.02
	largeCohortStreamCount = 5
	// minWaveShare is the least share of the demand that a wave moves, unless it is a canary or the last.
	minWaveShare = 0.02
	// lastWaveAllowance is the share of the demand for which the last wave uses slack instead of waiting for another load.
	lastWaveAllowance = 0.04
	// lastWaveShare is the size of the last wave, as a share of the most that can be deferred to it.
	// The remainder frees the last necessary workers before all of the moved streams have ended.
	lastWaveShare = 0.8
	spillHorizon  = 3 * time.Second
)

// cohortOrder lists cohorts in the order in which they move.
type cohortOrder struct {
	// large is sorted by decreasing demand. These cohorts move whenever they fit.
	large []core.Cohort
	// small is shuffled. None is skipped, because a choice by measured demand would underestimate the chosen ones.
	small []core.Cohort
}

func (p *planner) orderCohorts() cohortOrder {
	var order cohortOrder
	for _, index := range rand.New(rand.NewPCG(p.Seed, 0)).Perm(core.CohortCount) {
		if cohort := core.Cohort(index); p.Demands[cohort].GetStreamCount() >= max(largeCohortShare*p.totalStreams, largeCohortStreamCount) {
			order.large = append(order.large, cohort)
		} else {
			order.small = append(order.small, cohort)
		}
	}
	slices.SortStableFunc(order.large, func(first, second core.Cohort) int {
		return cmp.Compare(p.Demands[second].GetStreamCount(), p.Demands[first].GetStreamCount())
	})
	return order
}

// selectCohorts returns the next of candidates that can join moved within streamLimit.
func (p *planner) selectCohorts(candidates core.CohortSet, moved Demand, streamLimit float64) core.CohortSet {
	var wave core.CohortSet
	for index, cohort := range slices.Concat(p.order.large, p.order.small) {
		switch sum := moved.add(p.Demands[cohort]); {
		case !candidates.Contains(cohort):
		case sum.GetStreamCount() <= streamLimit:
			moved = sum
			wave.Add(cohort)
		case index >= len(p.order.large):
			return wave
		}
	}
	return wave
}

func (p *planner) isNegligible(wave core.CohortSet) bool {
	return p.SumDemand(wave).GetStreamCount() <= minWaveShare*p.totalStreams
}

// canMoveAll reports whether the next wave can be the last. streamLimit is the result of getStreamLimit.
func (p *planner) canMoveAll(forecast forecast, streamLimit float64) bool {
	readySlots := p.sumSlots(matchReady(Incoming))
	switch {
	case p.totalStreams <= streamLimit, p.isMoveFree(matchReady(Incoming)):
		return true
	case p.IsReloadMeasured && p.canReloadKeepUp(p.margin, readySlots, p.countStreams(Incoming)):
		return true
	case p.totalStreams > newRequiredMargin(p.SlackShare).getStreamLimit(readySlots):
		return false
	default:
		// Only the preferred margin is missing.
		awaitsOnlySlowWorkers := p.isFirstWave() && forecast.roundCount == 1 && !p.IsCapacityGrowing
		return p.IsRollback || awaitsOnlySlowWorkers || p.totalStreams*(1-lastWaveAllowance) <= streamLimit
	}
}

func (p *planner) selectWave(forecast forecast) core.CohortSet {
	streamLimit := p.getStreamLimit()
	canMoveAll := p.canMoveAll(forecast, streamLimit)
	var wave core.CohortSet
	switch canary := p.selectCanary(forecast.firstStreamLimit); {
	case !canary.IsEmpty():
		if canMoveAll || p.SumDemand(canary).GetStreamCount() <= streamLimit {
			wave = canary
		}
	case canMoveAll:
		wave = p.remaining
	case forecast.roundCount > 1 || !p.isFirstWave() || p.IsRollback:
		streamLimit = min(streamLimit, p.getPartialWaveLimit())
		if selected := p.selectCohorts(p.remaining, p.SumDemand(p.Cohorts[Incoming]), streamLimit); !p.isNegligible(selected) {
			wave = selected
		}
	}
	if p.isFirstWave() && (p.hasFullyRetainedSite() || !p.IsRollback && p.IsCapacityGrowing && p.hasAvoidableSpill(wave)) {
		return core.CohortSet{}
	}
	return wave
}

// getPartialWaveLimit returns the demand that must move to free the workers for all of it. Moving more
// would fill Incoming's ready slots, which the last wave needs while the last of those workers load.
func (p *planner) getPartialWaveLimit() float64 {
	if p.IsRollback || !p.IsReloadMeasured || p.sumSlots((*Worker).isArriving) == 0 {
		return math.Inf(1)
	}
	outgoingSlots := p.sumSlots(matchUsable) - p.margin.getSlots(p.totalStreams) - p.getLargestWorkerSlots(matchAll)
	return p.totalStreams - lastWaveShare*p.margin.getStreamLimit(outgoingSlots)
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

// hasAvoidableSpill reports whether a site lacks slots for the part of wave that
// reaches it within spillHorizon, and is about to have more.
func (p *planner) hasAvoidableSpill(wave core.CohortSet) bool {
	waveShare := p.SumDemand(wave).GetStreamCount() / max(p.totalStreams, 1) * p.Ages.getTurnover(spillHorizon)
	readySlots := p.sumSlotsBySite(matchReady(Incoming))
	plannedSlots := p.sumSlotsBySite(func(worker *Worker) bool { return worker.isPlanned(Incoming) && worker.TimeUntilReady < time.Second })
	for index, site := range p.Sites {
		if readySlots[index] < min(plannedSlots[index], waveShare*site.OccupiedSlots*(1+p.SlackShare)) {
			return true
		}
	}
	return false
}

func (p *planner) selectSheddingWave() core.CohortSet {
	readySlots, plannedSlots := p.sumSlots(matchReady(Incoming)), p.sumSlots(matchPlanned(Incoming))
	if readySlots > 0 && (readySlots == plannedSlots || !p.IsCapacityGrowing && 2*readySlots >= plannedSlots) {
		return p.remaining
	}
	return core.CohortSet{}
}

// selectCanary prefers cohorts of average demand, so that the canary has about
// CanaryShare of both the clients and the traffic. It is empty if no request has a client ID.
func (p *planner) selectCanary(streamLimit float64) core.CohortSet {
	var canary, anonymous core.CohortSet
	anonymous.Add(core.DefaultCohort)
	clientStreams := p.SumDemand(p.remaining.Subtract(anonymous)).GetStreamCount()
	if p.CanaryShare == 0 || !p.isFirstWave() || clientStreams < minWaveShare*p.totalStreams {
		return canary
	}
	getDistanceFromMean := func(cohort core.Cohort) float64 {
		return math.Round(math.Abs(math.Log2(p.Demands[cohort].GetStreamCount() * core.ClientCohortCount / clientStreams)))
	}
	candidates := slices.DeleteFunc(slices.Concat(p.order.small, p.order.large), anonymous.Contains)
	slices.SortStableFunc(candidates, func(first, second core.Cohort) int {
		return cmp.Compare(getDistanceFromMean(first), getDistanceFromMean(second))
	})
	var demand Demand
	for _, cohort := range candidates[:max(int(p.CanaryShare*core.ClientCohortCount), 1)] {
		sum := demand.add(p.Demands[cohort])
		if sum.GetStreamCount() <= streamLimit && (canary.IsEmpty() || sum.GetStreamCount() <= 2*p.CanaryShare*clientStreams) {
			demand = sum
			canary.Add(cohort)
		}
	}
	return canary
}
