package leader

import (
	"maps"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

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
	// feasibleAt is when the planner last found no stall reason, or a commit was last not permitted.
	feasibleAt clock.Instant
	isStalled  bool
	reloads    reloadTracker
	hold       holdEstimate
}

type siteProgress struct {
	// advancedAt is when a worker last advanced, or the site last did not block the gate.
	advancedAt clock.Instant
	readySlots int64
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
	if !a.isCommitPermitted() {
		a.progress.capacityAdvancedAt, a.progress.feasibleAt = a.now, a.now
	}
	for _, site := range a.gate.Sites {
		progress := a.getSiteProgress(site.Name)
		if site.Passes() {
			progress.advancedAt = a.now
		}
		if readySlots := site.Capacity.GetReadySlots(); readySlots > progress.readySlots {
			progress.readySlots, a.progress.grownAt = readySlots, a.now
		}
	}
}

// recordStaging records the progress that the workers' reports show.
func (a assessment) recordStaging() {
	if a.isCommitPermitted() && a.getPlan().StallReason == planner.StallNone {
		a.progress.feasibleAt = a.now
	}
	for _, site := range a.gate.Sites {
		workers := a.listSiteWorkers(site.Site, a.now)
		a.getSiteProgress(site.Name).recordStagedShare(stagedShare{a.now, a.computeStagedShare(workers)})
		for _, worker := range workers {
			before := a.progress.workers[worker.member.GetName()]
			after := workerProgress{max(before.state, worker.newest.GetState()), max(before.stagedBytes, worker.newest.GetStagedBytes())}
			if after != before {
				a.progress.workers[worker.member.GetName()] = after
				a.getSiteProgress(site.Name).advancedAt, a.progress.capacityAdvancedAt = a.now, a.now
			}
		}
	}
	// A site that becomes live again starts with a full stall timeout.
	maps.DeleteFunc(a.progress.sites, func(name string, _ *siteProgress) bool { return !a.gate.IsSiteLive(name) })
}
