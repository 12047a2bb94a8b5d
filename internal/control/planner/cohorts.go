package planner

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// A large cohort has at least this share of the demand, and too many streams for that to be chance.
	largeCohortShare       = 0.02
	largeCohortStreamCount = 5
	// minWaveShare is the least share of the demand that a wave moves, unless it is a canary or the last.
	minWaveShare = 0.02
	// maxCanaryExcess limits a canary's share of the traffic, relative to Policy.CanaryShare.
	maxCanaryExcess = 2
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

// selectCohorts returns the next of candidates that can join all other cohorts within streamLimit.
func (p *planner) selectCohorts(candidates core.CohortSet, streamLimit float64) core.CohortSet {
	var wave core.CohortSet
	moved := p.SumDemand(core.GetAllCohorts().Subtract(candidates))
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

// selectSmallestWave returns the fewest next candidates whose streams fill a worker, and a negligible rest with them.
func (p *planner) selectSmallestWave(candidates core.CohortSet) core.CohortSet {
	var wave core.CohortSet
	var demand Demand
	streamCount := max(p.getLargestWorkerSlots(matchAll), minWaveShare*p.totalStreams)
	for _, cohort := range slices.Concat(p.order.large, p.order.small) {
		if candidates.Contains(cohort) && demand.GetStreamCount() <= streamCount {
			demand = demand.add(p.Demands[cohort])
			wave.Add(cohort)
		}
	}
	if p.isNegligible(candidates.Subtract(wave)) {
		return candidates
	}
	return wave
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
		if sum.GetStreamCount() <= streamLimit && (canary.IsEmpty() || sum.GetStreamCount() <= maxCanaryExcess*p.CanaryShare*clientStreams) {
			demand = sum
			canary.Add(cohort)
		}
	}
	return canary
}
