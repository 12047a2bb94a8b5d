package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lease"
)

var (
	errWithdrawn   = errors.New("the router is drained or about to stop")
	errAwaitsFence = errors.New("the router has started during a cutover, and would hold responses until its fence")
)

func (r *router) hasLease() bool {
	_, err := r.keeper.Admit(core.DefaultCohort)
	return r.keeper.HasHeldLease() && !errors.Is(err, lease.ErrNoLease)
}

// awaitsFence reports whether a router that was never ready would hold responses. A new leader cannot grant it the
// previous epoch, at which the other routers still serve, and the fence then waits for the lease of its own earlier process.
func (r *router) awaitsFence() bool {
	if r.hasBeenReady.Load() {
		return false
	}
	admissions, _ := r.keeper.ListAdmissions()
	return slices.ContainsFunc(admissions, func(admission lease.Admission) bool { return admission.IsHeld })
}

// isWithdrawn reports whether the router is about to stop serving. A drained one serves for the rest of its lease.
func (r *router) isWithdrawn() bool { return r.isDrained.Load() || r.isStopping.Load() }

func (r *router) checkReadiness() error {
	err := cmp.Or(r.dispatcher.CheckReadiness(), r.keys.CheckLoaded())
	switch {
	case err != nil:
		return err
	case r.isWithdrawn():
		return errWithdrawn
	case r.awaitsFence():
		return errAwaitsFence
	}
	r.hasBeenReady.Store(true)
	return nil
}

// withdrawFromService fails /readyz, and gives load balancers delay to notice
// that. A router that already refuses requests has no reason to wait.
func (r *router) withdrawFromService(ctx context.Context, delay time.Duration) {
	r.isStopping.Store(true)
	r.dispatcher.AnnounceStop()
	if r.dispatcher.CheckReadiness() == nil {
		r.node.Logger.Info("waiting for load balancers to withdraw the router", "withdrawal_delay", delay.String())
		_ = backoff.Sleep(ctx, delay)
	}
}
