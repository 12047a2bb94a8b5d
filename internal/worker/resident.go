package worker

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
)

const (
	// drainGracePeriod keeps an idle version loaded for requests that a router
	// assigned before it learned of the drain.
	drainGracePeriod = 300 * time.Millisecond
	// swapGracePeriod replaces it where swaps make a load short. A router retries a request that comes later.
	swapGracePeriod   = 30 * time.Millisecond
	drainPollInterval = 5 * time.Millisecond
	loadRetryMinDelay = 250 * time.Millisecond
	loadRetryMaxDelay = 30 * time.Second
)

// resident is one version's claim on memory, from the start of its load until
// its instance is closed.
type resident struct {
	digest    core.Digest
	sizeBytes int64
	// check is the swap check that the first load performs, or nil.
	check *controlv1.SwapCheck
	// cancel aborts a start, or the instance and its streams.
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
	// isTied means that the engine drains for a tie-break, and must then stop. It is final.
	isTied bool
	// stalled means that the instance produces no output, or fails its probes.
	stalled bool
	// released means that the memory is free, unless idle is set. It is final.
	released bool
	// idle is the process that the resident leaves behind, or nil.
	idle engine.Process
	// audit, unless nil, samples the engine after its drain.
	audit     *controlv1.SwapCheck
	createdAt time.Time
	// hasEngine means that a process holds or swaps to the version. engineState is zero without one.
	hasEngine bool
	engineState
	// isConfirming means that the resident's first load confirms the version.
	isConfirming bool
	// restartReason is why the resident starts an engine although one was running, or "".
	restartReason string
	// failure is the last load, probe or engine error, until a load succeeds.
	failure error
	// isChecking means that the release's checks are running. It is set only in an engineView.
	isChecking bool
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
// aborts its load, irrevocably, although a swap finishes first. audit may be nil.
func (r *resident) setDraining(draining bool, audit *controlv1.SwapCheck) {
	r.updateState(func(state *residentState) {
		state.audit = audit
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
	counters *promptCounters
	streams  *streamTable
	routers  *routerSet
	metrics  *metrics
	logger   *slog.Logger
	// changed is notified after each change of a residentState.
	changed wakeup.Signal
}

// run keeps version loaded, through engine failures, until it has drained or ctx ends. It
// takes ownership of process, which is nil or swaps to the version. prepared is set if
// process or version.check is.
func (r *residentRunner) run(ctx context.Context, version *resident, prepared *preparation, process engine.Process) {
	if process != nil {
		r.loader.waitForConfirmation(ctx, prepared.Inspection, version.digest)
	}
	retry := backoff.Backoff{Min: loadRetryMinDelay, Max: loadRetryMaxDelay}
	for check := version.check; ctx.Err() == nil; check = nil {
		loaded, err := r.loadEngine(ctx, version, prepared, process, check)
		process = nil
		if err == nil {
			loadTime := time.Now()
			process, err = r.serveEngine(ctx, version, loaded)
			if time.Since(loadTime) > loadRetryMaxDelay {
				retry.Reset()
			}
		} else if loaded != nil {
			process = loaded.getSwappable().Detach()
		}
		if process == nil {
			version.updateState(func(state *residentState) { state.hasEngine, state.engineState = false, engineState{} })
		}
		if err == nil || ctx.Err() != nil {
			break
		}
		r.logger.Error("engine failed", "digest", version.digest, "error", err)
		r.metrics.engineFailures.Inc()
		version.updateState(func(state *residentState) { state.failure = err })
		r.changed.Notify()
		if err := r.waitBeforeRetry(ctx, version.digest, err, &retry); err != nil {
			break
		}
	}
	r.logger.Info("version unloaded", "digest", version.digest)
	version.updateState(func(state *residentState) { state.released, state.idle = true, process })
	r.changed.Notify()
}

// loadEngine starts an engine if neither a swap nor a check yields one. Its results are those of loader.swapEngine.
func (r *residentRunner) loadEngine(ctx context.Context, version *resident, prepared *preparation, process engine.Process, check *controlv1.SwapCheck) (*loadedEngine, error) {
	weights, err := r.loader.stager.waitForManifest(ctx, version.digest)
	switch {
	case err != nil:
		if process != nil {
			process.Close()
		}
		return nil, err
	case process != nil:
		loaded, err := r.reuseProcess(ctx, version, weights, prepared, process)
		if loaded != nil {
			return loaded, err
		}
		if !errors.Is(err, errConfirmationRestart) && !errors.Is(err, errSwapsForbidden) {
			r.logger.Error("swap failed, so the engine restarts", "digest", version.digest, "error", err)
			r.metrics.failedSwaps.Inc()
		}
		version.updateState(func(state *residentState) {
			state.hasEngine, state.engineState, state.restartReason = false, engineState{}, encodeError(err)
		})
		r.changed.Notify()
	case check != nil:
		if loaded := r.loader.checkSwap(ctx, weights, prepared, check); loaded != nil {
			return loaded, nil
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	started, err := r.loader.startComparedEngine(ctx, weights)
	if err == nil && ctx.Err() == nil {
		r.loader.endIncomparableConfirmation(started, version.digest)
	}
	return started, err
}

// reuseProcess takes ownership of process, and swaps it or confirms the version with it. Its results are those of loader.swapEngine.
func (r *residentRunner) reuseProcess(ctx context.Context, version *resident, weights *store.Version, prepared *preparation, process engine.Process) (*loadedEngine, error) {
	// The verdict can have changed since the reconciler chose process.
	switch desired := r.loader.desired.getLatest(); {
	case !controlapi.PermitsSwaps(r.loader.history.findVerdict(desired, prepared.Inspection)):
		process.Close()
		return nil, errSwapsForbidden
	case r.loader.history.needsConfirmation(desired, prepared.Inspection, version.digest):
		version.updateState(func(state *residentState) { state.isConfirming = true })
		r.changed.Notify()
		return r.loader.sampleUnconfirmedSwap(ctx, weights, prepared, process)
	default:
		return r.loader.swapEngine(ctx, weights, prepared, process)
	}
}

// serveEngine closes loaded. It returns the process if that has drained, and may swap.
func (r *residentRunner) serveEngine(ctx context.Context, version *resident, loaded *loadedEngine) (engine.Process, error) {
	version.updateState(func(state *residentState) { state.hasEngine, state.engineState = true, loaded.engineState })
	instance := r.superviseInstance(version, loaded.Instance)
	defer version.updateState(func(state *residentState) { state.stalled = false })
	defer instance.Close()
	defer r.counters.addInstance(version.digest, loaded.Instance)()
	switch wasOffered, err := r.serveInstance(ctx, version, instance); {
	case wasOffered && err != nil:
		return nil, err
	case wasOffered && version.getState().audit != nil && loaded.isSwapped:
		r.loader.auditSwap(r.loader.lifetime, loaded, version.getState().audit)
		return nil, nil
	case r.canSwap(loaded.inspection) && !version.getState().isTied && !r.loader.isUnconfirmedStart(loaded, version.digest):
		return loaded.getSwappable().Detach(), err
	default:
		return nil, err
	}
}

func (r *residentRunner) canSwap(inspection engine.Inspection) bool {
	return r.loader.history.forecastLoad(r.loader.desired.getLatest(), inspection, inspection).GetSwaps()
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

// waitBeforeRetry does not let a version that needs its checks retry a wrong answer, which
// would reload it without end, and would let it pass by chance.
func (r *residentRunner) waitBeforeRetry(ctx context.Context, digest core.Digest, failure error, retry *backoff.Backoff) error {
	_, isWrongAnswer := errors.AsType[engine.WrongAnswerError](failure)
	for isWrongAnswer && r.loader.needsChecks(digest) {
		if err := backoff.Sleep(ctx, loadRetryMinDelay); err != nil {
			return err
		}
	}
	return retry.Wait(ctx)
}

// serveInstance offers instance to streams. It returns nil once it has drained.
func (r *residentRunner) serveInstance(ctx context.Context, version *resident, instance engine.Instance) (wasOffered bool, err error) {
	version.updateState(func(state *residentState) {
		// Under the mutex, so that setDraining never cancels an instance that has streams.
		if err = ctx.Err(); err == nil {
			r.streams.addInstance(version.digest, instance)
			state.loaded, state.failure = true, nil
		}
	})
	if err != nil {
		return false, err
	}
	defer r.previews.addInstance(version.digest, instance)()
	r.logger.Info("version loaded", "digest", version.digest)
	r.changed.Notify()
	defer r.changed.Notify()
	if err = r.waitUntilDrained(ctx, version, instance); err != nil {
		if ctx.Err() == nil {
			r.streams.abortInstance(version.digest)
		} else {
			r.streams.stopInstance(version.digest)
		}
		version.updateState(func(state *residentState) {
			if state.loaded = false; ctx.Err() == nil {
				state.failure = err
			}
		})
		return true, err
	}
	r.logger.Info("version drained", "digest", version.digest)
	return true, nil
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
			gracePeriod := drainGracePeriod
			if r.canSwap(version.getState().inspection) {
				gracePeriod = swapGracePeriod
			}
			nextCheck = time.After(gracePeriod)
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
