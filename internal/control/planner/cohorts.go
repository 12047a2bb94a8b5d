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
	// minActiveCanaryCount cohorts with traffic give a bake the clients that it needs as evidence.
	minActiveCanaryCount = 8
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

// needsCanary reports whether the next wave must be a canary. That is impossible only if all requests lack a client ID.
func (p *planner) needsCanary() bool {
	if p.CanaryShare == 0 || !p.isFirstWave() {
		return false
	}
	return p.HasClientIDs || p.getClientStreamCount() >= minDemand || p.Demands[core.DefaultCohort].GetStreamCount() == 0
}

// getClientStreamCount returns the demand of the requests that have a client ID.
func (p *planner) getClientStreamCount() float64 {
	var anonymous core.CohortSet
	anonymous.Add(core.DefaultCohort)
	return p.SumDemand(core.GetAllCohorts().Subtract(anonymous)).GetStreamCount()
}

// selectCanary prefers cohorts of average demand, so that the canary has about
// CanaryShare of both the clients and the traffic. It is empty if no cohort fits within streamLimit.
func (p *planner) selectCanary(streamLimit float64) core.CohortSet {
	clientStreams := p.getClientStreamCount()
	getDistanceFromMean := func(cohort core.Cohort) float64 {
		return math.Round(math.Abs(math.Log2(p.Demands[cohort].GetStreamCount() * core.ClientCohortCount / clientStreams)))
	}
	candidates := slices.DeleteFunc(slices.Concat(p.order.small, p.order.large), func(cohort core.Cohort) bool {
		return cohort == core.DefaultCohort || p.Demands[cohort].GetStreamCount() > streamLimit
	})
	slices.SortStableFunc(candidates, func(first, second core.Cohort) int {
		return cmp.Compare(getDistanceFromMean(first), getDistanceFromMean(second))
	})
	// With few client IDs, the cohorts with traffic are few, and would all be preferred.
	isIdle := func(cohort core.Cohort) bool { return p.Demands[cohort].GetStreamCount() == 0 }
	if activeCount := slices.IndexFunc(candidates, isIdle); activeCount > minActiveCanaryCount {
		candidates = candidates[:max(int(p.CanaryShare*float64(activeCount)), minActiveCanaryCount)]
	}
	var canary core.CohortSet
	var demand Demand
	for _, cohort := range candidates[:min(max(int(p.CanaryShare*core.ClientCohortCount), 1), len(candidates))] {
		sum := demand.add(p.Demands[cohort])
		if sum.GetStreamCount() <= streamLimit && (canary.IsEmpty() || sum.GetStreamCount() <= maxCanaryExcess*p.CanaryShare*clientStreams) {
			demand = sum
			canary.Add(cohort)
		}
	}
	return canary
}
