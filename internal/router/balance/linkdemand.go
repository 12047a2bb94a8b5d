package balance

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
	// linkHoldDuration is how long the links outlive the traffic that needed half of them.
	linkHoldDuration = 15 * time.Second
)

// LinkDemand derives the number of connections to a peer from the requests sent to it. On a single
// one, each lost packet delays every stream, and one congestion window limits them all.
type LinkDemand struct {
	// recentBytes decays with the round trip as its time constant, as of updatedAt.
	recentBytes    float64
	updatedAt      time.Time
	extraLinkCount int
	heldUntil      time.Time
}

// CountLinks returns the number of connections that should take requests, at least 1.
func (d *LinkDemand) CountLinks() int { return 1 + d.extraLinkCount }

// RecordRequest adds a request of byteCount bytes, and reports whether CountLinks has risen.
func (d *LinkDemand) RecordRequest(now time.Time, byteCount int, roundTrip time.Duration) (hasGrown bool) {
	d.recentBytes *= math.Exp(-max(now.Sub(d.updatedAt), 0).Seconds() / max(roundTrip, minRoundTrip).Seconds())
	neededCount := min(int(d.recentBytes/linkRoundTripBytes), maxLinkCount-1)
	d.recentBytes, d.updatedAt = d.recentBytes+float64(min(byteCount, maxCountedRequestBytes)), now
	if 2*neededCount > d.extraLinkCount {
		d.heldUntil = now.Add(linkHoldDuration)
	}
	hasGrown = neededCount > d.extraLinkCount
	d.extraLinkCount = max(d.extraLinkCount, neededCount)
	return hasGrown
}

// ReleaseLinks halves the additional links if they have been mostly idle for linkHoldDuration.
func (d *LinkDemand) ReleaseLinks(now time.Time) {
	if now.After(d.heldUntil) {
		d.extraLinkCount, d.heldUntil = d.extraLinkCount/2, now.Add(linkHoldDuration)
	}
}
