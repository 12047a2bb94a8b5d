package leader

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/control/planner"
)

func (a assessment) listUntriedSites() (names []string) {
	plan := a.getPlan()
	for _, index := range plan.UntriedSiteIndexes {
		names = append(names, plan.liveSites[index].Name)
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
