package bake

import (
	"iter"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// group is all routers' samples of one epoch, either with or without client IDs.
type group struct {
	isAnonymous bool
	tables      []routerTable
}

type routerTable struct {
	*controlv1.SampleTable
	site         core.SiteName
	acceptedRate float64
}

func selectGroup(routers []RouterSamples, epoch core.Epoch, isAnonymous bool) group {
	selected := group{isAnonymous: isAnonymous}
	for _, router := range routers {
		for _, samples := range router.Epochs {
			table := samples.GetIdentified()
			if isAnonymous {
				table = samples.GetAnonymous()
			}
			if core.Epoch(samples.GetEpoch()) == epoch && table != nil {
				selected.tables = append(selected.tables, routerTable{table, router.Site, samples.GetAnonymousAcceptedRate()})
			}
		}
	}
	return selected
}

func (g group) listSites() []core.SiteName {
	var sites []core.SiteName
	for _, table := range g.tables {
		sites = append(sites, table.site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func (g group) omitSite(site core.SiteName) group {
	g.tables = slices.DeleteFunc(slices.Clone(g.tables), func(table routerTable) bool { return table.site == site })
	return g
}

// tally counts one unit's observations, and those of them that show a signal.
type tally struct{ totalCount, positiveCount int }

// measureShare returns the number of independent units, and their mean share of
// the signal. A bucket of client IDs is one unit on all routers together.
func (g group) measureShare(measured signal, limitMilliseconds uint32) (unitCount int64, share float64) {
	var tallies []tally
	for _, table := range g.tables {
		firstIndex := 0
		if g.isAnonymous {
			firstIndex = len(tallies)
		}
		for bucketIndex, isPositive := range measured.iterateObservations(table.SampleTable, limitMilliseconds) {
			for len(tallies) <= firstIndex+bucketIndex {
				tallies = append(tallies, tally{})
			}
			tallies[firstIndex+bucketIndex].totalCount++
			if isPositive {
				tallies[firstIndex+bucketIndex].positiveCount++
			}
		}
	}
	for _, unit := range tallies {
		if unit.totalCount > 0 {
			unitCount++
			share += float64(unit.positiveCount) / float64(unit.totalCount)
		}
	}
	return unitCount, share / float64(max(unitCount, 1))
}

// iterateObservations yields the index of each bucket that has an observation, and whether that shows s.
func (s signal) iterateObservations(table *controlv1.SampleTable, limitMilliseconds uint32) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		if s.getLatencies != nil {
			for index, latency := range s.getLatencies(table) {
				if latency != 0 && !yield(index, latency > limitMilliseconds) {
					return
				}
			}
			return
		}
		for index, outcome := range table.GetOutcomes() {
			if outcome != controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED && !yield(index, outcome == s.outcome) {
				return
			}
		}
	}
}

// computeQuartiles returns zeros if there is no observation.
func (g group) computeQuartiles(getLatencies func(*controlv1.SampleTable) []uint32) (median, thirdQuartile uint32) {
	var latencies []uint32
	for _, table := range g.tables {
		latencies = append(latencies, getLatencies(table.SampleTable)...)
	}
	latencies = slices.DeleteFunc(latencies, func(latency uint32) bool { return latency == 0 })
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[3*len(latencies)/4]
}

func (g group) hasHalvedAcceptedRate(baseline group) bool {
	return 2*g.sumAcceptedRates() <= baseline.sumAcceptedRates()
}

func (g group) sumAcceptedRates() (total float64) {
	for _, table := range g.tables {
		total += table.acceptedRate
	}
	return total
}
