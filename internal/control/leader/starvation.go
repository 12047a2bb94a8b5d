package leader

import (
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
)

// starvationTolerance is the longest gap between two readings of the clock in a running leader, which reads it at every tick.
const starvationTolerance = 250 * time.Millisecond

// discountStarvation postpones the timeouts that detect silent routers by the time for
// which this leader could not run: a pause, a wait for a processor, or a slow write.
// Fences, grants and the freshness of the gate's reports keep their strict times.
func (l *leader) discountStarvation(now clock.Instant) {
	starved := now.Sub(l.ranAt) - starvationTolerance
	l.ranAt = now
	if starved <= 0 {
		return
	}
	// Routers must be able to find a new leader, and workers to report to a recovering one.
	l.electedAt = l.electedAt.Add(starved)
	// Clients wait during an early activation, so the leader gets one chance to read the acknowledgements.
	if l.releaseDeadline != 0 && l.releaseDeadline < now && !l.isReleaseExtended {
		l.releaseDeadline, l.isReleaseExtended = min(l.releaseDeadline.Add(starved), now.Add(starvationTolerance)), true
	}
	for _, view := range l.routers {
		view.receivedAt = view.receivedAt.Add(starved)
	}
	// A holder gets no more time than under a new leader, so that repeated stalls cannot keep a dead site live.
	for _, holder := range l.state.ListHolders() {
		key := getHolderKey(holder)
		remaining := l.grantAppendedAt[key].Add(holder.GetTtl().AsDuration()).Sub(now)
		l.grantAppendedAt[key] = l.grantAppendedAt[key].Add(min(starved, max(expiryGracePeriod-remaining, 0)))
	}
}
