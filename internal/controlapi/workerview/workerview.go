// Package workerview selects the part of a registry that a worker needs. It has no I/O.
//
// A worker has its own site, the control nodes, the origins, and of each other site the workers
// from which the relay derives that site's contacts.
package workerview

import (
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

// SelectMembers returns a copy of registry with only the members that a worker of site needs, or nil for nil.
// Selecting from a result changes nothing.
func SelectMembers(registry *controlv1.Registry, site core.SiteName) *controlv1.Registry {
	if registry == nil {
		return nil
	}
	isRemote := func(member *controlv1.Member, role core.Role) bool {
		return member.GetRole() == string(role) && member.GetSite() != string(site)
	}
	ranks := map[string][]scheduler.Rank{}
	for _, member := range registry.GetMembers() {
		if isRemote(member, core.RoleWorker) {
			ranks[member.GetSite()] = append(ranks[member.GetSite()], scheduler.GetRank(core.NodeName(member.GetName())))
		}
	}
	lastRanks := map[string]scheduler.Rank{}
	for name, siteRanks := range ranks {
		slices.SortFunc(siteRanks, scheduler.Rank.Compare)
		lastRanks[name] = siteRanks[min(len(siteRanks), scheduler.MaxRemoteWorkerCount)-1]
	}
	view := controlapi.CloneShallow(registry)
	view.Members = slices.DeleteFunc(slices.Clone(registry.GetMembers()), func(member *controlv1.Member) bool {
		return isRemote(member, core.RoleRouter) ||
			isRemote(member, core.RoleWorker) && scheduler.GetRank(core.NodeName(member.GetName())).Compare(lastRanks[member.GetSite()]) > 0
	})
	return view
}
