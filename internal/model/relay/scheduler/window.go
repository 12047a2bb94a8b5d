package scheduler

import "time"

const (
	// MaxWindowSize is the largest number of requests for one version in flight to one source.
	MaxWindowSize = 1024
	// DefaultPipelineDuration is the default of Options.PipelineDuration. It covers a
	// TCP retransmission timeout on a long path.
	DefaultPipelineDuration = 800 * time.Millisecond
	// localPipelineDuration is its counterpart for sources in the same site.
	localPipelineDuration = 50 * time.Millisecond
	// windowGain is the growth of a window in each round trip while there is no queue.
	windowGain = 2
	// spareRequestCount is added to every window, which makes competing flows
	// converge to equal shares.
	spareRequestCount = 2
	// smoothingDivisor is the inverse weight of a sample in a moving average.
	smoothingDivisor = 8
	// limiterBurst is the time for which unused bandwidth can be saved up.
	limiterBurst = 4 * TickInterval
)

// window limits the requests in flight to one source to what the source delivers
// in windowGain round trips plus the pipeline duration. That bounds the queue on
// the path in time, whatever its bandwidth, and the blocks that wait for a slow source.
type window struct {
	// productBlockCount is the moving average of the measured bandwidth-delay product, in blocks.
	productBlockCount float64
	// deliveredCount is the number of blocks received from the source.
	deliveredCount int
	// latency is the moving average of the time from request to response.
	latency time.Duration
}

func (w *window) getSize() int { return min(int(w.productBlockCount+spareRequestCount), MaxWindowSize) }

func (w *window) recordDelivery(delivered request, latency, roundTrip, pipelineDuration time.Duration) {
	w.deliveredCount++
	blocksPerSecond := float64(w.deliveredCount-delivered.deliveredCount) / max(latency, roundTrip, time.Millisecond).Seconds()
	sample := blocksPerSecond * (windowGain*roundTrip + pipelineDuration).Seconds()
	// Growth of at most one block for each delivery keeps a token bucket's burst
	// from opening the window to a slow source.
	w.productBlockCount += min((sample-w.productBlockCount)/2, 1)
	w.latency = smoothLatency(w.latency, latency)
}

func (s *Scheduler) getPipelineDuration(source *peer) time.Duration {
	if source.distance == distanceRemote {
		return s.pipelineDuration
	}
	return localPipelineDuration
}

func smoothLatency(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/smoothingDivisor
}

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
