package scheduler

import "time"

const (
	lagCheckInterval = 1500 * time.Millisecond
	// lagFactor is how many times faster, or further, a neighbor must be to count as
	// ahead. Smaller differences are normal when machines are the bottleneck, and
	// every change of owner stalls a stripe for a few round trips.
	lagFactor = 3
	// lagPenalty is how long a lagging worker yields its stripes.
	lagPenalty = 30 * time.Second
	// slowUploadPenalty is longer, because only taking a stripe back shows whether the upload is still slow.
	slowUploadPenalty = 4 * lagPenalty
	// slowUploadCheckCount is the number of consecutive checks that must find the upload slow.
	slowUploadCheckCount = 2
)

// lagDetector finds that this node is much slower than its site. A slow owner
// would otherwise hold back its stripe for the whole site.
type lagDetector struct {
	checkedAt time.Duration
	// checkedCount is the number of held blocks at checkedAt.
	checkedCount int
	// progress is the result of measureStripeProgress at checkedAt.
	progress [StripeCount]stripeProgress
	// slowUploadCount is the number of consecutive checks that found the upload slow.
	slowUploadCount int
	laggingUntil    time.Duration
}

func (s *Scheduler) checkLag(v *version) {
	if s.now-v.lag.checkedAt < lagCheckInterval {
		return
	}
	if s.isLagging(v) {
		v.lag.laggingUntil = max(v.lag.laggingUntil, s.now+lagPenalty)
	}
	s.checkUpload(v)
	v.lag.checkedAt, v.lag.checkedCount = s.now, v.held.countBlocks()
	for _, sub := range v.subscriptions {
		sub.checkedCount = sub.heldCount
	}
}

// isLagging reports whether at least half of the healthy neighbors are far ahead.
func (s *Scheduler) isLagging(v *version) bool {
	heldCount := v.held.countBlocks()
	neighborCount, aheadCount := 0, 0
	for _, sub := range v.subscriptions {
		if sub.isHealthyNeighbor(s.now) {
			neighborCount++
			isFaster := sub.heldCount-sub.checkedCount > lagFactor*(heldCount-v.lag.checkedCount)
			if sub.checkedCount > lagFactor*heldCount || sub.checkedCount > heldCount && isFaster {
				aheadCount++
			}
		}
	}
	return aheadCount > 0 && 2*aheadCount >= neighborCount
}

// stripeProgress counts the blocks of one stripe.
type stripeProgress struct {
	heldCount int
	// neighborCount is the largest count of a healthy neighbor, or 0 without one.
	neighborCount int
}

func (s *Scheduler) measureStripeProgress(v *version, stripe int) stripeProgress {
	progress := stripeProgress{heldCount: v.held.counts[stripe]}
	for _, sub := range v.subscriptions {
		if sub.isHealthyNeighbor(s.now) {
			progress.neighborCount = max(progress.neighborCount, sub.announced.counts[stripe])
		}
	}
	return progress
}

// isUploadSlow reports whether even the leading neighbor is behind, and has gained
// blocks far slower than this node since previous.
func (p stripeProgress) isUploadSlow(previous stripeProgress) bool {
	gain, neighborGain := p.heldCount-previous.heldCount, p.neighborCount-previous.neighborCount
	return p.neighborCount > 0 && p.neighborCount < previous.heldCount && lagFactor*neighborGain < gain
}

// checkUpload penalizes an owner that fetches from other sites much faster than it
// forwards. An owner beside the origins is exempt: it outruns its site at first.
func (s *Scheduler) checkUpload(v *version) {
	isSlow := false
	for stripe, previous := range v.lag.progress {
		v.lag.progress[stripe] = s.measureStripeProgress(v, stripe)
		isSlow = isSlow || v.ownedStripes.containsStripe(stripe) && v.lag.progress[stripe].isUploadSlow(previous)
	}
	if !isSlow || v.arrivals.lastCounts[distanceRemote] == 0 || v.pending.getStripes() != 0 {
		v.lag.slowUploadCount = 0
	} else if v.lag.slowUploadCount++; v.lag.slowUploadCount >= slowUploadCheckCount {
		v.lag.laggingUntil = s.now + slowUploadPenalty
	}
}

func (sub *subscription) isHealthyNeighbor(now time.Duration) bool {
	return sub.peer.distance == distanceLocalWorker && sub.stripes != 0 && sub.getHealth(now) == HealthGood
}
