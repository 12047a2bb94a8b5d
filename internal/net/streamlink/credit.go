package streamlink

import (
	"math"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	rankBitCount = 8
	// MaxRank is the Credit.MaxRank that every request satisfies.
	MaxRank = 1<<rankBitCount - 1
)

// Credit is a Session's permission to start streams. Each replaces the last.
type Credit struct {
	// StartLimit counts from the link's first request, so a Client knows which part its requests in transit have used.
	StartLimit uint64
	// MaxRank is the highest SlotClaim.rank of a request that may use the credit.
	MaxRank uint8
}

// creditTracker is safe for concurrent use.
type creditTracker struct {
	// latest has a Credit's StartLimit above its MaxRank.
	latest atomic.Uint64
	// startCount is the requests that the peer has received or will receive.
	startCount atomic.Int64
}

func (t *creditTracker) setCredit(credit Credit) {
	t.latest.Store(credit.StartLimit<<rankBitCount | uint64(credit.MaxRank))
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
	return int(min(max(int64(latest>>rankBitCount)-c.credit.startCount.Load(), 0), math.MaxInt32))
}

// SetClaimHandler must precede Run. A Session without a handler ignores claims.
func (s *Session) SetClaimHandler(handleClaim func(*workerv1.SlotClaim)) { s.handleClaim = handleClaim }

// HasReceivedClaim reports whether the peer accepts credits.
func (s *Session) HasReceivedClaim() bool { return s.hasReceivedClaim.Load() }

// SendCredit queues credit for the next frame. It requires HasReceivedClaim.
func (s *Session) SendCredit(credit Credit) {
	s.enqueue(event{kind: eventCredit, streamID: StreamID(credit.StartLimit), tokenCount: int(credit.MaxRank)})
}
