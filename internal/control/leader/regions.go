package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// regionDemand is the load of one region's API keys. Only the routers of that region accept them.
type regionDemand struct {
	planner.Load
	// hasTraffic means that such a request has arrived within about a minute.
	hasTraffic bool
}

func (d *regionDemand) getStreamCount() float64 {
	return d.SumDemand(core.GetAllCohorts()).GetStreamCount()
}

// sampleRegionalDemand keeps one regionDemand for each region that has an API key.
func (l *leader) sampleRegionalDemand(now clock.Instant, elapsed time.Duration) {
	demands := map[core.RegionName]*regionDemand{}
	for _, name := range l.state.ListKeyRegions() {
		region, sample := core.RegionName(name), &planner.LoadSample{}
		demand := l.demand.regions[region]
		if demand == nil {
			demand = &regionDemand{}
		}
		demands[region], demand.hasTraffic = demand, false
		for _, site := range l.state.ListSites() {
			if site.Regions.GetRegion() != region {
				continue
			}
			reports := l.listRouterReports(site, now)
			// A router with a lease may serve while its reports are late, and can have half of a region's load. Another one's report stands in for it.
			for index := range max(l.countLiveRouters(site), len(reports)) * min(len(reports), 1) {
				load := reports[index%len(reports)].GetLoad().GetRegional()
				addLoadReport(sample, load)
				demand.hasTraffic = demand.hasTraffic || len(load.GetCohortRequestRates())+len(load.GetCohortStreamCounts()) > 0
			}
		}
		demand.AddSample(sample, elapsed)
	}
	l.demand.regions = demands
}

func (l *leader) countLiveRouters(site state.Site) int {
	holderCount := 0
	for _, holder := range l.state.ListHolders() {
		if holder.GetSite() == site.Name && state.IsLive(holder) {
			holderCount++
		}
	}
	return min(holderCount, len(site.Routers)) // A restarted router can have two.
}

// listPlannedRegions omits an idle region with one worker, which may reload however long that takes, as the only worker of an idle fleet does.
func (a assessment) listPlannedRegions(fleet *planner.Fleet) (regions []planner.Region) {
	for _, name := range a.demand.listRegions() {
		workerCount := 0
		for index := range fleet.Workers {
			if fleet.Sites[fleet.Workers[index].SiteIndex].Region == name {
				workerCount++
			}
		}
		if demand := a.demand.regions[name]; demand.hasTraffic || workerCount > 1 {
			regions = append(regions, planner.Region{Name: name, Load: new(demand.Load)})
		}
	}
	return regions
}

// newRegionBlocker explains a stall that has a StalledRegion.
func (a assessment) newRegionBlocker(region core.RegionName) blocker {
	fleet := a.getPlan().fleet
	workers := a.selectWorkers(func(worker *planner.Worker) bool { return fleet.Sites[worker.SiteIndex].Region == region })
	var streamCount float64
	if demand := a.demand.regions[region]; demand != nil {
		streamCount = demand.getStreamCount()
	}
	return blocker{
		sites: workers.sites, since: a.progress.feasibleAt,
		reason: fmt.Sprintf("%.0f open streams cannot leave region %s and use %.0f%% of its %.0f slots, which leaves too few workers there to load %s within the routers' rollout_queue_timeout of %v",
			streamCount, region, 100*streamCount/max(workers.slots, 1), workers.slots, a.rollout.GetVersion(), fleet.QueueTimeout),
		remedy: fmt.Sprintf("add workers in %s, wait for lower load there, let the engines swap weights, send client IDs, or run `gulmora rollout promote --accept-shedding`", region),
	}
}

// explainRegionalOverload returns why a region cannot serve its API keys with only the remaining sites, or "".
// A region that loses no live site does not count, because the withdrawal changes nothing for it.
func (a assessment) explainRegionalOverload(remaining state.Gate, maxUtilization float64) string {
	for _, region := range a.demand.listRegions() {
		isInRegion := func(site state.SiteGate) bool { return site.Regions.GetRegion() == region }
		isLost := func(site state.Site) bool {
			return site.Regions.GetRegion() == region && !site.IsDrained &&
				!slices.ContainsFunc(remaining.Sites, func(kept state.SiteGate) bool { return kept.Name == site.Name }) &&
				(a.state.IsSiteWithdrawn(site.Name) || slices.ContainsFunc(a.gate.Sites, func(live state.SiteGate) bool { return live.Name == site.Name }))
		}
		streamCount, slotCount := a.discountStreamCount(a.demand.regions[region].getStreamCount()), a.sumRunningSlots(remaining.SelectSites(isInRegion))
		if slices.ContainsFunc(a.state.ListSites(), isLost) && (slotCount == 0 || streamCount > maxUtilization*slotCount) {
			return fmt.Sprintf("the sites of region %s that pass the gate have %.0f running slots for the %.0f open streams of its API keys", region, slotCount, streamCount)
		}
	}
	return ""
}

// checkRegionalOutage is checkLastWorker for each region that has an API key.
func (l *leader) checkRegionalOutage(withdrawn withdrawal, version *controlv1.Version) error {
	for _, region := range l.state.ListKeyRegions() {
		if !l.isServingWithout(withdrawn, version, core.RegionName(region)) && l.isServingWithout(withdrawal{}, version, core.RegionName(region)) {
			return RejectionError{fmt.Errorf("this would take the last serving capacity of region %s out of service, and the requests of its API keys would be refused: "+
				"repeat the command with --accept-outage to confirm", region)}
		}
	}
	return nil
}
