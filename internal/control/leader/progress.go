package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// minFeasibleDuration is how long plans must fit to end a stall. Near the limit, the noise of the load lets single ones fit.
const minFeasibleDuration = 5 * time.Second

// rolloutProgress records when the incoming rollout last advanced. It keeps
// maxima, so that a worker that restarts repeatedly is not taken for progress.
type rolloutProgress struct {
	rolloutID uint64
	sites     map[string]*siteProgress
	workers   map[string]workerProgress
	coveredAt clock.Instant // When live sites last held enough of the fleet.
	// grownAt is when any site's ready slots last rose.
	grownAt clock.Instant
	// capacityAdvancedAt is when any worker last advanced, or a commit was last not permitted.
	capacityAdvancedAt clock.Instant
	// feasibleAt is when stallReason was last planner.StallNone.
	feasibleAt clock.Instant
	// stallReason is that of the plan of infeasibleAt. It ends with a wave, with a plan that fits and loads a worker,
	// or once the plans have fitted for minFeasibleDuration and no worker drains. fittedAt is the time of the last plan that fitted.
	stallReason            planner.StallReason
	infeasibleAt, fittedAt clock.Instant
	isStalled              bool
	// hasFailure means that a worker has reported the incoming version as failed.
	hasFailure bool
	// hasClientIDs means that a request has had a client ID. A pause in such requests does not release a stalled canary.
	hasClientIDs bool
	reloads      reloadTracker
	wakes        wakeTracker
	hold         holdEstimate
	outgoing     outgoingReview
	retries      retryTracker
	backoff      preloadBackoff
}

type siteProgress struct {
	// advancedAt is when a worker last advanced, or the site last did not block the gate.
	advancedAt clock.Instant
	readySlots int64
	gate       gateProgress
	// stagedShares holds the samples of the last stagingRateWindow, oldest first.
	stagedShares []stagedShare
}

type workerProgress struct {
	state       controlv1.VersionState
	stagedBytes int64
}

func newRolloutProgress(rolloutID uint64, now clock.Instant) *rolloutProgress {
	return &rolloutProgress{
		rolloutID: rolloutID, sites: map[string]*siteProgress{}, workers: map[string]workerProgress{},
		coveredAt: now, grownAt: now, capacityAdvancedAt: now, feasibleAt: now,
		reloads: reloadTracker{observedWorkers: map[string]bool{}},
		retries: retryTracker{workers: map[string]*failedWorker{}},
	}
}

func (a assessment) getSiteProgress(site string) *siteProgress {
	progress := a.progress.sites[site]
	if progress == nil {
		progress = &siteProgress{advancedAt: a.now}
		a.progress.sites[site] = progress
	}
	return progress
}

// recordCapacity records the progress that the gate's sums show.
func (a assessment) recordCapacity() {
	if a.gate.CoversFleet() {
		a.progress.coveredAt = a.now
	}
	if !a.isCommitPermitted() && !a.isPreviewAwaited() {
		a.progress.capacityAdvancedAt, a.progress.feasibleAt, a.progress.stallReason = a.now, a.now, planner.StallNone
	}
	for _, site := range a.gate.Sites {
		progress := a.getSiteProgress(site.Name)
		// A worker counts toward the gate while it retries, which is no progress until it succeeds.
		if site.Passes() && a.progress.retries.probeWorker == "" {
			progress.advancedAt = a.now
		}
		if readySlots := site.Capacity.GetReadySlots(); readySlots > progress.readySlots {
			progress.readySlots, a.progress.grownAt = readySlots, a.now
		}
	}
}

// shouldWithdraw is false for a stall in which some plans fit, because the next one may need the preloaded workers.
func (a assessment) shouldWithdraw() bool {
	return a.progress.isStalled && (a.progress.stallReason == planner.StallNone || a.now.Sub(a.progress.fittedAt) >= a.config.StallTimeout)
}

// isPreviewAwaited reports whether a stage-only rollout passes the gate, and has not passed its checks on any worker.
func (a assessment) isPreviewAwaited() bool {
	return a.rollout.GetOptions().GetStageOnly() && a.gate.Passes() && len(a.listPreviewBlockers()) > 0
}

func (a assessment) recordFeasibility() {
	if !a.isCommitPermitted() {
		return
	}
	plan := a.getPlan()
	if plan.StallReason != planner.StallNone {
		a.progress.stallReason, a.progress.infeasibleAt = plan.StallReason, a.now
		return
	}
	a.progress.fittedAt = a.now
	// The next plan that does not fit would revoke a drain.
	isDraining := slices.ContainsFunc(plan.Workers, func(worker planner.Worker) bool { return worker.IsDraining() })
	isRevocable := isDraining && a.progress.stallReason != planner.StallNone
	isLoading := slices.ContainsFunc(plan.Workers, func(worker planner.Worker) bool { return worker.IsLoading() && !worker.IsDraining() })
	if isLoading || !isRevocable && a.now.Sub(a.progress.infeasibleAt) >= minFeasibleDuration {
		a.progress.stallReason, a.progress.feasibleAt = planner.StallNone, a.now
	}
}

// recordStaging records the progress that the workers' reports show.
func (a assessment) recordStaging() {
	a.recordFeasibility()
	for _, site := range a.gate.Sites {
		workers := a.listSiteWorkers(site.Site, a.now)
		a.getSiteProgress(site.Name).recordStagedShare(stagedShare{a.now, a.computeStagedShare(workers)})
		for _, worker := range workers {
			a.progress.hasFailure = a.progress.hasFailure || worker.newest.GetState() == controlv1.VersionState_VERSION_STATE_FAILED
			before := a.progress.workers[worker.member.GetName()]
			after := workerProgress{max(before.state, worker.newest.GetState()), max(before.stagedBytes, worker.newest.GetStagedBytes())}
			if a.progress.hasFailure && after.state == controlv1.VersionState_VERSION_STATE_LOADING {
				after.state = before.state // Only a load that succeeds ends the stall of a failure.
			}
			if after != before {
				a.progress.workers[worker.member.GetName()] = after
				a.getSiteProgress(site.Name).advancedAt, a.progress.capacityAdvancedAt = a.now, a.now
			}
		}
	}
	// A site that becomes live again starts with a full stall timeout.
	maps.DeleteFunc(a.progress.sites, func(name string, _ *siteProgress) bool { return !a.gate.IsSiteLive(name) })
}
