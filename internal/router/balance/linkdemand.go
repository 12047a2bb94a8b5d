package balance

import "time"

const (
	// linkRoundTripBytes is the data of one round trip for which a link is opened. At 0.1% loss
	// and an MTU of 1,500, CUBIC carries 56 kB, and few round trips of BBR wait for a retransmission.
	linkRoundTripBytes = 32 << 10
	maxLinkCount       = 32
	// linkHoldDuration is how long the links outlive the traffic that needed half of them.
	linkHoldDuration = 15 * time.Second
)

// LinkDemand derives the number of connections to a peer from the requests that reach it. On a single
// one, each lost packet delays every stream, and one congestion window limits them all.
type LinkDemand struct {
	extraLinkCount int
	heldUntil      time.Time
}

// CountLinks returns the number of connections that should take requests, at least 1.
func (d *LinkDemand) CountLinks() int { return 1 + d.extraLinkCount }

// RecordDelivery takes the bytes that all links deliver in a round trip, and reports whether CountLinks has risen.
func (d *LinkDemand) RecordDelivery(now time.Time, roundTripBytes int) (hasGrown bool) {
	neededCount := min(roundTripBytes/linkRoundTripBytes, maxLinkCount-1)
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
