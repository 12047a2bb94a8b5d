package scheduler

import "time"

// maxPacingFactor bounds the ratio of a site's peak rate to its paced
// rate, so that a slow site on which the rollout does not depend cannot hold it back.
const maxPacingFactor = 2

// leadDuration is how far an owner reads ahead of other sites. It covers a change of owner.
const leadDuration = lagHorizon / 2

// pacer finds that the local origins supply more than other sites take. Reading
// them faster then shortens no rollout, and saturates the machines that serve
// requests and send those blocks. Reading from other sites only takes their bandwidth.
type pacer struct {
	exporter *exporter
	// isAhead compares this node with the median of the other sites.
	isAhead bool
	// canSlowDown is true if it is ahead, and still above its lowest paced rate.
	canSlowDown bool
}

func (p *pacer) observeSites(now time.Duration, local *progressMeter, medianRemoteCount int) {
	p.exporter.progress.addCount(now, 0)
	p.isAhead = local.count-local.countWithin(leadDuration) > medianRemoteCount
	p.canSlowDown = p.isAhead && medianRemoteCount > 0 && maxPacingFactor*local.rate >= local.peakRate
}

func (p *pacer) hasSurplus(ownedStripes StripeMask) bool {
	return p.isAhead && p.exporter.unsent.getStripes()&ownedStripes != 0
}

// shouldWait reports whether the next request to a local origin, for a block in stripes, is deferred.
func (p *pacer) shouldWait(stripes StripeMask) bool {
	exports, stripeCount := &p.exporter.progress, stripes.countStripes()
	for stripe, unsentCount := range p.exporter.unsent.counts {
		if stripes.containsStripe(stripe) && unsentCount*stripeCount <= max(exports.countWithin(leadDuration), minLagBlockCount) {
			return false
		}
	}
	return p.canSlowDown
}
