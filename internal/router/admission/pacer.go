package admission

import (
	"sync"
	"time"
)

const (
	// These are the shares of each processor for refusing requests, plaintext connections and TLS connections.
	// A plaintext connection gets a 503 for a third of the cost of reading a large request, which ends its
	// retries early. A TLS connection gets no answer, so it may as well wait in the kernel's queue.
	refusalShare            = 0.04
	plaintextRejectionShare = 0.25
	tlsRejectionShare       = 0.06
	// maxPacingDelay bounds both the delay of a refusal and the burst that has none.
	maxPacingDelay = 500 * time.Millisecond
)

// Pacer delays refusals that would take more than their share of the processors. A client that
// waits for its refusal sends nothing more on that connection, which costs the router nothing.
type Pacer struct {
	share float64

	mutex sync.Mutex
	// paidAt is when the share has covered every refusal so far.
	paidAt time.Time
}

func newPacer(share float64) *Pacer { return &Pacer{share: share} }

// Charge accounts for a refusal that takes a processor for cost, and returns the time for which to delay it.
func (p *Pacer) Charge(cost time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	delay := min(max(p.paidAt.Sub(now), -maxPacingDelay)+time.Duration(float64(cost)/p.share), maxPacingDelay)
	p.paidAt = now.Add(delay)
	return max(delay, 0)
}

// IsExhausted reports whether refusals wait so long that more clients would only add to their cost.
func (p *Pacer) IsExhausted() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Until(p.paidAt) > maxPacingDelay/4
}
