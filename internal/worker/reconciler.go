package worker

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// Staging progress and corruption are polled. Every other change wakes the
// reconciler at once.
const (
	stagingPollInterval = 200 * time.Millisecond
	idlePollInterval    = time.Second
)

// reconciler turns each desired state into a goal for the engines' state machine, and publishes the status.
type reconciler struct {
	name     core.NodeName
	config   Config
	desired  *desiredState
	stager   *stager
	preparer *preparer
	loader   *loader
	bans     *swapBans
	reporter *reporter
	changed  wakeup.Signal

	// The remaining fields are owned by run's goroutine.
	machine *lifecycle.Machine
	driver  *engineDriver
	// targetAttempt is the latest attempt to load target. It outlasts the plan, so that a
	// single-resident worker that returned to the current version does not count toward the gate again.
	target        core.Digest
	targetAttempt lifecycle.Attempt
}

// run returns after ctx ends and every engine has exited.
func (r *reconciler) run(ctx context.Context) {
	defer r.preparer.group.Wait()
	defer r.driver.stopAll()
	for ctx.Err() == nil {
		timeout := idlePollInterval
		if isStaging := r.reconcile(ctx); isStaging {
			timeout = stagingPollInterval
		}
		if deadline := r.machine.GetDeadline(); !deadline.IsZero() {
			timeout = min(timeout, time.Until(deadline))
		}
		select {
		case <-ctx.Done():
		case <-r.changed:
		case <-time.After(timeout):
		}
	}
}

func (r *reconciler) reconcile(ctx context.Context) (isStaging bool) {
	desired := r.desired.getLatest()
	// The write comes last, so that a slow disk does not delay the stop of a rejected engine.
	defer r.bans.recordBans(desired)
	r.driver.deliverEvents()
	r.bans.migrateBans(r.preparer.getResults())
	view := engineView{
		desired: r.bans.restoreBans(desired), lostBans: r.bans.listLostBans(desired), isReference: controlapi.IsReference(desired, r.name),
		machine: r.machine, driver: r.driver, history: r.loader.history, hostMemoryLimit: r.preparer.memory.limit,
	}
	view.prepared = r.listPrepared(view.desired)
	view.plan = computePlan(desired, r.name, r.config, r.isLoaded, view.prepared)
	r.preparer.memory.engineBytes = r.sumHostCopies()
	r.preparer.setVersions(ctx, view.plan.listByLockPriority(desired, r.isLoaded), func(digest core.Digest) int64 { return findVersionSize(desired, digest) })
	r.driver.reachGoal(ctx, r.buildGoal(view), view.prepared)
	view.checkedDigests = r.loader.checks.cancelUnneeded(view.plan.resident)

	var inUse []core.Digest
	for _, engine := range r.machine.ListEngines() {
		inUse = append(inUse, engine.Version)
	}
	r.stager.setOrder(stagingOrder{desired, view.plan, inUse})
	view.earlierAttempts = r.retainTargetAttempt(controlapi.GetDigest(desired.GetTarget()))
	return slices.ContainsFunc(r.reporter.publishStatus(view).Report.Versions, isFetching)
}

func (r *reconciler) isLoaded(digest core.Digest) bool {
	return r.machine.FindBoundEngine(digest).IsLoaded()
}

// sumHostCopies returns the bytes of host memory that engines have taken for their sleeps.
func (r *reconciler) sumHostCopies() (totalBytes int64) {
	for _, engine := range r.machine.ListEngines() {
		if engine.HasHostCopy {
			totalBytes += engine.SizeBytes
		}
	}
	return totalBytes
}

// listPrepared counts a version that may come by a swap only once its files are verified, and not while a block awaits its repair.
func (r *reconciler) listPrepared(desired *controlv1.DesiredState) preparations {
	prepared := r.preparer.getResults()
	maps.DeleteFunc(prepared, func(digest core.Digest, result *preparation) bool {
		profile, fullProfile := r.loader.history.getSwapProfiles(result.Inspection)
		isVerified := result.isVerified && r.stager.isComplete(digest)
		return result.failure == nil && !isVerified && !r.machine.FindBoundEngine(digest).IsBound() && !r.machine.FindSleeper(digest).IsSleeper() &&
			(lifecycle.PermitsSwap(desired, profile, digest) || lifecycle.PermitsSwap(desired, fullProfile, digest))
	})
	return prepared
}

func (r *reconciler) buildGoal(view engineView) lifecycle.Goal {
	goal := lifecycle.Goal{Desired: view.desired, Planned: view.plan.resident, Versions: map[core.Digest]lifecycle.Version{}}
	goal.Retainable = view.plan.listRetainable(view.desired, view.hostMemoryLimit)
	for _, digest := range view.plan.listFetched() {
		version := lifecycle.Version{
			SizeBytes: findVersionSize(view.desired, digest), IsRehashing: r.stager.isRehashing(digest),
			NeedsChecks: r.machine.GetAttempt(digest).IsWrongAnswer && r.loader.checks.isRequired(digest),
		}
		if prepared := view.prepared[digest]; prepared != nil {
			version.IsPrepared = true
			if prepared.failure == nil {
				version.Profile, version.FullProfile = r.loader.history.getSwapProfiles(prepared.Inspection)
			}
		}
		goal.Versions[digest] = version
	}
	for _, engine := range r.machine.ListEngines() {
		if _, isStaged := goal.Versions[engine.Version]; !isStaged && r.stager.isComplete(engine.Version) {
			goal.Retired = append(goal.Retired, engine.Version)
		}
		if r.hasRoomForStandby(view, engine) {
			goal.StandbyVersions = append(goal.StandbyVersions, engine.Version)
		}
	}
	return goal
}

// hasRoomForStandby leaves host memory for the files that the reference loads next. An engine also keeps its own files on the disk.
func (r *reconciler) hasRoomForStandby(view engineView, engine lifecycle.Engine) bool {
	mayKeepFiles := slices.Contains(view.plan.named, engine.Version) ||
		!r.stager.needsSpace(view.plan) && !controlapi.IsVersionRemoved(view.desired.GetRegistry(), engine.Version)
	return view.plan.singleResident && mayKeepFiles && engine.SizeBytes+controlapi.GetNewestVersion(view.desired).GetSizeBytes() <= int64(view.hostMemoryLimit)
}

// retainTargetAttempt returns the failed attempt to load target, if it has ended and no other has begun.
func (r *reconciler) retainTargetAttempt(target core.Digest) map[core.Digest]lifecycle.Attempt {
	if attempt := r.machine.GetAttempt(target); target != r.target || attempt.Failure != nil || r.machine.FindBoundEngine(target).IsBound() {
		r.target, r.targetAttempt = target, attempt
		return nil
	}
	return map[core.Digest]lifecycle.Attempt{target: r.targetAttempt}
}
