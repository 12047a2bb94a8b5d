package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/workerview"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// routerSilenceLimit is the time without a router after which a worker polls control.
	routerSilenceLimit  = 5 * time.Second
	controlPollInterval = 2 * time.Second
	controlPollTimeout  = 10 * time.Second
)

// desiredState keeps the newest desired state from any source.
type desiredState struct {
	site    core.SiteName
	changed wakeup.Signal
	// applyRegistry receives the registry of each newer state.
	applyRegistry func(*controlv1.Registry)
	getRecord     func() *controlv1.EpochRecord
	logger        *slog.Logger

	mutex sync.Mutex
	// latest is immutable, and nil until the first update.
	latest *controlv1.DesiredState
	// divergence is why a state of another history was refused, until one of this history arrives.
	divergence error
}

func (d *desiredState) getLatest() *controlv1.DesiredState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.latest
}

func (d *desiredState) getDivergence() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.divergence
}

// mergeUpdate takes ownership of received, and ignores it unless it is newer. It
// returns an error if received belongs to a history that does not continue the worker's.
func (d *desiredState) mergeUpdate(received *controlv1.DesiredState) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if received == d.latest {
		d.divergence = nil
		return nil
	}
	switch err := controlapi.CheckContinuity(controlapi.GetPosition(d.getRecord(), d.latest), received); {
	case errors.Is(err, controlapi.ErrOlderState):
		return nil
	case err != nil:
		if d.divergence == nil {
			d.logger.Error("desired state refused", "error", "this worker "+err.Error())
		}
		d.divergence = fmt.Errorf("this worker %w", err)
		return d.divergence
	}
	d.latest, d.divergence = controlapi.MergeDesiredState(d.latest, received), nil
	if d.latest == received {
		d.changed.Notify()
		d.applyRegistry(received.GetRegistry())
	}
	return nil
}

// pollControl calls fetch whenever all routers were silent for routerSilenceLimit,
// until ctx ends. After a poll without a result, it sleeps in waitBeforeRetry, unless the worker has an epoch
// record: a recovery learns the record of an unregistered worker only from a poll within its collection period.
func (d *desiredState) pollControl(
	ctx context.Context,
	getRouterSilence func() time.Duration,
	fetch func(context.Context) (*controlv1.DesiredState, error),
	waitBeforeRetry func(context.Context, time.Duration) error,
) {
	for sleep := backoff.Sleep; sleep(ctx, backoff.Jitter(controlPollInterval)) == nil; {
		if sleep = backoff.Sleep; getRouterSilence() < routerSilenceLimit {
			continue
		}
		pollCtx, cancel := context.WithTimeout(ctx, controlPollTimeout)
		received, err := fetch(pollCtx)
		cancel()
		if received != nil {
			// As in HandleState, because a link may take this registry as the base of its deltas.
			received.Registry = workerview.SelectMembers(received.GetRegistry(), d.site)
			_ = d.mergeUpdate(received) // It logs the error.
		} else if ctx.Err() == nil {
			d.logger.Warn("no router is connected, and control returned no desired state", "error", err)
			if d.getRecord().GetHighestEpoch() == 0 {
				sleep = waitBeforeRetry
			}
		}
	}
}
