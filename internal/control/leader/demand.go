package leader

import (
	"bytes"
	"math"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// fleetDemand is the load of all running routers.
type fleetDemand struct {
	sampledAt clock.Instant
	cohorts   planner.Demands
	ages      planner.AgeDistribution
}

func (l *leader) listLoadReports(site state.Site, now clock.Instant) []*controlv1.LoadReport {
	var reports []*controlv1.LoadReport
	for _, router := range site.Routers {
		if view := l.findRunningView(router, now); view != nil {
			reports = append(reports, view.report.GetLoad())
		}
	}
	return reports
}

func (l *leader) sampleDemand(now clock.Instant) {
	var cohortCounts [core.CohortCount]float64
	var streamCount float64
	ages := make(planner.AgeDistribution, controlapi.AgeLimitCount)
	for _, site := range l.state.ListSites() {
		for _, report := range l.listLoadReports(site, now) {
			streamCount += addCounts(cohortCounts[:], report.GetCohortStreamCounts())
			addCounts(ages, report.GetYoungerStreamCounts())
		}
	}
	if streamCount == 0 {
		ages = nil
	}
	for index := range ages {
		ages[index] /= streamCount
	}
	elapsed := now.Sub(l.demand.sampledAt)
	if l.awaitsFirstReports(now) {
		elapsed = math.MaxInt64 // The earlier samples were incomplete.
	}
	l.demand.cohorts.AddSample(&cohortCounts, elapsed)
	l.demand.sampledAt, l.demand.ages = now, ages
}

// awaitsFirstReports reports whether running routers may not have found this leader yet.
func (l *leader) awaitsFirstReports(now clock.Instant) bool {
	return now.Sub(l.electedAt) < reportLifetime
}

// addCounts adds each count to the sum with its index, and returns their total.
func addCounts(sums []float64, counts []uint32) float64 {
	var total float64
	for index, count := range counts[:min(len(counts), len(sums))] {
		sums[index] += float64(count)
		total += float64(count)
	}
	return total
}

func countVersionStreams(reports []*controlv1.LoadReport, version *controlv1.Version) float64 {
	var streamCount float64
	for _, report := range reports {
		for _, load := range report.GetVersions() {
			if bytes.Equal(load.GetDigest(), version.GetDigest()) {
				streamCount += float64(load.GetStreamCount())
			}
		}
	}
	return streamCount
}
