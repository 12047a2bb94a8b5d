package state

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// This file replays the logs of cluster version 5, whose recoveries merged the members field by field. adoption.go has the current rule.

// isSupersededBy reports whether the node existing has moved or changed its slots, or another machine has taken
// its name. A worker that has registered itself again also lacks its ephemeral flag.
func isSupersededBy(existing, recorded *controlv1.Member) bool {
	return existing.GetRole() == recorded.GetRole() && (controlapi.DecodeMember(existing) != controlapi.DecodeMember(recorded) ||
		!bytes.Equal(existing.GetKeySha256(), recorded.GetKeySha256()) || recorded.GetEphemeral() && !existing.GetEphemeral() || recorded.GetMinSlots() > existing.GetMinSlots())
}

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
