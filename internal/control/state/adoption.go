package state

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// adoptRegistry replaces the registry with one from a router's disk, and replays on it this log's commands that it lacks. The result
// does not depend on earlier adoptions. The control nodes stay, because Raft follows them, and so does Access, which is merged.
func (t transition) adoptRegistry(adoption *controlv1.AdoptRegistry) error {
	if err := cmp.Or(t.checkRecoveryIndex(adoption.GetRecoveryIndex()), t.RequireClusterVersion(core.ClusterVersion6, "the adoption of a registry")); err != nil {
		return err
	}
	current, recovery, recorded := t.desired.GetRegistry(), t.GetRecovery(), adoption.GetRegistry()
	t.snapshot.ReplayLog, recovery.SurvivingRegistry = t.getReplayLog(), cmp.Or(recovery.GetSurvivingRegistry(), current)
	surviving := recovery.GetSurvivingRegistry()
	base, unlistedNodes := surviving, []string(nil)
	if recorded != nil {
		base, unlistedNodes = t.newReplayBase(recorded)
	}
	commands := slices.DeleteFunc(slices.Clone(t.getReplayLog().GetCommands()), func(retained *controlv1.RetainedCommand) bool {
		return recorded == nil && retained.GetLogIndex() <= surviving.GetLogIndex() || recorded != nil && t.isEntryIn(recorded, retained.GetLogIndex(), retained.GetLeaderId())
	})
	registry := t.replayCommands(copyControls(base, current), commands)
	for _, retained := range commands {
		unlistedNodes = omitAddedNodes(unlistedNodes, retained.GetCommand())
	}
	registry = copyControls(registry, current)
	registry.LogIndex, registry.Access = t.index, current.GetAccess()
	undrainEmptySites(registry)

	recovery.RestoredRegistry, recovery.UnlistedNodes = controlapi.GetRegistryHeader(recorded), unlistedNodes
	t.desired.Registry, t.sites = registry, listSites(registry)
	t.stampDesiredState()
	return nil
}

func (s *State) checkRecoveryIndex(recoveryIndex uint64) error {
	if !s.IsRecovering() || recoveryIndex != s.GetRecoveryIndex() {
		return fmt.Errorf("recovery %d is not in progress", recoveryIndex)
	}
	return nil
}

// isEntryIn reports whether the history of recorded has the entry that leaderID proposed at logIndex of this log.
func (s *State) isEntryIn(recorded *controlv1.Registry, logIndex, leaderID uint64) bool {
	position := &controlv1.HistoryPosition{GroupId: s.desired.GetLineage().GetGroupId(), LeaderId: leaderID, LogIndex: logIndex}
	return controlapi.IsAncestor(position, &controlv1.DesiredState{LogIndex: recorded.GetLogIndex(), Lineage: recorded.GetLineage()})
}

// isOwnEntryIn is isEntryIn for the leader that this state's lineage has at logIndex.
func (s *State) isOwnEntryIn(recorded *controlv1.Registry, logIndex uint64) bool {
	return s.isEntryIn(recorded, logIndex, controlapi.FindBranch(s.desired.GetLineage(), logIndex).GetLeaderId())
}

// isCoveredBy reports whether recorded and the replay log together have every change of the surviving registry.
func (s *State) isCoveredBy(recorded *controlv1.Registry) bool {
	return recorded.GetIsWhole() && recorded.GetLineage().GetRecoveryIndex() == s.desired.GetLineage().GetRecoveryIndex() &&
		s.isOwnEntryIn(recorded, s.getReplayLog().GetBaseIndex())
}

// newReplayBase returns the registry on which an adoption of recorded replays commands. It keeps unlistedNodes, which have left in the lost
// log, until the recovery ends: such a node can have returned after recorded, and be the only one that knows the last epoch.
func (s *State) newReplayBase(recorded *controlv1.Registry) (base *controlv1.Registry, unlistedNodes []string) {
	surviving, isCovered := s.GetRecovery().GetSurvivingRegistry(), s.isCoveredBy(recorded)
	base = controlapi.CloneShallow(recorded)
	base.Lineage, base.NameBindings, base.IsWhole = nil, nil, false
	base.Members = slices.DeleteFunc(slices.Clone(base.Members), func(member *controlv1.Member) bool { return ValidateMember(controlapi.DecodeMember(member)) != nil })
	base.Versions = slices.DeleteFunc(slices.Clone(base.Versions), func(version *controlv1.Version) bool { return validateVersion(version) != nil })
	if !isCovered {
		base = s.uniteRegistries(base, s.findUnretainedChanges(recorded), recorded.GetLineage() == nil)
	}
	for _, member := range surviving.GetMembers() {
		if !hasRole(member, core.RoleControl) && controlapi.FindMember(recorded, member.GetName()) == nil && (isCovered || member.GetEphemeral()) {
			unlistedNodes = append(unlistedNodes, member.GetName())
		}
	}
	base.Members = uniteMembers(base.GetMembers(), surviving.GetMembers())
	return base, unlistedNodes
}

// uniteRegistries returns the surviving registry with what recorded adds. It drops nothing, because either can have changes that the other
// lacks: the group was founded again, the replay log begins too late, or a router below cluster version 6 recorded only some fields of the members.
func (s *State) uniteRegistries(recorded *controlv1.Registry, later unretainedChanges, lacksOrigins bool) *controlv1.Registry {
	surviving := s.GetRecovery().GetSurvivingRegistry()
	united := controlapi.OverlayFields(recorded, surviving)
	united.Members, united.DrainedSites = nil, slices.Clone(surviving.GetDrainedSites())
	united.Versions, united.RemovedVersions = slices.Clone(surviving.GetVersions()), surviving.GetRemovedVersions()
	for _, version := range recorded.GetVersions() {
		if findVersion(united, version.GetName()) == nil && find(united.GetRemovedVersions(), matchTombstone(version)) == nil {
			united.Versions = append(united.Versions, version)
		}
	}
	for _, site := range recorded.GetDrainedSites() {
		if !later.hasChange(changeSiteUndrain, site, site) {
			united.DrainedSites = insertSorted(united.DrainedSites, site)
		}
	}
	isRemoved := indexNames(s.snapshot.GetRemovedNodes())
	for _, member := range recorded.GetMembers() {
		name, site := member.GetName(), member.GetSite()
		switch existing := controlapi.FindMember(surviving, name); {
		case later.hasChange(changeIdentity, name, site) && (existing != nil || isRemoved[name]):
		case existing != nil:
			united.Members = append(united.Members, later.mergeMember(existing, member))
		case !later.hasChange(changeSiteRemoval, site, site) || !isRemoved[name] && !s.isRemovedSite(site):
			united.Members = append(united.Members, member)
		}
	}
	if lacksOrigins {
		united.Members = uniteMembers(united.Members, selectRole(s.desired.GetRegistry().GetMembers(), core.RoleOrigin))
	}
	return united
}

// uniteMembers returns the members of both lists, sorted by name. If both have a name, the entry is that of preferred.
func uniteMembers(preferred, others []*controlv1.Member) []*controlv1.Member {
	members := slices.Concat(preferred, others)
	slices.SortStableFunc(members, func(first, second *controlv1.Member) int { return cmp.Compare(first.GetName(), second.GetName()) })
	return slices.CompactFunc(members, func(first, second *controlv1.Member) bool { return first.GetName() == second.GetName() })
}

func selectRole(members []*controlv1.Member, role core.Role) []*controlv1.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *controlv1.Member) bool { return !hasRole(member, role) })
}

// copyControls returns a copy of registry whose control nodes are those of source.
func copyControls(registry, source *controlv1.Registry) *controlv1.Registry {
	copied := proto.CloneOf(registry)
	others := slices.DeleteFunc(copied.Members, func(member *controlv1.Member) bool { return hasRole(member, core.RoleControl) })
	copied.Members = uniteMembers(selectRole(source.GetMembers(), core.RoleControl), others)
	return copied
}

// completeAdoption records what the adopted registry has replaced, and unregisters removedNodes. recovery has just ended.
func (t transition) completeAdoption(recovery *controlv1.Recovery, removedNodes []string) error {
	t.snapshot.ReplayLog = nil
	if recovery.GetSurvivingRegistry() == nil {
		return nil
	}
	t.snapshot.SiteChangeIndexes = nil // The registry's index then applies to every site.
	t.recordFormerKeys(recovery.GetSurvivingRegistry(), t.desired.GetRegistry())
	return t.deleteMembers(slices.DeleteFunc(removedNodes, func(name string) bool { return !t.isRegistered(name) })...)
}
