package streamlink

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	rankBitCount = 8
	// MaxRank is the Credit.MaxRank that every request satisfies.
	MaxRank = 1<<rankBitCount - 1
	// noLimit applies until the first Credit.
	noLimit = math.MaxUint64 >> rankBitCount
)

// Credit is a Session's permission to start streams. Each replaces the last.
type Credit struct {
	// StartLimit counts from the link's first request, so a Client knows which part its requests in transit have used.
	StartLimit uint64
	// BurstLimit is at most StartLimit. It applies to the requests that all of a worker's Clients send at the same time.
	BurstLimit uint64
	// MaxRank is the highest SlotClaim.rank of a request that may use the credit.
	MaxRank uint8
}

// creditTracker is safe for concurrent use.
type creditTracker struct {
	// latest has a Credit's StartLimit above its MaxRank.
	latest, burstLimit atomic.Uint64
	// startCount is the requests that the peer has received or will receive.
	startCount atomic.Int64
}

func (t *creditTracker) setCredit(credit Credit) {
	t.burstLimit.Store(credit.BurstLimit)
	t.latest.Store(credit.StartLimit<<rankBitCount | uint64(credit.MaxRank))
}

func (t *creditTracker) receiveCredit(e event) error {
	if len(e.payload) != 1 {
		return fmt.Errorf("%w: a credit has a payload of %d bytes, expected 1", errMalformedBatch, len(e.payload))
	}
	t.setCredit(Credit{StartLimit: uint64(e.streamID), BurstLimit: uint64(e.streamID) - uint64(e.tokenCount), MaxRank: e.payload[0]})
	return nil
}

func (t *creditTracker) countRemaining(limit uint64) int {
	return int(min(max(int64(limit)-t.startCount.Load(), 0), math.MaxInt32))
}

// SendClaim sends claim to the handler of the peer's SetClaimHandler. The peer must support cluster version 6.
func (c *Client) SendClaim(claim *workerv1.SlotClaim) {
	c.enqueueMessage(eventClaim, 0, claim)
	c.Flush()
}

// CountCredit returns the requests of rank that the peer's latest Credit still permits. Start does not enforce it.
// There is no limit before the first Credit.
func (c *Client) CountCredit(rank uint8) int {
	latest := c.credit.latest.Load()
	if rank > uint8(latest) {
		return 0
	}
	return c.credit.countRemaining(latest >> rankBitCount)
}

// HasBurstCredit reports whether the BurstLimit of the peer's latest Credit permits another request.
func (c *Client) HasBurstCredit() bool {
	return c.credit.countRemaining(c.credit.burstLimit.Load()) > 0
}

// SetClaimHandler must precede Run. A Session without a handler ignores claims.
func (s *Session) SetClaimHandler(handleClaim func(*workerv1.SlotClaim)) { s.handleClaim = handleClaim }

// HasReceivedClaim reports whether the peer accepts credits.
func (s *Session) HasReceivedClaim() bool { return s.hasReceivedClaim.Load() }

// SendCredit queues credit for the next frame. It requires HasReceivedClaim.
func (s *Session) SendCredit(credit Credit) {
	s.enqueue(event{kind: eventCredit, streamID: StreamID(credit.StartLimit), tokenCount: int(credit.StartLimit - credit.BurstLimit), payload: []byte{credit.MaxRank}})
}
