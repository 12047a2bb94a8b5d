package scheduler

import "time"

const (
	// leadPeriodCount is the number of arrival periods of exports that an owner
	// beside the origins fetches ahead. The lead covers a change of owner.
	leadPeriodCount = 3
	// maxPacingFactor is how many times pacing may slow the origins' site, so that
	// a slow site on which the rollout does not depend cannot hold it back.
	maxPacingFactor = 8
)

// isAheadOfExports reports whether requests to local origins should wait. Fetching
// faster than other sites take the blocks shortens no rollout, and saturates the
// machines that serve requests and send those blocks.
func (v *version) isAheadOfExports(now time.Duration) bool {
	meter := &v.arrivals
	if meter.lastExportedCount == 0 {
		return false
	}
	leadCount := leadPeriodCount * meter.lastExportedCount / max(1, v.ownedStripes.countStripes())
	for stripe, unsentCount := range v.unsent.counts {
		if (v.ownedStripes & v.needed.getStripes()).containsStripe(stripe) && unsentCount < leadCount {
			return false
		}
	}
	elapsedFraction := (now - meter.startedAt).Seconds() / arrivalPeriod.Seconds()
	return float64(maxPacingFactor*meter.counts[distanceLocalOrigin]) >= elapsedFraction*float64(meter.peakOriginCount)
}
