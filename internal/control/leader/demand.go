package leader

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// dividedPrefillTimeConstant is how slowly the estimate of prefill follows the routers' reports while workers have assignments.
	dividedPrefillTimeConstant = 5 * time.Minute
	// prefillRecoveryTime is how long the routers' means still include that period.
	prefillRecoveryTime = 30 * time.Second
	// streamSizeTimeConstant is the period over which the KV memory of a mean stream is measured.
	streamSizeTimeConstant = 15 * time.Second
	// minTrafficRate is the requests a second below which shares of them say little.
	minTrafficRate = 0.5
	// noCapacityCode is the API's error code for a request that got no slot.
	noCapacityCode = "no_capacity"
)

// fleetDemand is the load of all running routers.
type fleetDemand struct {
	planner.Load
	sampledAt clock.Instant
	// These are Fleet.PrefillSlots and Fleet.ColdPrefillSlots for each stream, as of prefillSampledAt.
	prefillRatio, coldPrefillRatio float64
	prefillSampledAt               clock.Instant
	// prefillRecoversAt is when the reports are valid again.
	prefillRecoversAt clock.Instant
	// kvSlots and activeStreams are the smoothed sums of the sites' reports.
	kvSlots, activeStreams float64
	// lastRequestAt is 0 until this leader learns of a request.
	lastRequestAt clock.Instant
	// refusedShare is the share of the requests in the routers' traffic reports that got no slot.
	refusedShare float64
	// requestRates is indexed by cohort. isRateMissing means that a router with open streams has reported none.
	requestRates  []float64
	isRateMissing bool
	// busyRouterCount is the number of routers that have open streams.
	busyRouterCount int
	cutoverQueue    cutoverQueue
	regions         map[core.RegionName]*regionDemand
}

// listRegions returns the regions that had an API key at the latest sample, sorted.
func (d *fleetDemand) listRegions() []core.RegionName { return slices.Sorted(maps.Keys(d.regions)) }

// getStreamCount returns the concurrent streams that all clients need.
func (d *fleetDemand) getStreamCount() float64 {
	return d.SumDemand(core.GetAllCohorts()).GetStreamCount()
}

// getSlotsPerStream returns how many slots' share of the KV memory a mean stream uses, or 1 if that is less.
func (d *fleetDemand) getSlotsPerStream() float64 {
	return max(d.kvSlots/max(d.activeStreams, 1), 1)
}

// limitSlotsByKVMemory lowers each worker's Slots to the mean streams that its KV memory holds.
func (d *fleetDemand) limitSlotsByKVMemory(workers []planner.Worker) {
	for index := range workers {
		workers[index].Slots = math.Ceil(workers[index].Slots / d.getSlotsPerStream())
	}
}

// hasClientIDs reports whether a request of about the last minute has had a client ID.
func (d *fleetDemand) hasClientIDs() bool {
	for cohort, rate := range d.requestRates {
		if rate > 0 && core.Cohort(cohort) != core.DefaultCohort {
			return true
		}
	}
	return false
}

// getTrafficShare returns the share of the requests that come from cohorts, or nil without traffic. Their share of the open
// streams, which a version that hangs or is slow inflates, stands in for it during an upgrade.
func (d *fleetDemand) getTrafficShare(cohorts core.CohortSet) *float64 {
	var rate, totalRate float64
	for cohort, cohortRate := range d.requestRates {
		if totalRate += cohortRate; cohorts.Contains(core.Cohort(cohort)) {
			rate += cohortRate
		}
	}
	if totalRate >= minTrafficRate && !d.isRateMissing {
		return new(rate / totalRate)
	}
	if streamCount := d.SumDemand(core.GetAllCohorts()).Smoothed; streamCount >= 1 {
		return new(d.SumDemand(cohorts).Smoothed / streamCount)
	}
	return nil
}

// getIdleDuration returns the time since the last request.
func (d *fleetDemand) getIdleDuration(now clock.Instant) time.Duration {
	if d.lastRequestAt == 0 {
		return math.MaxInt64
	}
	return now.Sub(d.lastRequestAt)
}

// limitPrefill lowers fleet's measured prefill to the estimate. Routers measure the time to a first token, which includes
// the wait behind migrations and on packed workers. A cutover thus doubles the measurement, although its requests cost no more.
func (d *fleetDemand) limitPrefill(fleet *planner.Fleet, isDivided bool, now clock.Instant) {
	streamCount, weight := max(d.SumDemand(core.GetAllCohorts()).Smoothed, 1), 1.0
	if isDivided {
		d.prefillRecoversAt = now.Add(prefillRecoveryTime)
	}
	if now < d.prefillRecoversAt {
		weight = -math.Expm1(-now.Sub(d.prefillSampledAt).Seconds() / dividedPrefillTimeConstant.Seconds())
	}
	d.prefillRatio += weight * (fleet.PrefillSlots/streamCount - d.prefillRatio)
	d.coldPrefillRatio += weight * (fleet.ColdPrefillSlots/streamCount - d.coldPrefillRatio)
	d.prefillSampledAt = now
	fleet.PrefillSlots = min(fleet.PrefillSlots, d.prefillRatio*streamCount)
	fleet.ColdPrefillSlots = min(fleet.ColdPrefillSlots, d.coldPrefillRatio*streamCount)
}

// listRouterReports returns the reports of site's running routers.
func (l *leader) listRouterReports(site state.Site, now clock.Instant) []*controlv1.SiteReport {
	var reports []*controlv1.SiteReport
	for _, router := range site.Routers {
		if view := l.findRunningView(router, now); view != nil {
			reports = append(reports, view.report)
		}
	}
	return reports
}

func (l *leader) sampleDemand(now clock.Instant) {
	var sample planner.LoadSample
	var endedCount, refusedCount uint64
	var kvSlots, activeStreams int64
	requestRates, isRateMissing := make([]float64, core.CohortCount), false
	l.demand.busyRouterCount = 0
	for _, site := range l.state.ListSites() {
		siteReport := l.getSiteView(site, now).report
		kvSlots, activeStreams = kvSlots+max(siteReport.GetKvSlots(), siteReport.GetActiveStreams()), activeStreams+siteReport.GetActiveStreams()
		for _, report := range l.listRouterReports(site, now) {
			addLoadReport(&sample, report.GetLoad())
			addCounts(requestRates, report.GetLoad().GetCohortRequestRates())
			if len(report.GetLoad().GetCohortStreamCounts()) > 0 {
				l.demand.busyRouterCount++
				isRateMissing = isRateMissing || len(report.GetLoad().GetCohortRequestRates()) == 0
			}
			endedCount += report.GetTraffic().GetRequestCount()
			refusedCount += report.GetTraffic().GetErrorCounts()[noCapacityCode]
		}
	}
	l.demand.isRateMissing = isRateMissing
	l.demand.requestRates, l.demand.refusedShare = requestRates, float64(refusedCount)/float64(max(endedCount, 1))
	if endedCount > 0 || slices.Max(sample.CohortCounts[:]) > 0 {
		l.demand.lastRequestAt = now
	}
	elapsed := now.Sub(l.demand.sampledAt)
	if l.awaitsFirstReports(now) {
		elapsed = math.MaxInt64 // The earlier samples were incomplete.
	}
	l.demand.AddSample(&sample, elapsed)
	l.sampleRegionalDemand(now, elapsed)
	l.demand.cutoverQueue.recordSample(sample.QueuedCount, now)
	weight := -math.Expm1(-elapsed.Seconds() / streamSizeTimeConstant.Seconds())
	l.demand.kvSlots += weight * (float64(kvSlots) - l.demand.kvSlots)
	l.demand.activeStreams += weight * (float64(activeStreams) - l.demand.activeStreams)
	l.demand.sampledAt = now
}

// awaitsFirstReports reports whether running routers may not have found this leader yet.
func (l *leader) awaitsFirstReports(now clock.Instant) bool {
	return now.Sub(l.electedAt) < reportLifetime
}

func addLoadReport(sample *planner.LoadSample, report *controlv1.LoadReport) {
	addCounts(sample.CohortCounts[:], report.GetCohortStreamCounts())
	addCounts(sample.YoungerCounts[:], report.GetYoungerStreamCounts())
	if queuedCount := report.GetQueuedCount(); queuedCount > 0 {
		sample.QueuedCount += float64(queuedCount)
		addCounts(sample.WaitingCounts[:], report.GetCohortWaitingCounts())
	}
}

// addCounts adds each count to the sum with its index.
func addCounts[Count uint32 | float32](sums []float64, counts []Count) {
	for index, count := range counts[:min(len(counts), len(sums))] {
		sums[index] += float64(count)
	}
}

func countVersionStreams(report *controlv1.LoadReport, version *controlv1.Version) float64 {
	var streamCount float64
	for _, load := range report.GetVersions() {
		if bytes.Equal(load.GetDigest(), version.GetDigest()) {
			streamCount += float64(load.GetStreamCount())
		}
	}
	return streamCount
}
