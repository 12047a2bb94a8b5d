package router

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

var errWithdrawn = errors.New("the router is drained or about to stop")

// isWithdrawn reports whether the router is about to stop serving. A drained one serves for the rest of its lease.
func (r *router) isWithdrawn() bool { return r.isDrained.Load() || r.isStopping.Load() }

func (r *router) checkReadiness() error {
	err := cmp.Or(r.dispatcher.CheckReadiness(), r.keys.CheckLoaded())
	if err == nil && r.isWithdrawn() {
		return errWithdrawn
	}
	return err
}

// withdrawFromService fails /readyz, and gives load balancers delay to notice
// that. A router that already refuses requests has no reason to wait.
func (r *router) withdrawFromService(ctx context.Context, delay time.Duration) {
	r.isStopping.Store(true)
	if r.dispatcher.CheckReadiness() == nil {
		r.node.Logger.Info("waiting for load balancers to withdraw the router", "withdrawal_delay", delay.String())
		_ = backoff.Sleep(ctx, delay)
	}
}
