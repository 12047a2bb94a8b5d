package scheduler

import (
	"slices"
	"time"
)

// A machine that uploads slowly holds back its stripe, and no node can tell that
// from a slow link. While another stripe remains, that one takes up the bandwidth.
// Once it is finished, the owners rebalance: the owner of the remaining stripe also
// uses the contacts of the finished one, which bypasses a slow contact, and the idle
// owner fetches from the far end of the backlog, which bypasses a slow owner.

const (
	// arrivalPeriod is the time over which arrivals are counted.
	arrivalPeriod = time.Second
	// backlogPeriodCount is the number of such periods that a backlog must take to
	// be worth sharing. It exceeds what an owner has in flight, which would be fetched twice.
	backlogPeriodCount = 3
)

// arrivalMeter counts received blocks by the distance of their source.
type arrivalMeter struct {
	startedAt time.Duration
	// lastCounts covers the arrivalPeriod before startedAt, and counts the time since.
	lastCounts, counts [distanceCount]int
	// peakCount is the largest total of any period.
	peakCount int
	// peakOriginCount is the largest count from local origins of any period.
	peakOriginCount int
	// lastExportedCount and exportedCount are the unsent blocks that left this node in the same two periods.
	lastExportedCount, exportedCount int
}

func sumArrivals(counts [distanceCount]int) int {
	return counts[distanceLocalWorker] + counts[distanceLocalOrigin] + counts[distanceRemote]
}

func (s *Scheduler) checkBalance(v *version) {
	meter := &v.arrivals
	if s.now-meter.startedAt < arrivalPeriod {
		return
	}
	arrivalCount := sumArrivals(meter.counts)
	*meter = arrivalMeter{
		startedAt:         s.now,
		lastCounts:        meter.counts,
		peakCount:         max(meter.peakCount, arrivalCount),
		peakOriginCount:   max(meter.peakOriginCount, meter.counts[distanceLocalOrigin]),
		lastExportedCount: meter.exportedCount,
	}
	isStripeFinished := v.needed.getStripes()|v.pending.getStripes() != AllStripes
	isFarBehind := lagFactor*arrivalCount < meter.peakCount && v.needed.countBlocks() > backlogPeriodCount*arrivalCount
	if !v.isRebalancing && v.ownedStripes != 0 && isStripeFinished && isFarBehind && !s.isExporting(v) {
		v.isRebalancing, v.isPlanStale = true, true
	}
}

// isExporting reports whether other sites are still taking this node's own stripes.
// Until they are done, its site is not late, and rebalancing would only load the origins.
func (s *Scheduler) isExporting(v *version) bool {
	stripes := v.unsent.getStripes() & v.ownedStripes
	return slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.key == v.key && f.subscriber.IsRemote && f.stripes&stripes != 0 })
}

// getAssignedStripes returns the stripes that this node is expected to fetch from
// the source of sub. It only helps with the others.
func (s *Scheduler) getAssignedStripes(v *version, sub *subscription) StripeMask {
	if sub.peer.distance == distanceLocalWorker || s.topology.rank < 0 {
		return sub.stripes
	}
	return sub.stripes & v.ownedStripes
}

// hasBacklog reports whether sub offers more than the other owner will fetch soon.
func (v *version) hasBacklog(sub *subscription) bool {
	return sub.candidates.countBlocks() > backlogPeriodCount*v.arrivals.lastCounts[distanceLocalWorker]
}
