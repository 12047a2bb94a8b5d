package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	// maxStartupDelay bounds the time between the attempts of a node that has not yet heard from the control group.
	maxStartupDelay = 30 * time.Second
	// slowAttemptDuration is well above a refusal between any two sites, so it indicates an overloaded control node, or a silent one.
	slowAttemptDuration = 2 * time.Second
	// spreadPerMember times the registry's size is the period over which a fleet's waiting calls resume.
	spreadPerMember = 10 * time.Millisecond
)

// firstContact slows the retries of a process that finds the control group overloaded, until it hears from that group. When a fleet starts at once,
// thousands of nodes that retry every few seconds keep that group from forming (journal/mesh-and-start.md).
type firstContact struct {
	startedAt time.Time
	// isSlow is true if the latest failed attempt took slowAttemptDuration.
	isSlow atomic.Bool
	once   sync.Once
	// spread is set before happened is closed.
	spread   time.Duration
	happened chan struct{}
}

func newFirstContact() *firstContact {
	return &firstContact{startedAt: time.Now(), happened: make(chan struct{})}
}

// record takes the size of the registry that has arrived, or 0 for any other contact.
func (c *firstContact) record(memberCount int) {
	c.once.Do(func() {
		c.spread = time.Duration(memberCount) * spreadPerMember
		close(c.happened)
	})
}

// recordFailure takes the duration of an attempt that the control group has not answered.
func (c *firstContact) recordFailure(attemptDuration time.Duration) {
	c.isSlow.Store(attemptDuration >= slowAttemptDuration)
}

// waitBeforeRetry sleeps for delay. After a slow attempt and before the first contact, it sleeps for the process's age, or until that contact.
// It then first calls closeConnections, because each idle one costs its control node a ping every 2 s.
func (c *firstContact) waitBeforeRetry(ctx context.Context, delay time.Duration, closeConnections func()) error {
	select {
	case <-c.happened:
		return backoff.Sleep(ctx, delay)
	default:
	}
	if c.isSlow.Load() {
		closeConnections()
		delay = max(delay, backoff.Jitter(min(time.Since(c.startedAt), maxStartupDelay)))
	}
	select {
	case <-c.happened:
		return backoff.Sleep(ctx, rand.N(c.spread+1))
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// WaitBeforeRetry sleeps for delay after a call that the control group has not answered, and for up to 30 s if the group is slow
// and has never been heard from. A registry, or a leader that collects records for a recovery, ends that longer wait. It returns ctx's error.
func (n *Node) WaitBeforeRetry(ctx context.Context, delay time.Duration) error {
	return n.contact.waitBeforeRetry(ctx, delay, n.Dialer.Close)
}
