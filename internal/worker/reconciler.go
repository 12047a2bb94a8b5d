package worker

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// Staging progress and corruption are polled. Every other change wakes the
// reconciler at once.
const (
	stagingPollInterval = 200 * time.Millisecond
	idlePollInterval    = time.Second
)

// serverStartSpacing separates the loads of model servers, which run one at a
// time, so that the more urgent version is first in the queue.
const serverStartSpacing = time.Second

// reconciler drives the loaded versions toward the plan, and publishes the status.
type reconciler struct {
	name     core.NodeName
	config   Config
	desired  *desiredState
	stager   *stager
	preparer *preparer
	history  *loadHistory
	runner   *residentRunner
	reporter *reporter
	changed  wakeup.Signal

	// residents is owned by run's goroutine. Together with idle, it always satisfies config.canHold.
	residents     map[core.Digest]*resident
	residentGroup sync.WaitGroup
	idle          idleEngines
	// nextStartTime is the earliest start of the next load.
	nextStartTime time.Time
	// targetFailure is the last load error of target. It outlasts the resident, so
	// that a single-resident worker that returned to the current version does not
	// count toward the gate again.
	target        core.Digest
	targetFailure error
}

// run returns after ctx ends and every instance is closed.
func (r *reconciler) run(ctx context.Context) {
	r.residents = map[core.Digest]*resident{}
	r.runner.loader.lifetime = ctx
	defer r.waitUntilStopped()
	for ctx.Err() == nil {
		pollInterval := idlePollInterval
		if isStaging := r.reconcile(ctx); isStaging {
			pollInterval = stagingPollInterval
		}
		select {
		case <-ctx.Done():
		case <-r.changed:
		case <-time.After(pollInterval):
		}
	}
}

func (r *reconciler) waitUntilStopped() {
	r.residentGroup.Wait()
	r.removeReleased()
	r.idle.stopAll(r.changed)
	r.idle.stops.Wait()
	r.preparer.group.Wait()
}

func (r *reconciler) reconcile(ctx context.Context) (isStaging bool) {
	desired := r.desired.getLatest()
	// The write comes last, so that a slow disk does not delay the stop of a contradicted engine.
	defer r.history.mismatches.recordVerdicts(desired)
	r.history.dropOutdatedSample(desired)
	r.removeReleased()
	view := r.newEngineView(desired)
	current := computePlan(desired, r.name, r.config, r.isLoaded, view.prepared)
	r.preparer.setVersions(ctx, current.listByLockPriority(desired, r.isLoaded), func(digest core.Digest) int64 { return findVersionSize(desired, digest) })
	for _, version := range r.residents {
		r.directResident(version, slices.Contains(current.resident, version.digest), view)
	}
	if awaitsPreparation := r.startPlanned(ctx, current, view); !awaitsPreparation {
		r.idle.stopAll(r.changed)
	}
	r.stager.setOrder(stagingOrder{desired, current, slices.Collect(maps.Keys(r.residents))})

	view.isSingleResident, view.idle = current.singleResident, r.idle.listRunning()
	for digest, version := range r.residents {
		state := version.getState()
		_, state.isChecking = r.runner.loader.checkedDigests.Load(digest)
		view.residents[digest] = state
	}
	r.retainTargetFailure(controlapi.GetDigest(desired.GetTarget()), view.residents)
	r.reporter.metrics.residentVersions.Set(float64(len(r.residents)))
	return slices.ContainsFunc(r.reporter.publishStatus(current, view).Report.Versions, isFetching)
}

func (r *reconciler) isLoaded(digest core.Digest) bool {
	return r.residents[digest] != nil && r.residents[digest].getState().loaded
}

// newEngineView returns a view without the residents' states. A version that may
// come by a swap counts as prepared only once its files are verified, and not while a block awaits its repair.
func (r *reconciler) newEngineView(desired *controlv1.DesiredState) engineView {
	prepared := r.preparer.getResults()
	maps.DeleteFunc(prepared, func(digest core.Digest, result *preparation) bool {
		isVerified := result.isVerified && r.stager.isComplete(digest)
		return result.failure == nil && !isVerified && r.residents[digest] == nil && r.runner.canSwap(result.Inspection)
	})
	return engineView{
		desired: desired, history: r.history, prepared: prepared, residents: map[core.Digest]residentState{},
		check:      r.history.findPendingCheck(desired, r.name),
		hasRoomFor: func(digest core.Digest) bool { return r.hasRoomFor(findVersionSize(desired, digest), nil) },
	}
}

func (r *reconciler) removeReleased() {
	for digest, version := range r.residents {
		state := version.getState()
		if state.released {
			delete(r.residents, digest)
		}
		if state.idle != nil {
			r.idle.engines = append(r.idle.engines, &idleEngine{Process: state.idle, inspection: state.inspection, sizeBytes: version.sizeBytes})
		}
	}
	r.idle.removeStopped()
}

// directResident drains a version that is unplanned, or due for a check or a tie-break, and stops an engine that a verdict contradicts.
func (r *reconciler) directResident(version *resident, isPlanned bool, view engineView) {
	state := version.getState()
	if state.loaded && state.isSwapped &&
		controlapi.ContradictsSwap(r.history.findVerdict(view.desired, state.inspection), version.digest[:], state.fingerprint.GetParameterDigest()) {
		r.runner.logger.Error("engine stopped", "digest", version.digest, "error", errSwapContradicted)
		version.cancel()
	} else if state.loaded && r.history.isOutlier(view.desired, state.engineState, version.digest) {
		r.runner.logger.Error("engine stopped", "digest", version.digest, "error", errParameterOutlier)
		version.cancel()
	} else if state.loaded && r.history.beginTieBreak(view.desired, state.engineState, version.digest) {
		r.runner.logger.Warn("the engine's parameters differ from those of the only other worker, so it starts again", "digest", version.digest)
		state.isTied = true
		version.updateState(func(state *residentState) { state.isTied = true })
	}
	switch check := view.findCheck(version.digest); {
	case state.isTied:
		version.setDraining(true, nil)
	case !isPlanned || check == nil || check.GetId() == version.check.GetId():
		version.setDraining(!isPlanned, nil)
	case check.GetIsAudit():
		version.setDraining(state.isSwapped, check)
	default:
		version.setDraining(true, nil)
	}
}

// startPlanned starts the residents that current lacks, and reports whether the next of them may still take an idle engine.
func (r *reconciler) startPlanned(ctx context.Context, current plan, view engineView) (awaitsPreparation bool) {
	for _, digest := range current.resident {
		if r.residents[digest] == nil {
			if view.prepared[digest] == nil && len(r.idle.listRunning()) > 0 {
				return true
			}
			if isStarted := r.startResident(ctx, digest, view); !isStarted {
				break
			}
		}
		// After a restart, the most urgent version gets the disk and the first engine start.
		if r.stager.isRehashing(digest) {
			break
		}
	}
	return false
}

// retainTargetFailure records the load error of target from states, or adds the
// recorded one if target is no longer resident.
func (r *reconciler) retainTargetFailure(target core.Digest, states map[core.Digest]residentState) {
	if state, isResident := states[target]; isResident || target != r.target {
		r.target, r.targetFailure = target, state.failure
	} else if r.targetFailure != nil {
		states[target] = residentState{released: true, failure: r.targetFailure}
	}
}

// hasRoomFor reports whether a version of sizeBytes fits in memory, in place of replaced unless that is nil.
func (r *reconciler) hasRoomFor(sizeBytes int64, replaced *idleEngine) bool {
	versionCount, totalBytes := len(r.residents)+1, sizeBytes
	for _, version := range r.residents {
		totalBytes += version.sizeBytes
	}
	for _, idle := range r.idle.engines {
		if idle != replaced {
			versionCount, totalBytes = versionCount+1, totalBytes+idle.sizeBytes
		}
	}
	return r.config.canHold(versionCount, totalBytes)
}

// startResident swaps an idle engine to a version or starts one, unless memory
// is still occupied by engines that are draining or stopping.
func (r *reconciler) startResident(ctx context.Context, digest core.Digest, view engineView) (isStarted bool) {
	prepared := view.prepared[digest]
	version := &resident{digest: digest, sizeBytes: findVersionSize(view.desired, digest), drainChanged: wakeup.NewSignal(), state: residentState{createdAt: time.Now()}}
	var source *idleEngine
	if check := view.findCheck(digest); check != nil && !check.GetIsAudit() {
		version.check, version.state.restartReason = check, checkRestartReason
	} else {
		source = r.idle.findEngine(func(held engine.Inspection) bool {
			return r.history.forecastLoad(view.desired, held, prepared.Inspection).GetSwaps()
		})
	}
	if !r.hasRoomFor(version.sizeBytes, source) {
		return false
	}
	var process engine.Process
	var delay time.Duration
	if source != nil {
		r.idle.removeEngine(source)
		process, version.state.hasEngine, version.state.inspection = source.Process, true, prepared.Inspection
	} else if r.config.Engine.Type == EngineOpenAI {
		delay = max(time.Until(r.nextStartTime), 0)
		r.nextStartTime = time.Now().Add(delay + serverStartSpacing)
	}
	ctx, version.cancel = context.WithCancel(ctx)
	r.residents[digest] = version
	r.residentGroup.Go(func() {
		defer version.cancel()
		_ = backoff.Sleep(ctx, delay) // run handles the end of ctx.
		r.runner.run(ctx, version, prepared, process)
	})
	return true
}
