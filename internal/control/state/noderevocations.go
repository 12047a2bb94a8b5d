package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// ListPendingRevocations returns the removed nodes that keep their certificates until the leader
// has seen that they do not vote. Without its vote, the others may be unable to remove a control node.
func (s *State) ListPendingRevocations() []string { return s.snapshot.GetPendingRevocations() }

// HasRevokedKey reports whether member has the key of a worker that was removed or replaced.
// Such a key gets no new certificate, because any peer of the new worker could copy that.
func (s *State) HasRevokedKey(member *controlv1.Member) bool {
	isKey := matchKey(member)
	return s.GetClusterVersion() >= core.ClusterVersion6 && slices.ContainsFunc(s.snapshot.GetFormerKeys(), isKey) &&
		!isKey(controlapi.FindMember(s.desired.GetRegistry(), member.GetName()).GetKeySha256())
}

// removeAndRevoke ends the certificates of the members and the departed workers that an operator's removal covers.
func (t transition) removeAndRevoke(remove func() error) error {
	previous, departed := t.desired.GetRegistry(), t.ListDepartedWorkers()
	if err := remove(); err != nil || t.GetClusterVersion() < core.ClusterVersion6 {
		return err
	}
	isDeparted := indexNames(t.ListDepartedWorkers())
	names := slices.DeleteFunc(departed, func(name string) bool { return isDeparted[name] || t.isRegistered(name) })
	for _, member := range previous.GetMembers() {
		switch {
		case t.isRegistered(member.GetName()):
		case hasRole(member, core.RoleControl):
			t.deferRevocations(member.GetName())
		default:
			names = append(names, member.GetName())
		}
	}
	return t.revokeNodes(names)
}

func (s *State) isRegistered(name string) bool {
	return controlapi.FindMember(s.desired.GetRegistry(), name) != nil
}

func indexNames(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// deferRevocations takes nodes that may be control nodes.
func (t transition) deferRevocations(names ...string) {
	if t.GetClusterVersion() >= core.ClusterVersion6 {
		t.snapshot.PendingRevocations = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.ListPendingRevocations(), names))))
	}
}

// revokeEarlierRemovals follows the raise from earlierVersion. A recovery skips it, because the lost log may have added
// a node again. So does a state with departures of cluster version 4, which have no names to tell them from removals.
func (t transition) revokeEarlierRemovals(earlierVersion uint32) {
	hasUnnamedDepartures := earlierVersion < core.ClusterVersion5 && len(t.snapshot.GetDepartedKeys()) > 0
	if earlierVersion >= core.ClusterVersion6 || t.IsRecovering() || hasUnnamedDepartures {
		return
	}
	isDeparted := indexNames(t.ListDepartedWorkers())
	t.deferRevocations(slices.DeleteFunc(slices.Clone(t.snapshot.GetRemovedNodes()), func(name string) bool { return isDeparted[name] || t.isRegistered(name) })...)
}

func (t transition) completeRevocations(revocation *controlv1.RevokeNodes) error {
	isNamed := indexNames(revocation.GetNames())
	var names []string
	t.snapshot.PendingRevocations = slices.DeleteFunc(t.ListPendingRevocations(), func(name string) bool {
		if isNamed[name] {
			names = append(names, name)
		}
		return isNamed[name]
	})
	if len(names) == 0 {
		return errors.New("no revocation of these nodes is pending")
	}
	return t.revokeNodes(names)
}

// settlePendingRevocations handles the pending names that edited registers again. That cancels the removal of a control node, which may still vote.
func (t transition) settlePendingRevocations(edited *controlv1.Registry) {
	t.snapshot.PendingRevocations = slices.DeleteFunc(t.ListPendingRevocations(), func(name string) bool {
		member := controlapi.FindMember(edited, name)
		if member != nil && !hasRole(member, core.RoleControl) {
			t.revokeNode(edited, name)
		}
		return member != nil
	})
}

func (t transition) revokeNodes(names []string) error {
	if len(names) == 0 {
		return nil
	}
	return t.editRegistry(func(registry *controlv1.Registry) error {
		for _, name := range names {
			t.revokeNode(registry, name)
		}
		return nil
	})
}

// revokeNode ends every certificate that was issued for name so far.
func (t transition) revokeNode(edited *controlv1.Registry, name string) {
	edited.Access = cmp.Or(edited.Access, &controlv1.Access{})
	t.raiseGeneration(edited.Access, core.NodeName(name).GetCredentialName())
}
