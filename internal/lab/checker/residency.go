package checker

import (
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// CountRegionalRecords returns the arrivals of regional requests at workers, each of which Check verifies.
func (f Facts) CountRegionalRecords() (recordCount int) {
	for _, record := range f.WorkerRecords {
		if record.Event == WorkerReceived {
			recordCount++
		}
	}
	return recordCount
}

// checkResidency trusts no router. A request's region is from the ID that its client chose, and a worker's from the fleet's description.
// A region with responses and without any record fails too, because its workers' logs then show nothing.
func (c checkRun) checkResidency() {
	if len(c.facts.Workers) == 0 {
		return
	}
	siteRegions, workerSites := map[core.SiteName]core.RegionName{}, map[core.NodeName]core.SiteName{}
	for _, router := range c.facts.Routers {
		siteRegions[router.Site] = router.Region
	}
	for _, worker := range c.facts.Workers {
		workerSites[worker.Name] = worker.Site
	}
	hasRecord, firstReceivedAt := map[core.RegionName]bool{}, history.Time(0)
	for _, record := range c.facts.WorkerRecords {
		if record.Event != WorkerReceived {
			continue
		}
		firstReceivedAt = history.Earliest(firstReceivedAt, history.TimeOf(record.Time))
		region, site := history.ParseRegionalID(record.RequestID), workerSites[record.Worker]
		if hasRecord[region] = true; siteRegions[site] != region {
			c.violations.add(LeftRegion, "worker %s of site %s, whose region is %q, received request %s at %v",
				record.Worker, site, siteRegions[site], record.RequestID, history.TimeOf(record.Time))
		}
	}
	for _, region := range slices.Sorted(maps.Keys(c.evidence.RegionalResponseCounts)) {
		if !hasRecord[region] {
			c.violations.add(UnrecordedRegion, "%d requests of region %s were admitted, but no worker has a record of one: set worker.log_requests",
				c.evidence.RegionalResponseCounts[region], region)
		}
	}
	if len(hasRecord) > 0 {
		c.checkRequestLogs(firstReceivedAt)
	}
}

// checkRequestLogs fails for each worker whose log could lack a request that arrived after from. An empty log would otherwise prove that none did.
func (c checkRun) checkRequestLogs(from history.Time) {
	records := slices.DeleteFunc(slices.Clone(c.facts.WorkerRecords), func(record WorkerRecord) bool {
		return record.Event != WorkerStarted && record.Event != WorkerDroppedLines
	})
	slices.SortStableFunc(records, func(a, b WorkerRecord) int { return a.Time.Compare(b.Time) })
	isComplete := map[core.NodeName]bool{}
	for _, record := range records {
		wasComplete, hasStarted := isComplete[record.Worker]
		switch isLater := history.TimeOf(record.Time) > from; {
		case isLater:
			isComplete[record.Worker] = record.LogsRequests && (wasComplete || !hasStarted)
		case record.Event == WorkerStarted:
			isComplete[record.Worker] = record.LogsRequests
		}
	}
	for _, worker := range c.facts.Workers {
		if worker.Role == core.RoleWorker && !isComplete[worker.Name] {
			c.violations.add(UnrecordedRegion, "the log of worker %s may lack requests after %v: it needs the worker's start with worker.log_requests, and no dropped lines", worker.Name, from)
		}
	}
}
