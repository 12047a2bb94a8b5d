package spill

import (
	"math/rand/v2"
	"time"
)

// minRoundTrip keeps noise in very short round trips from deciding the choice.
const minRoundTrip = 20 * time.Millisecond

// Peer is a router of another site.
type Peer struct {
	SpareSlotCount int
	RoundTrip      time.Duration
}

// ChoosePeer returns the index of a random peer, weighted by spare slots over
// the square of the round trip. Reports of spare slots are a round trip old, so
// always choosing the best peer would overload it. ok is false if no peer has a
// spare slot.
func ChoosePeer(peers []Peer) (index int, ok bool) {
	var totalWeight float64
	for candidate, peer := range peers {
		if peer.SpareSlotCount <= 0 {
			continue
		}
		seconds := max(peer.RoundTrip, minRoundTrip).Seconds()
		weight := float64(peer.SpareSlotCount) / (seconds * seconds)
		totalWeight += weight
		if rand.Float64()*totalWeight <= weight {
			index, ok = candidate, true
		}
	}
	return index, ok
}
