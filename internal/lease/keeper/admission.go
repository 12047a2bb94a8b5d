package keeper

import (
	"context"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lease"
)

// publishedLease is the immutable lease that request handlers read.
type publishedLease struct {
	*lease.Lease
	replaced    chan struct{} // Closed once a newer lease is published.
	publishedAt time.Time
}

func newPublishedLease(current *lease.Lease) *publishedLease {
	return &publishedLease{Lease: current, replaced: make(chan struct{}), publishedAt: time.Now()}
}

// getStarvation returns the time for which the keeper has been unable to run during a pause, in which it publishes at every tick.
func (p *publishedLease) getStarvation() time.Duration {
	if !p.IsPauseTimed() {
		return 0
	}
	return max(time.Since(p.publishedAt)-2*clockPollInterval, 0)
}

// discountStarvation returns the lease with a pause that does not count the router's
// own starvation as the leader's silence. Its expiry is unchanged.
func (p *publishedLease) discountStarvation() *lease.Lease {
	starvation := p.getStarvation()
	if starvation == 0 {
		return p.Lease
	}
	extended := *p.Lease
	extended.ExtendPause(starvation)
	return &extended
}

// waitForReplacement returns when p is replaced, or after timeout at the latest.
func (p *publishedLease) waitForReplacement(ctx context.Context, timeout time.Duration) error {
	select {
	case <-ctx.Done():
	case <-p.replaced:
	case <-time.After(timeout):
	}
	return ctx.Err()
}

// Admit checks the lease for a request that has been read. It takes no lock.
// The errors are those of lease.Lease.Admit.
func (k *Keeper) Admit(cohort core.Cohort) (lease.Admission, error) {
	return k.published.Load().discountStarvation().Admit(k.node.Clock.Now(), cohort)
}

// ListAdmissions is lease.Lease.ListAdmissions for the current lease.
func (k *Keeper) ListAdmissions() ([]lease.Admission, error) {
	return k.published.Load().discountStarvation().ListAdmissions(k.node.Clock.Now())
}

// WaitUntilVisible returns nil once a client may see a response that was admitted at epoch.
// It returns lease.ErrUnsealed if that time stays unknown, and lease.ErrWithdrawn if the request must be admitted again.
func (k *Keeper) WaitUntilVisible(ctx context.Context, cohort core.Cohort, epoch core.Epoch) error {
	for {
		published, now := k.published.Load(), k.node.Clock.Now()
		holdDuration, timeout := published.GetHoldDuration(now, cohort, epoch), published.GetUnsealedTimeout(now)
		if holdDuration == 0 {
			return nil
		}
		if published.discountStarvation().IsWithdrawn(now, cohort, epoch) {
			return lease.ErrWithdrawn
		}
		if timeout == 0 {
			return lease.ErrUnsealed
		}
		if err := published.waitForReplacement(ctx, min(holdDuration, timeout)); err != nil {
			return err
		}
	}
}
