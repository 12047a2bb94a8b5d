package leader

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// fleetLoad sums the running, undrained workers of the live sites. Preloading
// is planned for the fleet, not for each site: small sites cannot split their
// workers evenly, and spill makes up the difference.
type fleetLoad struct {
	streamCount         int64
	runningSlots        int64
	readySlots          int64
	singleResidentSlots int64
	// reloadingSlots are outside the plan and do not have the current version loaded.
	reloadingSlots  int64
	hasFailedWorker bool
	sites           []*preloadSite
}

// preloadSite holds one site's workers that can keep only one version in memory.
type preloadSite struct {
	name                string
	singleResidentSlots int64
	// planned and candidates have a complete copy of the target.
	planned, candidates []siteWorker
}

func (a assessment) measureFleet() fleetLoad {
	var fleet fleetLoad
	for _, siteGate := range a.gate.Sites {
		site := &preloadSite{name: siteGate.Name}
		for _, worker := range a.listSiteWorkers(siteGate.Site, a.now) {
			if worker.report.GetSingleResident() && !worker.member.GetDrained() {
				fleet.addSingleResidentWorker(site, worker, a.state.GetDesiredState())
			}
		}
		fleet.sites = append(fleet.sites, site)
		fleet.streamCount += a.getSiteView(siteGate.Site, a.now).report.GetActiveStreams()
		fleet.runningSlots += siteGate.Capacity.GetRunningSlots()
		fleet.readySlots += siteGate.Capacity.GetReadySlots()
	}
	return fleet
}

func (f *fleetLoad) addSingleResidentWorker(site *preloadSite, worker siteWorker, desired *controlv1.DesiredState) {
	f.singleResidentSlots += worker.member.GetSlots()
	site.singleResidentSlots += worker.member.GetSlots()
	f.hasFailedWorker = f.hasFailedWorker || worker.newest.GetState() == controlv1.VersionState_VERSION_STATE_FAILED
	_, isPlanned := slices.BinarySearch(desired.GetPreloadWorkers(), worker.member.GetName())
	switch hasTarget := controlapi.HasCompleteCopy(worker.newest); {
	case isPlanned && hasTarget:
		site.planned = append(site.planned, worker)
	case !controlapi.IsReady(controlapi.FindWorkerVersion(worker.report, desired.GetCurrent().GetDigest())):
		f.reloadingSlots += worker.member.GetSlots()
	case hasTarget:
		site.candidates = append(site.candidates, worker)
	}
}

func (s *preloadSite) sumPlannedSlots() int64 {
	var slotCount int64
	for _, worker := range s.planned {
		slotCount += worker.member.GetSlots()
	}
	return slotCount
}

func (f fleetLoad) sumPlannedSlots() int64 {
	var slotCount int64
	for _, site := range f.sites {
		slotCount += site.sumPlannedSlots()
	}
	return slotCount
}

// getTargetSlots returns the slots that have the target once the plan is carried out.
func (f fleetLoad) getTargetSlots() int64 {
	return f.runningSlots - f.singleResidentSlots + f.sumPlannedSlots()
}

// extendPlan adds candidates evenly over the sites while the other workers can
// carry neededSlots. It stops at half, which gives the current version before
// the cutover and the target after it the same capacity.
func (f fleetLoad) extendPlan(neededSlots int64) {
	spareSlots := min(f.singleResidentSlots/2, f.runningSlots-f.reloadingSlots-neededSlots) - f.sumPlannedSlots()
	sites := slices.Clone(f.sites)
	for {
		sites = slices.DeleteFunc(sites, func(site *preloadSite) bool {
			return len(site.candidates) == 0 || 2*site.sumPlannedSlots() >= site.singleResidentSlots
		})
		if len(sites) == 0 {
			return
		}
		site := slices.MinFunc(sites, func(first, second *preloadSite) int {
			return cmp.Compare(first.getPlannedShare(), second.getPlannedShare())
		})
		if worker := site.candidates[0]; worker.member.GetSlots() <= spareSlots {
			site.planned = append(site.planned, worker)
			spareSlots -= worker.member.GetSlots()
		}
		site.candidates = site.candidates[1:]
	}
}

func (s *preloadSite) getPlannedShare() float64 {
	return float64(s.sumPlannedSlots()) / float64(s.singleResidentSlots)
}

// planPreload returns the workers that should load the target before the commit, sorted.
func (a assessment) planPreload() []string {
	fleet := a.measureFleet()
	neededSlots := a.config.addSlack(fleet.streamCount)
	hasPlan := fleet.sumPlannedSlots() > 0
	if a.isCommitPermitted() {
		fleet.extendPlan(neededSlots)
	} else if a.progress.isStalled || a.rollout.GetOptions().GetStageOnly() {
		return nil
	}
	// A plan starts only if it fits with slack, and is dropped only if it does
	// not fit without, so that noise in the load does not make workers reload.
	isUseless := !hasPlan && fleet.getTargetSlots() < neededSlots
	isHarmful := fleet.runningSlots-fleet.reloadingSlots-fleet.sumPlannedSlots() < fleet.streamCount
	if (isUseless || isHarmful) && !a.acceptsShedding() {
		return nil
	}
	var plan []string
	for _, site := range fleet.sites {
		for _, worker := range site.planned {
			plan = append(plan, worker.member.GetName())
		}
	}
	slices.Sort(plan)
	return plan
}

// acceptsShedding is true for a rollback, which must not stall on load. It still
// preloads, because its first token needs a drained and reloaded worker in any case.
func (a assessment) acceptsShedding() bool {
	return a.isRollback() || a.rollout.GetOptions().GetAcceptShedding()
}

func (s step) proposePreload(a assessment) {
	if slices.ContainsFunc(a.gate.Sites, a.lacksReport) {
		return
	}
	plan := a.planPreload()
	if slices.Equal(plan, s.state.GetDesiredState().GetPreloadWorkers()) || isPending(s.leader, (*controlv1.Entry).GetPreload) {
		return
	}
	s.options.Logger.Info("preload proposed", "version", a.rollout.GetVersion(), "worker_count", len(plan))
	preload := &controlv1.Preload{RolloutId: a.rollout.GetId(), Workers: plan}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_Preload{Preload: preload}}})
}

// listPreloadBlockers is listCapacityBlockers for a fleet with single-resident workers.
func (a assessment) listPreloadBlockers(fleet fleetLoad) []blocker {
	neededSlots := a.config.addSlack(fleet.streamCount)
	fleet.extendPlan(neededSlots)
	var singleResidentSites, preloadingSites []string
	for _, site := range fleet.sites {
		if site.singleResidentSlots > 0 {
			singleResidentSites = append(singleResidentSites, site.name)
		}
		if slices.ContainsFunc(site.planned, func(worker siteWorker) bool { return !controlapi.IsReady(worker.newest) }) {
			preloadingSites = append(preloadingSites, site.name)
		}
	}
	since := a.progress.preloadAdvancedAt
	isCovered := fleet.readySlots >= neededSlots
	hasStoppedGrowing := fleet.readySlots > 0 && a.now.Sub(since) >= a.config.CapacityGrowthTimeout
	acceptsShedding := a.acceptsShedding()
	// The plan is also empty while workers that failed to load the target return to the current version.
	isPlanComplete := len(preloadingSites) == 0 && (fleet.readySlots > 0 || !fleet.hasFailedWorker)
	switch {
	case isCovered && hasStoppedGrowing, (isCovered || acceptsShedding) && isPlanComplete:
		return nil
	case fleet.getTargetSlots() < neededSlots && !acceptsShedding:
		reason := fmt.Sprintf("%d open streams need %d slots before and after the cutover, but workers that hold one version in memory leave only %d of %d for %s",
			fleet.streamCount, neededSlots, fleet.getTargetSlots(), fleet.runningSlots, a.rollout.GetVersion())
		return []blocker{{sites: singleResidentSites, since: since, reason: reason, remedy: "wait for less load, or run `gulmora rollout promote --accept-shedding`"}}
	default:
		reason := fmt.Sprintf("workers are draining and preloading %s: %d of %d slots are loaded", a.rollout.GetVersion(), fleet.readySlots, fleet.getTargetSlots())
		return []blocker{{sites: preloadingSites, since: since, reason: reason, remedy: "wait for their streams to end, or run `gulmora rollout promote --urgent`"}}
	}
}
