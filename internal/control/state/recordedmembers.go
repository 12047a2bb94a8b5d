package state

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// lostHistoryRank puts a registry above those from the log that a restore replaced.
const lostHistoryRank = 1 << 63

// RankRecordedRegistry orders the registries on routers' disks during a recovery. It returns 0 unless registry, from a router at position,
// can have changes that this state lacks. Its log index alone does not tell, because a reverted group can outrun the history that it has lost.
func (s *State) RankRecordedRegistry(registry *controlv1.Registry, position *controlv1.HistoryPosition) uint64 {
	recovery, rank := s.GetRecovery(), registry.GetLogIndex()
	if rank == 0 || rank <= recovery.GetRegistryIndex() && controlapi.IsAncestor(position, s.desired) {
		return 0
	}
	// Of two copies of one registry, that of an earlier release lacks the origins and the lineage.
	if rank *= 2; registry.GetLineage() != nil || len(controlapi.ListMembers(registry, core.RoleOrigin)) > 0 {
		rank++
	}
	restored := recovery.GetRestoredRegistry()
	// The state of an override is no evidence, because it can have entries that never committed.
	if controlapi.HasLostEntries(registry, restored) || controlapi.HasLostEntries(registry, s.getSurvivingRegistry()) && s.IsRestoring() {
		return 0
	}
	if replaced := recovery.GetReplacedState(); replaced == nil || position.GetLeaderId() == 0 || !controlapi.IsAncestor(position, replaced) {
		rank += lostHistoryRank
	} else if !recovery.GetIsBackupInReplacedLog() {
		return 0
	}
	if rank < recovery.GetRestoredRegistryRank() && !controlapi.HasLostEntries(restored, registry) {
		return 0
	}
	return rank
}

// getSurvivingRegistry returns the log index and lineage of the registry from which the current recovery began.
func (s *State) getSurvivingRegistry() *controlv1.Registry {
	logIndex := s.GetRecovery().GetRegistryIndex()
	branches := slices.DeleteFunc(slices.Clone(s.desired.GetLineage().GetBranches()), func(branch *controlv1.Branch) bool { return branch.GetFirstIndex() > logIndex })
	return &controlv1.Registry{LogIndex: logIndex, Lineage: &controlv1.Lineage{Branches: branches}}
}

// NewReplacedState returns Recovery.ReplacedState for a restore over this state, or nil.
func (s *State) NewReplacedState() *controlv1.DesiredState {
	switch {
	case s.IsRecovering():
		return s.GetRecovery().GetReplacedState() // No router has accepted a later state.
	case s.desired.GetLineage().GetGroupId() == 0:
		return nil
	default:
		return &controlv1.DesiredState{LogIndex: s.desired.GetLogIndex(), Lineage: s.desired.GetLineage()}
	}
}

// NewMemberRestore returns the command that takes what this state lacks from recorded, the registry
// on a router's disk, or nil. rank is its result of RankRecordedRegistry, and droppedNodes is AddNodes.DroppedNodes.
func (s *State) NewMemberRestore(recorded *controlv1.Registry, rank uint64, droppedNodes []string) *controlv1.AddNodes {
	if rank == s.GetRecovery().GetRestoredRegistryRank() {
		return nil
	}
	restore := &controlv1.AddNodes{}
	if s.GetClusterVersion() >= core.ClusterVersion5 {
		restore.AreRecorded, restore.RegistryRank, restore.DroppedNodes = true, rank, droppedNodes
		restore.Source = &controlv1.Registry{LogIndex: recorded.GetLogIndex(), Lineage: recorded.GetLineage()}
	}
	for _, member := range recorded.GetMembers() {
		existing := controlapi.FindMember(s.desired.GetRegistry(), member.GetName())
		hasOutdatedEntry := s.isRestoredNode(member.GetName()) && (existing.GetRole() != member.GetRole() || existing.GetDrained() != member.GetDrained())
		if existing == nil || restore.GetAreRecorded() && isSupersededBy(existing, member) || hasOutdatedEntry {
			restore.Members = append(restore.Members, member)
		}
	}
	if len(restore.GetMembers()) == 0 && len(restore.GetDroppedNodes()) == 0 {
		return nil
	}
	return restore
}

// isSupersededBy reports whether the node existing has moved or changed its slots, or another machine has taken
// its name. A worker that has registered itself again also lacks its ephemeral flag.
func isSupersededBy(existing, recorded *controlv1.Member) bool {
	return existing.GetRole() == recorded.GetRole() && (controlapi.DecodeMember(existing) != controlapi.DecodeMember(recorded) ||
		!bytes.Equal(existing.GetKeySha256(), recorded.GetKeySha256()) || recorded.GetEphemeral() && !existing.GetEphemeral() || recorded.GetMinSlots() > existing.GetMinSlots())
}

// restoreMembers applies a result of NewMemberRestore, which other entries may have preceded.
func (t transition) restoreMembers(restore *controlv1.AddNodes) error {
	if !t.IsRecovering() {
		return errors.New("recorded members are restored only during recovery")
	}
	recovery := t.GetRecovery()
	if restore.GetRegistryRank() > recovery.GetRestoredRegistryRank() || controlapi.HasLostEntries(recovery.GetRestoredRegistry(), restore.GetSource()) {
		recovery.RestoredRegistryRank, recovery.RestoredRegistry = restore.GetRegistryRank(), restore.GetSource()
	}
	var insertedNodes []string
	err := t.editRegistry(func(registry *controlv1.Registry) error {
		for _, member := range restore.GetMembers() {
			if err := ValidateMember(controlapi.DecodeMember(member)); err != nil {
				return err
			}
			switch index, found := controlapi.SearchMembers(registry, member.GetName()); {
			case !found:
				if err := insertMember(registry, member); err != nil {
					return err
				}
				insertedNodes = append(insertedNodes, member.GetName())
			case t.isRestoredNode(member.GetName()):
				registry.Members[index] = member
			case isSupersededBy(registry.GetMembers()[index], member):
				// An operator may have drained the worker during this recovery.
				member.Drained = member.GetDrained() || registry.GetMembers()[index].GetDrained()
				registry.Members[index] = member
			}
		}
		undrainEmptySites(registry)
		return nil
	})
	if err != nil {
		return err
	}
	for _, name := range insertedNodes {
		recovery.RestoredNodes = insertSorted(recovery.RestoredNodes, name)
	}
	t.dropRestoredNodes(restore.GetDroppedNodes())
	return nil
}

func (s *State) isRestoredNode(name string) bool {
	_, isRestored := slices.BinarySearch(s.GetRecovery().GetRestoredNodes(), name)
	return isRestored
}

// dropRestoredNodes follows editRegistry in one entry, and undoes the insertion of names from an older record. It records
// no removal, so that the result does not depend on the order in which the routers report.
func (t transition) dropRestoredNodes(names []string) {
	registry := proto.CloneOf(t.desired.GetRegistry())
	registry.Members = slices.DeleteFunc(registry.Members, func(member *controlv1.Member) bool {
		return t.isRestoredNode(member.GetName()) && slices.Contains(names, member.GetName())
	})
	undrainEmptySites(registry)
	t.recordSiteChanges(registry)
	t.desired.Registry, t.sites = registry, listSites(registry)
	t.unmarkRestoredNodes(names...)
}

// unmarkRestoredNodes keeps any later record from dropping names.
func (t transition) unmarkRestoredNodes(names ...string) {
	if recovery := t.GetRecovery(); recovery != nil {
		recovery.RestoredNodes = slices.DeleteFunc(recovery.RestoredNodes, func(name string) bool { return slices.Contains(names, name) })
	}
}

// ListLostDepartures returns the ephemeral workers that recorded, which NewMemberRestore describes, no longer has.
func (s *State) ListLostDepartures(recorded *controlv1.Registry) (names []string) {
	for _, member := range s.desired.GetRegistry().GetMembers() {
		if recorded != nil && member.GetEphemeral() && controlapi.FindMember(recorded, member.GetName()) == nil {
			names = append(names, member.GetName())
		}
	}
	return names
}

// admitReplacedKeys adds a departure without a key for each of names that had left before the loss, and is not registered.
// Such a worker may have returned in the lost log, replaced its key and left again.
func (t transition) admitReplacedKeys(names []string) {
	latestDepartures := map[string]*controlv1.Member{}
	for _, departed := range t.snapshot.GetDepartedWorkers() {
		latestDepartures[departed.GetName()] = departed
	}
	for _, name := range names {
		if departed := latestDepartures[name]; len(departed.GetKeySha256()) > 0 && controlapi.FindMember(t.desired.GetRegistry(), name) == nil {
			latestDepartures[name] = &controlv1.Member{Name: name, Site: departed.GetSite(), Drained: departed.GetDrained()}
			t.snapshot.DepartedWorkers = appendBounded(t.snapshot.GetDepartedWorkers(), latestDepartures[name], MaxMemberCount)
		}
	}
}

// restoreDepartures skips any of names that is no longer an ephemeral worker.
func (t transition) restoreDepartures(names []string) error {
	t.admitReplacedKeys(names)
	var departed []string
	isDepartedKey := map[string]bool{}
	for _, name := range names {
		if member := controlapi.FindMember(t.desired.GetRegistry(), name); member.GetEphemeral() && t.GetClusterVersion() >= core.ClusterVersion5 {
			// The worker may have replaced its key in the lost log.
			departure := &controlv1.Member{Name: name, Site: member.GetSite(), Drained: member.GetDrained()}
			t.snapshot.DepartedWorkers = appendBounded(t.snapshot.GetDepartedWorkers(), departure, MaxMemberCount)
			departed, isDepartedKey[string(member.GetKeySha256())] = append(departed, name), true
		}
	}
	if len(departed) == 0 {
		return nil
	}
	err := t.deleteMembers(departed...)
	t.snapshot.FormerKeys = slices.DeleteFunc(t.snapshot.GetFormerKeys(), func(key []byte) bool { return isDepartedKey[string(key)] })
	return err
}
