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
	runner   *residentRunner
	reporter *reporter
	changed  wakeup.Signal

	// residents is owned by run's goroutine, and always satisfies config.canHold.
	residents     map[core.Digest]*resident
	residentGroup sync.WaitGroup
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
	defer r.preparer.group.Wait()
	defer r.residentGroup.Wait()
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

func (r *reconciler) reconcile(ctx context.Context) (isStaging bool) {
	desired, prepared := r.desired.getLatest(), r.preparer.getResults()
	current := computePlan(desired, r.name, r.config, func(digest core.Digest) bool {
		return r.residents[digest] != nil && r.residents[digest].getState().loaded
	}, prepared)
	r.preparer.setVersions(ctx, current.listFetched())
	for digest, version := range r.residents {
		version.setDraining(!slices.Contains(current.resident, digest))
		if version.getState().released {
			delete(r.residents, digest)
		}
	}
	for _, digest := range current.resident {
		if r.residents[digest] == nil && !r.startResident(ctx, digest, findVersionSize(desired, digest)) {
			break
		}
		// After a restart, the most urgent version gets the disk and the first engine start.
		if r.stager.isRehashing(digest) {
			break
		}
	}
	r.stager.setOrder(stagingOrder{desired, current, slices.Collect(maps.Keys(r.residents))})

	states := map[core.Digest]residentState{}
	for digest, version := range r.residents {
		states[digest] = version.getState()
	}
	r.retainTargetFailure(controlapi.GetDigest(desired.GetTarget()), states)
	r.reporter.metrics.residentVersions.Set(float64(len(r.residents)))
	return slices.ContainsFunc(r.reporter.publishStatus(current, states, prepared).Report.Versions, isFetching)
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

// startResident starts to load a version, unless memory is still occupied by
// versions that are draining.
func (r *reconciler) startResident(ctx context.Context, digest core.Digest, sizeBytes int64) bool {
	totalBytes := sizeBytes
	for _, version := range r.residents {
		totalBytes += version.sizeBytes
	}
	if !r.config.canHold(len(r.residents)+1, totalBytes) {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	version := &resident{digest: digest, sizeBytes: sizeBytes, cancel: cancel, drainChanged: wakeup.NewSignal()}
	r.residents[digest] = version
	delay := max(time.Until(r.nextStartTime), 0)
	if r.config.Engine.Type == EngineOpenAI {
		r.nextStartTime = time.Now().Add(delay + serverStartSpacing)
	}
	r.residentGroup.Go(func() {
		defer cancel()
		_ = backoff.Sleep(ctx, delay) // run handles the end of ctx.
		r.runner.run(ctx, version)
	})
	return true
}
