package worker

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// serverStartSpacing separates the starts of model servers, which run one at a
// time, so that the more urgent version is first in the queue.
const serverStartSpacing = time.Second

// engineDriver performs the effects of a lifecycle.Machine, and gives it their results. It decides nothing.
// Only the reconciler's goroutine calls it, except for postEvent.
type engineDriver struct {
	machine  *lifecycle.Machine
	loader   *loader
	previews *previewServer
	counters *promptCounters
	streams  *streamTable
	routers  *routerSet
	metrics  *metrics
	logger   *slog.Logger
	changed  wakeup.Signal

	// handles has the engines that have had no ActionStop.
	handles map[lifecycle.EngineID]*engineHandle
	// nextStartTime is the earliest beginning of the next start.
	nextStartTime time.Time
	stops         sync.WaitGroup

	mutex  sync.Mutex
	events []func(now time.Time)
}

// postEvent has the reconciler's goroutine call deliver.
func (d *engineDriver) postEvent(deliver func(now time.Time)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.events = append(d.events, deliver)
	d.changed.Notify()
}

func (d *engineDriver) deliverEvents() {
	d.mutex.Lock()
	events := d.events
	d.events = nil
	d.mutex.Unlock()
	for _, deliver := range events {
		deliver(time.Now())
	}
}

// reachGoal performs every effect that goal has at present. Operations last until ctx ends at most.
func (d *engineDriver) reachGoal(ctx context.Context, goal lifecycle.Goal, prepared preparations) {
	for hasWithdrawn := true; hasWithdrawn; {
		hasWithdrawn = false
		for _, effect := range d.machine.Reconcile(time.Now(), goal) {
			switch effect.Action {
			case lifecycle.ActionOffer:
				d.offerEngine(d.handles[effect.Engine], effect.Version)
			case lifecycle.ActionWithdraw:
				hasWithdrawn = d.withdrawEngine(effect) || hasWithdrawn
			case lifecycle.ActionStop:
				d.stopEngine(effect)
			default:
				d.beginOperation(ctx, effect, prepared[effect.Version])
			}
		}
	}
}

// beginOperation runs an action that ends with a result in a goroutine. prepared is not nil for a swap or a reference's operation.
func (d *engineDriver) beginOperation(ctx context.Context, effect lifecycle.Effect, prepared *preparation) {
	handle, delay := d.handles[effect.Engine], time.Duration(0)
	if handle == nil {
		handle = newEngineHandle(ctx, effect.Engine)
		d.handles[effect.Engine] = handle
		if d.loader.config.Engine.Type == EngineOpenAI {
			delay = max(time.Until(d.nextStartTime), 0)
			d.nextStartTime = time.Now().Add(delay + serverStartSpacing)
		}
	}
	handle.stopWatch()
	handle.operation.Go(func() {
		var weights *store.Version
		result := lifecycle.Result{Err: backoff.Sleep(handle.lifetime, delay)}
		if result.Err == nil {
			weights, result.Err = d.loader.stager.waitForManifest(handle.lifetime, effect.Version)
		}
		if result.Err == nil {
			result = d.loader.runOperation(handle.lifetime, effect.Action, &handle.process, weights, prepared)
		}
		d.postEvent(func(now time.Time) {
			if d.handles[handle.id] != nil {
				handle.inspection = handle.process.inspection
				d.watchEngine(handle)
				d.machine.HandleResult(now, handle.id, result)
				if result.Fault == lifecycle.FaultRelease {
					d.logger.Error("engine failed", "digest", effect.Version, "error", result.Err)
					d.metrics.engineFailures.Inc()
				}
			}
		})
	})
}

// watchEngine reports a crash of handle's process, until handle.stopWatch is called.
func (d *engineDriver) watchEngine(handle *engineHandle) {
	handle.stopWatch()
	ctx, cancel := context.WithCancel(handle.lifetime)
	failures, watcher := handle.process.getFailures(), new(sync.WaitGroup)
	// The wait keeps the watcher from taking the closing of a monitor for a crash.
	handle.stopWatch = func() { cancel(); watcher.Wait() }
	watcher.Go(func() {
		select {
		case <-ctx.Done():
		case err := <-failures:
			d.postEvent(func(now time.Time) { d.machine.HandleCrash(now, handle.id, err) })
		}
	})
}

func (d *engineDriver) offerEngine(handle *engineHandle, digest core.Digest) {
	process, config := &handle.process, d.loader.config.Engine
	offered := process.instance
	if server, canHang := offered.(health.Server); canHang {
		handle.stopWatch()
		process.monitor = health.StartMonitor(server, health.Options{Config: config.Health, ProbePrompt: config.ProbePrompt, OnStallChange: func(isStalled bool) {
			d.logger.Info("engine progress changed", "digest", digest, "stalled", isStalled)
			d.routers.sendSuspects(d.streams.attributeStall(digest, isStalled))
			handle.isStalled.Store(isStalled)
			d.changed.Notify()
		}})
		offered = process.monitor
		d.watchEngine(handle)
	}
	handle.isStalled.Store(false)
	d.streams.addInstance(digest, offered)
	removePreview, removeCounter := d.previews.addInstance(digest, offered), d.counters.addInstance(digest, process.instance)
	handle.offer = &engineOffer{digest: digest, end: func() { removePreview(); removeCounter() }}
	d.logger.Info("version loaded", "digest", digest)
}

func (d *engineDriver) withdrawEngine(effect lifecycle.Effect) (isWithdrawn bool) {
	if !d.streams.removeIdleInstance(effect.Version) {
		return false
	}
	d.logger.Info("version drained", "digest", effect.Version)
	handle := d.handles[effect.Engine]
	d.endOffer(handle)
	d.machine.HandleWithdrawal(time.Now(), effect.Engine, handle.isStalled.Load())
	return true
}

func (d *engineDriver) endOffer(handle *engineHandle) {
	handle.offer.end()
	d.logger.Info("version unloaded", "digest", handle.offer.digest)
	handle.offer = nil
}

func (d *engineDriver) stopEngine(effect lifecycle.Effect) {
	handle := d.handles[effect.Engine]
	delete(d.handles, effect.Engine)
	if effect.IsFailure {
		d.logger.Error("engine failed", "digest", effect.Version, "error", effect.Cause)
		d.metrics.engineFailures.Inc()
	} else if effect.Cause != nil {
		d.logger.Warn("the engine restarts", "digest", effect.Version, "reason", effect.Cause)
	}
	if handle.offer != nil {
		if effect.HasCrashed {
			d.streams.abortInstance(handle.offer.digest)
		} else {
			d.streams.stopInstance(handle.offer.digest)
		}
		d.endOffer(handle)
	}
	handle.stopWatch()
	handle.endLifetime()
	d.stops.Go(func() {
		handle.operation.Wait()
		handle.process.close()
		d.postEvent(func(time.Time) { d.machine.HandleExit(handle.id) })
	})
}

// stopAll returns once every process has exited.
func (d *engineDriver) stopAll() {
	for id := range d.handles {
		d.stopEngine(lifecycle.Effect{Engine: id})
	}
	d.stops.Wait()
}

func (d *engineDriver) hasStalledEngine() bool {
	for _, handle := range d.handles {
		if handle.offer != nil && handle.isStalled.Load() {
			return true
		}
	}
	return false
}
