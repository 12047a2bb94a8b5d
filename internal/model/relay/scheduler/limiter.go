package scheduler

import "time"

// limiterBurst is the time for which unused bandwidth can be saved up.
const limiterBurst = 4 * TickInterval

// rateLimiter is a token bucket for this node's share of the site's bandwidth cap.
type rateLimiter struct {
	// siteBytesPerSecond is 0 without a cap.
	siteBytesPerSecond float64
	// availableBytes is negative by at most one block.
	availableBytes float64
	refilledAt     time.Duration
}

// appliesTo reports whether the cap covers source. It covers local origins too, so
// that the workers of every site take in a version at the same rate.
func (l *rateLimiter) appliesTo(source *peer) bool {
	return l.siteBytesPerSecond > 0 && source.distance != distanceLocalWorker
}

func (l *rateLimiter) refill(now time.Duration, ownedStripes StripeMask) {
	bytesPerSecond := l.siteBytesPerSecond * float64(ownedStripes.countStripes()) / StripeCount
	l.availableBytes = min(l.availableBytes+bytesPerSecond*(now-l.refilledAt).Seconds(), bytesPerSecond*limiterBurst.Seconds())
	l.refilledAt = now
}

func (l *rateLimiter) isExhausted(source *peer) bool {
	return l.appliesTo(source) && l.availableBytes <= 0
}

// consumeBytes charges byteCount, or refunds it if it is negative.
func (l *rateLimiter) consumeBytes(source *peer, byteCount int) {
	if l.appliesTo(source) {
		l.availableBytes -= float64(byteCount)
	}
}
