package rolling

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// The demand is the higher of the open streams' short mean and long median. The mean follows a rise. The median
	// ignores a dip, because a worker that restarts in one stays out for minutes, and a spike that has ended.
	shortDemandWindow = 10 * time.Second
	longDemandWindow  = 3 * time.Minute
	// spareDeviations is the headroom for random arrivals, in standard deviations. It matters for small fleets.
	spareDeviations = 2
)

// demandMeter averages the fleet's open streams.
type demandMeter struct{ samples []demandSample }

type demandSample struct {
	takenAt     time.Time
	streamCount int64
}

// addSample returns the demand.
func (m *demandMeter) addSample(status *controlv1.Status, now time.Time) float64 {
	sample := demandSample{takenAt: now}
	for _, site := range status.GetSites() {
		sample.streamCount += controlapi.CountOccupiedSlots(site)
	}
	m.samples = append(slices.DeleteFunc(m.samples, func(old demandSample) bool { return now.Sub(old.takenAt) > longDemandWindow }), sample)
	return max(m.computeMean(now.Add(-shortDemandWindow)), m.computeMedian())
}

func (m *demandMeter) computeMedian() float64 {
	sorted := slices.SortedFunc(slices.Values(m.samples), func(a, b demandSample) int { return cmp.Compare(a.streamCount, b.streamCount) })
	return float64(sorted[len(sorted)/2].streamCount)
}

func (m *demandMeter) computeMean(since time.Time) float64 {
	var total, count float64
	for _, sample := range m.samples {
		if !sample.takenAt.Before(since) {
			total, count = total+float64(sample.streamCount), count+1
		}
	}
	return total / count
}

// capacity tracks the slots that stay in service while workers restart.
type capacity struct {
	requiredSlots   float64
	servingSlots    int64
	restartingCount int
	sites           map[string]*siteCapacity
	// isServing has the workers that count in servingSlots.
	isServing map[string]bool
}

type siteCapacity struct{ servingSlots, restartingSlots int64 }

func measureCapacity(status *controlv1.Status, tasks map[string]*task, demand, maxUtilization float64) *capacity {
	c := &capacity{
		requiredSlots: max(demand/maxUtilization, demand+spareDeviations*math.Sqrt(demand), 1),
		sites:         map[string]*siteCapacity{}, isServing: map[string]bool{},
	}
	isSiteServing := map[string]bool{}
	for _, site := range status.GetSites() {
		c.sites[site.GetName()], isSiteServing[site.GetName()] = &siteCapacity{}, site.GetLive() && !site.GetDrained()
	}
	for _, worker := range listWorkers(status) {
		switch site, t := c.sites[worker.GetSite()], tasks[worker.GetName()]; {
		case t != nil && t.isRestarting():
			site.restartingSlots += worker.GetSlots()
			c.restartingCount++
		case hasLoadedEngine(worker) && !worker.GetDrained() && isSiteServing[worker.GetSite()] && status.GetEpoch() > 0:
			c.isServing[worker.GetName()] = true
			site.servingSlots += worker.GetSlots()
			c.servingSlots += worker.GetSlots()
		}
	}
	return c
}

// getRestartingShare returns the share of a site's slots that is restarting.
func (c *capacity) getRestartingShare(worker *controlv1.NodeStatus) float64 {
	site := c.sites[worker.GetSite()]
	return float64(site.restartingSlots) / float64(max(site.restartingSlots+site.servingSlots, 1))
}

// canSpare reports whether the fleet carries its load without worker, and
// the worker's site keeps half of its slots. One worker of a site may always go.
func (c *capacity) canSpare(worker *controlv1.NodeStatus) bool {
	site, slots := c.sites[worker.GetSite()], worker.GetSlots()
	if !c.isServing[worker.GetName()] {
		// A silent worker may return at any moment, unless it restarts.
		return !isSilent(worker) || site.restartingSlots == 0 || site.restartingSlots+slots <= site.servingSlots
	}
	return float64(c.servingSlots-slots) >= c.requiredSlots && (site.restartingSlots == 0 || site.restartingSlots+slots <= site.servingSlots-slots)
}

// countSpareWorkers returns how many workers of the mean size the fleet can do without
// at loadFactor times its load, the restarting ones included.
func (c *capacity) countSpareWorkers(loadFactor float64) int {
	slots, workerCount := c.servingSlots, len(c.isServing)+c.restartingCount
	for _, site := range c.sites {
		slots += site.restartingSlots
	}
	return int(min(1-loadFactor*c.requiredSlots/float64(max(slots, 1)), 0.5) * float64(workerCount))
}

func (c *capacity) withdrawWorker(worker *controlv1.NodeStatus) {
	site := c.sites[worker.GetSite()]
	site.restartingSlots += worker.GetSlots()
	if c.isServing[worker.GetName()] {
		delete(c.isServing, worker.GetName())
		site.servingSlots -= worker.GetSlots()
		c.servingSlots -= worker.GetSlots()
	}
}
