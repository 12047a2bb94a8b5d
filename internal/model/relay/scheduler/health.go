package scheduler

import (
	"slices"
	"time"
)

const (
	// storeRetryDelay is the pause of a download after a failed write.
	storeRetryDelay = 2 * time.Second
	// yieldPeriod is how long a node yields its relay roles after its disk lost a block.
	yieldPeriod = 30 * time.Second
	// slowUploadYieldPeriod is longer, because only taking a stripe back shows whether the upload is still slow.
	slowUploadYieldPeriod = 4 * yieldPeriod
)

// healthMonitor decides whether this node is fit for a relay role in one version.
// A slow owner or contact would hold back its stripe for the whole site.
type healthMonitor struct {
	// isStoreFailed is true from a store error until the next successful write.
	isStoreFailed bool
	retryAt       time.Duration
	// isRecovering is true from an interruption of the download, or from falling far behind, until
	// it has caught up with the neighbors.
	isRecovering bool
	// hasYielded is true once a Tick has found the health below HealthGood.
	hasYielded                       bool
	slowUploadUntil, unreliableUntil time.Duration
	// originReachedAt is the last Tick at which this node reached an origin's site, or did not need to.
	originReachedAt time.Duration
	isolatedUntil   time.Duration

	// lastReceivedAt is the time of the last message from any local worker, as of the last Tick.
	lastReceivedAt time.Duration
	// neighbors follows the median neighbor.
	neighbors progressMeter
	// fetched and forwarded follow each stripe on this node and on the neighbor that has most of it.
	fetched, forwarded [StripeCount]progressMeter
}

// getHealth takes the version's download, which is nil if the version is complete.
func (m *healthMonitor) getHealth(now time.Duration, d *download) Health {
	switch {
	case now < m.unreliableUntil, d != nil && (m.isStoreFailed || now < m.isolatedUntil):
		return HealthFailed
	case now < m.slowUploadUntil, m.isRecovering:
		return HealthLagging
	case d != nil && (d.replica.isPlainOnly || d.replica.hasManifest && !d.replica.isStaged() && d.replica.isStalled(now)):
		return HealthLagging
	default:
		return HealthGood
	}
}

func (m *healthMonitor) recordStoreFailure(now time.Duration) {
	m.isStoreFailed, m.retryAt = true, now+storeRetryDelay
}

// recordLostBlock keeps a disk that corrupts what is written to it from holding
// back its site, and from fetching the same blocks again without pause.
func (m *healthMonitor) recordLostBlock(now time.Duration) {
	if now < m.unreliableUntil && now >= m.retryAt {
		m.retryAt = now + storeRetryDelay
	}
	m.unreliableUntil = now + yieldPeriod
}

func (m *healthMonitor) observeDownload(d *download) {
	m.neighbors.setCount(d.now, d.subscriptions.findMedianHeldCount(distanceLocalWorker))
	previousReceivedAt := max(m.lastReceivedAt, d.startedAt)
	for _, sub := range d.subscriptions {
		if sub.peer.distance == distanceLocalWorker {
			m.lastReceivedAt = max(m.lastReceivedAt, sub.peer.lastReceivedAt)
		}
	}
	switch wasIsolated := m.lastReceivedAt-previousReceivedAt > stallTimeout; {
	case wasIsolated, d.isPaused, d.replica.isRehashing():
		m.isRecovering = true
	case m.isRecovering:
		// The timeout lets the neighbors report their block counts.
		m.isRecovering = !d.replica.isStaged() || d.now-d.startedAt < localResponseTimeout || d.progress.isFarBehind(m.neighbors.count)
	case (d.replica.isStaged() || d.replica.isStalled(d.now)) && d.progress.isFarBehind(m.neighbors.count-m.neighbors.countWithin(rateTimeConstant)):
		m.isRecovering = true
	}
	m.observeReachability(d)
	for stripe := range StripeCount {
		m.observeUpload(d, stripe)
	}
	m.hasYielded = m.hasYielded || m.getHealth(d.now, d) != HealthGood
}

// observeReachability penalizes an owner that is stalled and reaches no source with more blocks, neither a local origin nor
// in a site with one. Only another worker's attempt shows whether the fault is this machine's or the site's.
func (m *healthMonitor) observeReachability(d *download) {
	switch {
	case d.plan.ownedStripes == 0 || d.topology.rank < 0 || len(d.topology.origins) == 0 || d.isPaused:
		m.originReachedAt = d.now
	case slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool {
		source := sub.peer
		return sub.isAhead(d.replica.held.countBlocks()) && source.distance != distanceLocalWorker && d.topology.hasOrigin(source.member.Site)
	}):
		m.originReachedAt, m.isolatedUntil = d.now, 0
	case d.now-m.originReachedAt > stallTimeout && d.replica.isStalled(d.now):
		m.isolatedUntil = d.now + yieldPeriod
	}
}

// observeUpload penalizes an owner that fetches stripe much faster than it forwards
// it. An owner beside the origins is exempt: it outruns its site at first.
func (m *healthMonitor) observeUpload(d *download, stripe int) {
	fetched, forwarded := &m.fetched[stripe], &m.forwarded[stripe]
	fetched.setCount(d.now, d.replica.held.counts[stripe])
	forwarded.setCount(d.now, d.subscriptions.findLargestLocalCount(stripe))
	isExempt := len(d.topology.local.origins) > 0 || forwarded.count == 0 || d.replica.pending.getStripes() != 0
	if !isExempt && d.plan.ownedStripes.containsStripe(stripe) && forwarded.isMuchSlowerThan(fetched.rate) &&
		forwarded.isFarBehind(fetched.count-fetched.countWithin(rateTimeConstant)) {
		m.slowUploadUntil = d.now + slowUploadYieldPeriod
	}
}
