package leader

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
)

func (a assessment) listUntriedSites() (names []string) {
	plan := a.getPlan()
	for _, index := range plan.UntriedSiteIndexes {
		names = append(names, plan.liveSites[index].Name)
	}
	return names
}

// listUncheckedSites returns Commit.UntriedSites. It includes the sites that are not live.
func (a assessment) listUncheckedSites() (names []string) {
	if a.rollout.GetEpoch() != 0 || a.state.GetClusterVersion() < core.ClusterVersion5 {
		return nil
	}
	for _, site := range a.state.ListSites() {
		progress := a.progress.sites[site.Name]
		if len(site.Workers) > 0 && (progress == nil || progress.readySlots == 0) && (!state.IsRollback(a.rollout) || !a.hasSiteServed(site.Name)) {
			names = append(names, site.Name)
		}
	}
	return names
}

// newTrialBlocker requires Plan.UntriedSiteIndexes.
func (a assessment) newTrialBlocker() blocker {
	sites := a.listUntriedSites()
	result := blocker{
		since:  a.progress.capacityAdvancedAt.Add(reloadStallTimeout),
		reason: "other workers are reloading", remedy: "check the engines that `gulmora node list` shows as loading; " + urgentRemedy,
	}
	if len(a.selectWorkers((*planner.Worker).IsLoading).names) > 0 {
		result = a.newWaitBlocker()
	}
	result.sites = sites
	result.reason += fmt.Sprintf(", and no worker in %s has loaded %s yet", joinFirst(sites, ", "), a.rollout.GetVersion())
	return result
}

// newTrialLoadBlocker explains planner.StallTrial.
func (a assessment) newTrialLoadBlocker() blocker {
	sites := a.listUntriedSites()
	return blocker{
		sites: sites, since: a.progress.feasibleAt,
		reason: fmt.Sprintf("the load leaves no worker in %s to try %s before clients move", joinFirst(sites, ", "), a.rollout.GetVersion()),
		remedy: "add workers, wait for lower load, or run `gulmora rollout promote --accept-shedding`",
	}
}
