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

// observer yields the index of each bucket that has an observation, and that observation, from 0 for negative to 1 for positive.
type observer func(*controlv1.SampleTable) iter.Seq2[int, float64]

// tally has the number and the sum of one unit's observations.
type tally struct {
	totalCount int
	sum        float64
}

// listTallies returns the independent units that have an observation. A bucket of client IDs is one unit on all routers together.
func (g group) listTallies(observe observer) []tally {
	var tallies []tally
	for _, table := range g.tables {
		firstIndex := 0
		if g.isAnonymous {
			firstIndex = len(tallies)
		}
		for bucketIndex, observation := range observe(table.SampleTable) {
			for len(tallies) <= firstIndex+bucketIndex {
				tallies = append(tallies, tally{})
			}
			tallies[firstIndex+bucketIndex].totalCount++
			tallies[firstIndex+bucketIndex].sum += observation
		}
	}
	return slices.DeleteFunc(tallies, func(unit tally) bool { return unit.totalCount == 0 })
}

// measureShare returns the number of independent units, and their mean share of positive observations.
func (g group) measureShare(observe observer) (unitCount int64, share float64) {
	tallies := g.listTallies(observe)
	for _, unit := range tallies {
		share += unit.sum / float64(unit.totalCount)
	}
	return int64(len(tallies)), share / float64(max(len(tallies), 1))
}

// latencyColumn returns milliseconds by bucket.
type latencyColumn func(*controlv1.SampleTable) []uint32

// latencies are observations in ascending order.
type latencies []uint32

func (g group) listLatencies(getColumn latencyColumn) latencies {
	var sorted latencies
	for _, table := range g.tables {
		sorted = append(sorted, getColumn(table.SampleTable)...)
	}
	sorted = slices.DeleteFunc(sorted, func(latency uint32) bool { return latency == 0 })
	slices.Sort(sorted)
	return sorted
}

// listBaselineLatencies returns the latencies of the buckets that have had a complete answer. It is empty
// if most units fail, because the requests that such a version answers are not typical of the others.
func (g group) listBaselineLatencies(getColumn latencyColumn) latencies {
	if _, failedShare := g.measureShare(observeFailures); failedShare > 0.5 {
		return nil
	}
	return g.listLatencies(func(table *controlv1.SampleTable) []uint32 {
		column := slices.Clone(getColumn(table))
		for index := range column {
			if !getCell(table.GetAnswered(), index) {
				column[index] = 0
			}
		}
		return column
	})
}

// getPercentile returns 0 if there is no observation.
func (l latencies) getPercentile(percent int) uint32 { return getCell(l, len(l)*percent/100) }

// getCell returns the zero value beyond the end of column, which a router may omit.
func getCell[Cell any](column []Cell, index int) (cell Cell) {
	if index < len(column) {
		return column[index]
	}
	return cell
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
