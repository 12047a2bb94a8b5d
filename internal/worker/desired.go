package worker

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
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
	changed wakeup.Signal
	// applyRegistry receives the registry of each newer state.
	applyRegistry func(*controlv1.Registry)

	mutex sync.Mutex
	// latest is immutable, and nil until the first update.
	latest *controlv1.DesiredState
}

func (d *desiredState) getLatest() *controlv1.DesiredState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.latest
}

// mergeUpdate takes ownership of received, and ignores it unless it is newer.
func (d *desiredState) mergeUpdate(received *controlv1.DesiredState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.latest = controlapi.MergeDesiredState(d.latest, received); d.latest == received {
		d.changed.Notify()
		d.applyRegistry(received.GetRegistry())
	}
}

// pollControl calls fetch whenever all routers were silent for routerSilenceLimit,
// until ctx ends.
func (d *desiredState) pollControl(
	ctx context.Context,
	getRouterSilence func() time.Duration,
	fetch func(context.Context) (*controlv1.DesiredState, error),
	logger *slog.Logger,
) {
	for backoff.Sleep(ctx, backoff.Jitter(controlPollInterval)) == nil {
		if getRouterSilence() < routerSilenceLimit {
			continue
		}
		pollCtx, cancel := context.WithTimeout(ctx, controlPollTimeout)
		received, err := fetch(pollCtx)
		cancel()
		if received != nil {
			d.mergeUpdate(received)
		} else if ctx.Err() == nil {
			logger.Warn("no router is connected, and control returned no desired state", "error", err)
		}
	}
}
