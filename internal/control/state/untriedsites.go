package state

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// markNewSitesUntried adds to DesiredState.UntriedSites the sites that have only joining workers, and had no slots
// in the gate of the committed epoch. A recovery records no shares, so it is then unknown which sites are new.
func (t transition) markNewSitesUntried() {
	shares := t.findCommittedRollout().GetShares()
	if len(shares) == 0 || t.GetClusterVersion() < core.ClusterVersion5 {
		return
	}
	for _, site := range t.sites {
		hadSlots := slices.ContainsFunc(shares, func(share *controlv1.SiteShare) bool {
			return share.GetSite() == site.Name && share.GetRegisteredSlots() > 0
		})
		if site.HasJoiningWorker && site.RegisteredSlots == 0 && !hadSlots && !slices.Contains(t.desired.GetUntriedSites(), site.Name) {
			t.desired.UntriedSites = append(slices.Clone(t.desired.GetUntriedSites()), site.Name)
		}
	}
}

// markRemovedSitesUntried adds to DesiredState.UntriedSites those of earlierSites that have no member left.
// A later site of the same name may have other machines, although that name is in the gate of the committed epoch.
func (t transition) markRemovedSitesUntried(earlierSites []Site) {
	if t.desired.GetEpoch() == 0 || t.GetClusterVersion() < core.ClusterVersion5 {
		return
	}
	for _, site := range earlierSites {
		if _, isRegistered := searchSites(t.sites, site.Name); !isRegistered && !slices.Contains(t.desired.GetUntriedSites(), site.Name) {
			t.desired.UntriedSites = append(slices.Clone(t.desired.GetUntriedSites()), site.Name)
		}
	}
}
