package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// CheckRegistration returns why a node may not register itself. isCurrent
// reports that the registry needs no change.
func (s *State) CheckRegistration(register *controlv1.RegisterNode) (isCurrent bool, err error) {
	member := register.GetMember()
	existing := controlapi.FindMember(s.desired.GetRegistry(), member.GetName())
	isOwner := existing != nil && existing.GetRole() == member.GetRole() && bytes.Equal(existing.GetKeySha256(), member.GetKeySha256())
	switch {
	case register.GetLeave():
		return !isOwner || !existing.GetEphemeral(), nil
	case member.GetLeaving():
		return !isOwner || !existing.GetEphemeral() || existing.GetLeaving() || s.GetClusterVersion() < core.ClusterVersion6, nil
	case existing == nil:
		err = s.checkNewMember(register)
	case !isOwner && register.GetReplaced() != nil:
		err = s.checkReplacement(register, existing)
	case !isOwner:
		err = NewNameError(existing)
	case register.GetJoin() && existing.GetSite() == member.GetSite() && s.GetClusterVersion() >= core.ClusterVersion6:
		// A join does not prove possession of the private key, so it changes no entry. The node does, with the new certificate.
		return true, ValidateMember(controlapi.DecodeMember(member))
	case controlapi.DecodeMember(existing) == controlapi.DecodeMember(member):
		return !existing.GetLeaving() && existing.GetEngineBuild() == member.GetEngineBuild() || register.GetJoin(), nil
	case register.GetJoin():
		err = newConflictError(controlapi.DecodeMember(existing))
	case member.GetSlots() < existing.GetMinSlots() && s.GetClusterVersion() >= core.ClusterVersion5:
		err = fmt.Errorf("worker %s replaced one with %d slots, and has only %d: set slots to %[2]d or more, or run `gulmora node remove %[1]s` and join again",
			member.GetName(), existing.GetMinSlots(), member.GetSlots())
	}
	if err == nil && member.GetEphemeral() {
		err = s.RequireClusterVersion(core.ClusterVersion4, "an ephemeral worker")
	}
	if err == nil && register.GetJoin() && hasRole(member, core.RoleRouter) {
		err = s.RequireClusterVersion(core.ClusterVersion6, "a router that joins with a token")
	}
	return false, cmp.Or(err, ValidateMember(controlapi.DecodeMember(member)))
}

// NewNameError refuses the name of existing to another machine.
func NewNameError(existing *controlv1.Member) error {
	return fmt.Errorf("the name %s belongs to another machine, a %s at %s: choose another, or run `gulmora node remove %[1]s` first",
		existing.GetName(), existing.GetRole(), existing.GetAddress())
}

func (s *State) checkNewMember(register *controlv1.RegisterNode) error {
	member := register.GetMember()
	switch {
	case register.GetJoin() || s.mayReturn(member):
		return s.checkAddressIsFree(member)
	case slices.Contains(s.snapshot.GetRemovedNodes(), member.GetName()) || s.isRemovedSite(member.GetSite()):
		return fmt.Errorf("node %s was removed: it returns only through `gulmora node add` or a new join", member.GetName())
	}
	return nil
}

// isRemovedSite reports whether site was removed during or after a recovery, and no node has been added to it since.
func (s *State) isRemovedSite(site string) bool {
	return slices.Contains(s.snapshot.GetRemovedSites(), site) &&
		!slices.ContainsFunc(s.desired.GetRegistry().GetMembers(), func(member *controlv1.Member) bool { return member.GetSite() == site })
}

// ListAddressHolders returns the other nodes that are registered at member's address.
func (s *State) ListAddressHolders(member *controlv1.Member) (holders []*controlv1.Member) {
	for _, other := range s.desired.GetRegistry().GetMembers() {
		if other.GetAddress() == member.GetAddress() && other.GetName() != member.GetName() {
			holders = append(holders, other)
		}
	}
	return holders
}

// checkAddressIsFree lets a node share the address of an ephemeral worker, whose entry can outlast its machine.
// That the worker is dead is the leader's judgement. Each connection verifies its peer's name, so none reaches the wrong node.
func (s *State) checkAddressIsFree(member *controlv1.Member) error {
	for _, other := range s.ListAddressHolders(member) {
		if !other.GetEphemeral() || s.GetClusterVersion() < core.ClusterVersion6 {
			return fmt.Errorf("node %s has the address %s: choose another, or run `gulmora node remove %[1]s` first", other.GetName(), other.GetAddress())
		}
	}
	return nil
}

// checkReplacement keeps a token from lowering the capacity that the gate requires of a site.
// That the replaced worker is dead is the leader's judgement. A router can replace only its own key,
// because it may be a witness, and no judgement may let two processes vote under one name.
func (s *State) checkReplacement(register *controlv1.RegisterNode, existing *controlv1.Member) error {
	member := register.GetMember()
	switch {
	case hasRole(existing, core.RoleRouter) && hasRole(member, core.RoleRouter) && !register.GetKeepsMachine():
		return fmt.Errorf("router %s has another key, and a token replaces no router: if its directory is lost, make sure that it has stopped, and run `gulmora node remove %[1]s`", existing.GetName())
	case !register.GetJoin() || !hasRole(existing, core.RoleWorker) && !register.GetKeepsMachine() || existing.GetRole() != member.GetRole() || existing.GetSite() != member.GetSite() || !proto.Equal(existing, register.GetReplaced()):
		return NewNameError(existing)
	case member.GetSlots() < existing.GetSlots():
		return fmt.Errorf("worker %s has %d slots, and its replacement only %d: join with --slots %[2]d or more, or run `gulmora node remove %[1]s` first",
			existing.GetName(), existing.GetSlots(), member.GetSlots())
	case member.GetEphemeral() && !existing.GetEphemeral():
		return fmt.Errorf("worker %s is not ephemeral: join without --ephemeral, or run `gulmora node remove %[1]s` first", existing.GetName())
	}
	return cmp.Or(s.checkAddressIsFree(member), s.RequireClusterVersion(core.ClusterVersion4, "the replacement of a worker"))
}

func (t transition) registerNode(register *controlv1.RegisterNode) error {
	if isCurrent, err := t.CheckRegistration(register); isCurrent || err != nil {
		return err
	}
	member := register.GetMember()
	t.recordEngineBaseline(member.GetEngineBuild())
	if register.GetLeave() {
		t.recordDeparture(controlapi.FindMember(t.desired.GetRegistry(), member.GetName()))
		return t.deleteMembers(member.GetName())
	}
	if member.GetLeaving() {
		return t.editRegistry(func(registry *controlv1.Registry) error {
			controlapi.FindMember(registry, member.GetName()).Leaving = true
			return nil
		})
	}
	member.Ephemeral = member.GetEphemeral() || t.hasDeparted(member) && !register.GetJoin()
	// A departure without a key also matches another machine that joins.
	if departed := t.findDepartedWorker(member); departed != nil && (!register.GetJoin() || len(departed.GetKeySha256()) > 0) {
		member.Drained = departed.GetDrained()
	}
	err := t.editRegistry(func(registry *controlv1.Registry) error {
		existing := controlapi.FindMember(registry, member.GetName())
		if existing == nil {
			return insertMember(registry, member)
		}
		// A replacement keeps the drain, and counts in the gate from the start.
		if register.GetReplaced() != nil {
			existing.KeySha256, existing.Ephemeral = member.GetKeySha256(), member.GetEphemeral()
		}
		if register.GetReplaced() != nil && !register.GetKeepsMachine() && t.GetClusterVersion() >= core.ClusterVersion6 {
			t.revokeNode(registry, member.GetName())
		}
		// An ephemeral worker may take all of its slots away.
		if register.GetReplaced() != nil && !register.GetKeepsMachine() && !existing.GetEphemeral() && t.GetClusterVersion() >= core.ClusterVersion5 {
			existing.MinSlots = existing.GetSlots()
		}
		existing.Site, existing.Address, existing.Slots, existing.Leaving = member.GetSite(), member.GetAddress(), member.GetSlots(), false
		existing.EngineBuild, existing.Region = member.GetEngineBuild(), member.GetRegion()
		undrainEmptySites(registry)
		return nil
	})
	if err == nil {
		t.clearDeparture(member)
		t.unmarkRestoredNodes(member.GetName())
	}
	return err
}

// recordRemovedNodes keeps the nodes that only previous lists from registering themselves again.
func (t transition) recordRemovedNodes(previous, registry *controlv1.Registry) {
	if t.GetClusterVersion() < core.ClusterVersion3 || len(previous.GetMembers()) == len(registry.GetMembers()) {
		return
	}
	isRegistered := func(name string) bool { return controlapi.FindMember(registry, name) != nil }
	removed := slices.DeleteFunc(t.snapshot.GetRemovedNodes(), isRegistered)
	for _, member := range previous.GetMembers() {
		if !isRegistered(member.GetName()) {
			removed = appendBounded(removed, member.GetName(), MaxMemberCount)
		}
	}
	t.snapshot.RemovedNodes = removed
}

// applyNodeRemoval also keeps the unregistered nodes of removal from registering themselves.
func (t transition) applyNodeRemoval(removal *controlv1.RemoveNodes) error {
	var known, unknown []string
	for _, name := range removal.GetNames() {
		isKnown := controlapi.FindMember(t.desired.GetRegistry(), name) != nil || slices.Contains(t.ListDepartedWorkers(), name)
		if !isKnown && t.GetClusterVersion() >= core.ClusterVersion5 && slices.Contains(removal.GetUnregisteredNames(), name) && core.ValidateName(name) == nil {
			unknown = append(unknown, name)
		} else {
			known = append(known, name)
		}
	}
	if err := t.removeNodes(known...); err != nil {
		return err
	}
	if removal.GetAreStopped() {
		// An entry that is already removed belongs to an earlier router of that name.
		t.markWitnessesStopped(func(member *controlv1.WitnessMember) bool {
			return !member.GetIsRemoved() && slices.Contains(known, member.GetName())
		})
	}
	t.deferRevocations(unknown...)
	for _, name := range unknown {
		if !slices.Contains(t.snapshot.GetRemovedNodes(), name) {
			t.snapshot.RemovedNodes = appendBounded(t.snapshot.GetRemovedNodes(), name, MaxMemberCount)
		}
	}
	return nil
}
