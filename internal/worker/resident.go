package worker

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
)

const (
	// drainGracePeriod keeps an idle version loaded for requests that a router
	// assigned before it learned of the drain.
	drainGracePeriod  = 300 * time.Millisecond
	drainPollInterval = 25 * time.Millisecond
	loadRetryMinDelay = 250 * time.Millisecond
	loadRetryMaxDelay = 30 * time.Second
)

// resident is one version's claim on memory, from the start of its load until
// its instance is closed.
type resident struct {
	digest    core.Digest
	sizeBytes int64
	// cancel aborts a load, or the instance and its streams.
	cancel       context.CancelFunc
	drainChanged wakeup.Signal

	mutex sync.Mutex
	state residentState
}

type residentState struct {
	// loaded means that the streamTable has the instance.
	loaded bool
	// draining means that the version should be unloaded.
	draining bool
	// stalled means that the instance produces no output, or fails its probes.
	stalled bool
	// released means that the memory is free. It is final.
	released bool
	// failure is the last load, probe or engine error, until a load succeeds.
	failure error
}

func (r *resident) getState() residentState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state
}

func (r *resident) updateState(change func(*residentState)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.state)
}

// setDraining starts or revokes a drain. Draining a version that is not loaded
// aborts its load, irrevocably.
func (r *resident) setDraining(draining bool) {
	r.updateState(func(state *residentState) {
		if draining && !state.loaded {
			r.cancel()
		}
		if draining != state.draining {
			state.draining = draining
			r.drainChanged.Notify()
		}
	})
}

// residentRunner takes residents through load, probe, service, drain and unload.
type residentRunner struct {
	loader   *loader
	previews *previewServer
	streams  *streamTable
	routers  *routerSet
	metrics  *metrics
	logger   *slog.Logger
	// changed is notified after each change of a residentState.
	changed wakeup.Signal
}

// run keeps version loaded, through engine failures, until it has drained or ctx ends.
func (r *residentRunner) run(ctx context.Context, version *resident) {
	retry := backoff.Backoff{Min: loadRetryMinDelay, Max: loadRetryMaxDelay}
	for {
		instance, err := r.loader.loadInstance(ctx, version.digest)
		if err == nil {
			loadTime := time.Now()
			instance = r.superviseInstance(version, instance)
			err = r.serveInstance(ctx, version, instance)
			instance.Close()
			version.updateState(func(state *residentState) { state.stalled = false })
			if time.Since(loadTime) > loadRetryMaxDelay {
				retry.Reset()
			}
		}
		if err == nil || ctx.Err() != nil {
			break
		}
		r.logger.Error("engine failed", "digest", version.digest, "error", err)
		r.metrics.engineFailures.Inc()
		version.updateState(func(state *residentState) { state.failure = err })
		r.changed.Notify()
		if r.waitBeforeRetry(ctx, version.digest, err, &retry) != nil {
			break
		}
	}
	r.logger.Info("version unloaded", "digest", version.digest)
	version.updateState(func(state *residentState) { state.released = true })
	r.changed.Notify()
}

// superviseInstance adds a health monitor to an instance that can hang.
func (r *residentRunner) superviseInstance(version *resident, instance engine.Instance) engine.Instance {
	server, isServer := instance.(health.Server)
	if !isServer {
		return instance
	}
	config := r.loader.config.Engine
	return health.StartMonitor(server, health.Options{Config: config.Health, ProbePrompt: config.ProbePrompt, OnStallChange: func(isStalled bool) {
		r.logger.Info("engine progress changed", "digest", version.digest, "stalled", isStalled)
		r.routers.sendSuspects(r.streams.attributeStall(version.digest, isStalled))
		version.updateState(func(state *residentState) { state.stalled = isStalled })
		r.changed.Notify()
	}})
}

// waitBeforeRetry does not let a rollout's target retry a wrong answer, which
// would reload it without end, and would let it pass by chance.
func (r *residentRunner) waitBeforeRetry(ctx context.Context, digest core.Digest, failure error, retry *backoff.Backoff) error {
	_, isWrongAnswer := errors.AsType[engine.WrongAnswerError](failure)
	for isWrongAnswer && r.loader.desired.isCandidate(digest) {
		if err := backoff.Sleep(ctx, loadRetryMinDelay); err != nil {
			return err
		}
	}
	return retry.Wait(ctx)
}

// serveInstance offers instance to streams. It returns nil once it has drained.
func (r *residentRunner) serveInstance(ctx context.Context, version *resident, instance engine.Instance) (err error) {
	version.updateState(func(state *residentState) {
		// Under the mutex, so that setDraining never cancels an instance that has streams.
		if err = ctx.Err(); err == nil {
			r.streams.addInstance(version.digest, instance)
			state.loaded, state.failure = true, nil
		}
	})
	if err != nil {
		return err
	}
	defer r.previews.addInstance(version.digest, instance)()
	r.logger.Info("version loaded", "digest", version.digest)
	r.changed.Notify()
	defer r.changed.Notify()
	if err = r.waitUntilDrained(ctx, version, instance); err != nil {
		r.streams.abortInstance(version.digest)
		version.updateState(func(state *residentState) { state.loaded, state.failure = false, err })
	}
	return err
}

func (r *residentRunner) waitUntilDrained(ctx context.Context, version *resident, instance engine.Instance) error {
	var nextCheck <-chan time.Time
	for version.getState().loaded {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-instance.Failed():
			return err
		case <-version.drainChanged:
			nextCheck = time.After(drainGracePeriod)
		case <-nextCheck:
			version.updateState(func(state *residentState) {
				if state.draining {
					state.loaded = !r.streams.removeIdleInstance(version.digest)
					nextCheck = time.After(drainPollInterval)
				}
			})
		}
	}
	return nil
}
