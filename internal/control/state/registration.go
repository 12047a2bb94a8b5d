package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// CheckRegistration returns why a node may not register itself. isCurrent
// reports that the registry already has the requested entry.
func (s *State) CheckRegistration(register *controlv1.RegisterNode) (isCurrent bool, err error) {
	registry, member := s.desired.GetRegistry(), register.GetMember()
	existing := controlapi.FindMember(registry, member.GetName())
	switch {
	case existing == nil && register.GetJoin():
		if other := find(registry.GetMembers(), func(other *controlv1.Member) bool { return other.GetAddress() == member.GetAddress() }); other != nil {
			return false, fmt.Errorf("node %s has the address %s: choose another, or run `gulmora node remove %[1]s` first", other.GetName(), other.GetAddress())
		}
	case existing == nil:
		if slices.Contains(s.snapshot.GetRemovedNodes(), member.GetName()) {
			return false, fmt.Errorf("node %s was removed: it returns only through `gulmora node add` or a new join", member.GetName())
		}
	case existing.GetRole() != member.GetRole() || !bytes.Equal(existing.GetKeySha256(), member.GetKeySha256()):
		return false, fmt.Errorf("the name %s belongs to another machine, a %s at %s: choose another, or run `gulmora node remove %[1]s` first",
			existing.GetName(), existing.GetRole(), existing.GetAddress())
	case controlapi.DecodeMember(existing) == controlapi.DecodeMember(member):
		return true, nil
	case register.GetJoin():
		// A join does not prove possession of the private key, so it changes no entry.
		return false, newConflictError(controlapi.DecodeMember(existing))
	}
	return false, ValidateMember(controlapi.DecodeMember(member))
}

func (t transition) registerNode(register *controlv1.RegisterNode) error {
	if isCurrent, err := t.CheckRegistration(register); isCurrent || err != nil {
		return err
	}
	member := register.GetMember()
	return t.editRegistry(func(registry *controlv1.Registry) error {
		existing := controlapi.FindMember(registry, member.GetName())
		if existing == nil {
			return insertMember(registry, member)
		}
		existing.Site, existing.Address, existing.Slots = member.GetSite(), member.GetAddress(), member.GetSlots()
		undrainEmptySites(registry)
		return nil
	})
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
