package spill

import (
	"math"
	"time"
)

const (
	// linkRoundTripBytes is the data of one round trip for which a link is opened. At 0.1% loss
	// and an MTU of 1,500, CUBIC carries 56 kB, and few round trips of BBR wait for a retransmission.
	linkRoundTripBytes = 32 << 10
	// maxCountedRequestBytes limits what one request adds, because it cannot use several links.
	maxCountedRequestBytes = 2 * linkRoundTripBytes
	maxLinkCount           = 32
	// minRoundTripBytes is the least that each additional link must carry in a round trip, averaged over
	// deliveryTimeConstant. CUBIC carries twice as much at 1% loss, so links that carry less only divide a saturated path.
	minRoundTripBytes    = 8 << 10
	deliveryTimeConstant = 4 * time.Second
)

// linkDemand derives the number of connections to a peer from the requests sent to it. On a single
// one, each lost packet delays every stream, and one congestion window limits them all.
type linkDemand struct {
	// At a steady rate, each is the data of one round trip. The time constant of requestedBytes
	// is the round trip, and that of deliveredBytes is deliveryTimeConstant.
	requestedBytes, deliveredBytes decayingSum
	extraLinkCount                 int
}

// countLinks returns the number of connections that should take requests, at least 1.
func (d *linkDemand) countLinks() int { return 1 + d.extraLinkCount }

// recordRequest adds a request of byteCount bytes, and reports whether countLinks has risen.
func (d *linkDemand) recordRequest(now time.Time, byteCount int, roundTrip time.Duration) (hasGrown bool) {
	earlierBytes := d.requestedBytes.applyDecay(now, max(roundTrip, minRoundTrip))
	d.requestedBytes.value += float64(min(byteCount, maxCountedRequestBytes))
	neededCount := int(min(earlierBytes/linkRoundTripBytes, d.computeExtraLinkLimit(now), maxLinkCount-1))
	hasGrown = neededCount > d.extraLinkCount
	d.extraLinkCount = max(d.extraLinkCount, neededCount)
	return hasGrown
}

// recordDelivery adds byteCount bytes of requests that the path has delivered, or is expected to deliver promptly.
func (d *linkDemand) recordDelivery(now time.Time, byteCount int, roundTrip time.Duration) {
	d.deliveredBytes.applyDecay(now, deliveryTimeConstant)
	d.deliveredBytes.value += float64(byteCount) * max(roundTrip, minRoundTrip).Seconds() / deliveryTimeConstant.Seconds()
}

// releaseLinks removes the additional links that the deliveries do not justify. It rounds
// to the nearest count, and recordRequest down, so that a steady rate keeps its links.
func (d *linkDemand) releaseLinks(now time.Time) {
	d.extraLinkCount = int(min(float64(d.extraLinkCount), math.Round(d.computeExtraLinkLimit(now))))
}

func (d *linkDemand) computeExtraLinkLimit(now time.Time) float64 {
	return d.deliveredBytes.applyDecay(now, deliveryTimeConstant) / minRoundTripBytes
}

// decayingSum is a sum whose terms decay exponentially.
type decayingSum struct {
	value     float64
	updatedAt time.Time
}

// applyDecay advances the sum to now, and returns its value.
func (s *decayingSum) applyDecay(now time.Time, timeConstant time.Duration) float64 {
	s.value *= math.Exp(-max(now.Sub(s.updatedAt), 0).Seconds() / timeConstant.Seconds())
	s.updatedAt = now
	return s.value
}
