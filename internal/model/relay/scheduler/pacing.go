package scheduler

import "time"

const (
	// leadPeriodCount is the number of arrival periods of exports that an owner
	// beside the origins fetches ahead. The lead covers a change of owner.
	leadPeriodCount = 3
	// maxPacingFactor bounds the ratio of an owner's peak rate to the paced rate of its
	// site, so that a slow site on which the rollout does not depend cannot hold it back.
	maxPacingFactor = 4
)

// isAheadOfExports reports whether requests to local origins should wait. Fetching
// faster than other sites take the blocks shortens no rollout, and saturates the
// machines that serve requests and send those blocks.
func (v *version) isAheadOfExports(now time.Duration) bool {
	meter, ownedCount := &v.arrivals, v.ownedStripes.countStripes()
	if meter.lastExportedCount == 0 || ownedCount == 0 {
		return false
	}
	leadCount := leadPeriodCount * meter.lastExportedCount / ownedCount
	for stripe, unsentCount := range v.unsent.counts {
		if (v.ownedStripes & v.needed.getStripes()).containsStripe(stripe) && unsentCount < leadCount {
			return false
		}
	}
	elapsedFraction := (now - meter.startedAt).Seconds() / arrivalPeriod.Seconds()
	minimumCount := float64(meter.peakOriginCount*ownedCount) / (maxPacingFactor * StripeCount)
	return float64(meter.counts[distanceLocalOrigin]) >= elapsedFraction*minimumCount
}
