// Package controlapi interprets the control protocol's messages for both of
// its ends. It has no I/O.
package controlapi

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// EncodeMembers converts registry entries to messages.
func EncodeMembers(members []core.Member) []*controlv1.Member {
	messages := make([]*controlv1.Member, len(members))
	for index, member := range members {
		messages[index] = &controlv1.Member{
			Name:    string(member.Name),
			Role:    string(member.Role),
			Site:    string(member.Site),
			Address: member.Address,
			Slots:   int64(member.SlotCount),
			Region:  string(member.Region),
		}
	}
	return messages
}

// DecodeMember converts a message to a registry entry.
func DecodeMember(member *controlv1.Member) core.Member {
	return core.Member{
		Name:      core.NodeName(member.GetName()),
		Role:      core.Role(member.GetRole()),
		Site:      core.SiteName(member.GetSite()),
		Address:   member.GetAddress(),
		SlotCount: int(member.GetSlots()),
		Region:    core.RegionName(member.GetRegion()),
	}
}

// GetStatusMember returns the identity and the address of node.
func GetStatusMember(node *controlv1.NodeStatus) core.Member {
	return core.Member{Name: core.NodeName(node.GetName()), Role: core.Role(node.GetRole()), Site: core.SiteName(node.GetSite()), Address: node.GetAddress()}
}

// ListMembers returns the members that have one of roles, or all members if
// roles is empty, sorted by name.
func ListMembers(registry *controlv1.Registry, roles ...core.Role) []core.Member {
	var members []core.Member
	if len(roles) == 0 || slices.Contains(roles, core.RoleWorker) {
		members = slices.Grow(members, len(registry.GetMembers())) // Most members are workers.
	}
	for _, member := range registry.GetMembers() {
		if len(roles) == 0 || slices.Contains(roles, core.Role(member.GetRole())) {
			members = append(members, DecodeMember(member))
		}
	}
	return members
}

// MemberCache keeps a result of ListMembers. The zero value, with any Roles, is empty. It is not safe for concurrent use.
type MemberCache struct {
	Roles    []core.Role
	registry *controlv1.Registry
	members  []core.Member
}

// List is ListMembers, whose result must not be modified. It reads only the entries that registry does not share
// with the previous argument, unless one of those decodes differently. Reading 6,000 takes about a millisecond.
func (c *MemberCache) List(registry *controlv1.Registry) []core.Member {
	isSame := func(first, second *controlv1.Member) bool {
		return first == second || DecodeMember(first) == DecodeMember(second)
	}
	if registry != c.registry && !slices.EqualFunc(c.registry.GetMembers(), registry.GetMembers(), isSame) {
		c.members = ListMembers(registry, c.Roles...)
	}
	c.registry = registry
	return c.members
}

// SearchMembers returns the index at which name is, or would be, in registry.Members.
func SearchMembers(registry *controlv1.Registry, name string) (index int, found bool) {
	return slices.BinarySearchFunc(registry.GetMembers(), name, func(member *controlv1.Member, name string) int {
		return cmp.Compare(member.GetName(), name)
	})
}

// FindMember returns the member called name, or nil.
func FindMember[Name ~string](registry *controlv1.Registry, name Name) *controlv1.Member {
	if index, found := SearchMembers(registry, string(name)); found {
		return registry.GetMembers()[index]
	}
	return nil
}

// IsDrained reports whether member or its site is drained.
func IsDrained(registry *controlv1.Registry, member *controlv1.Member) bool {
	return member.GetDrained() || slices.Contains(registry.GetDrainedSites(), member.GetSite())
}

// GetDigest returns version's manifest digest, or the zero Digest if version is nil.
func GetDigest(version *controlv1.Version) core.Digest {
	var digest core.Digest
	copy(digest[:], version.GetDigest())
	return digest
}

// GetNewestVersion returns the target version, otherwise the current one, otherwise nil.
func GetNewestVersion(desired *controlv1.DesiredState) *controlv1.Version {
	return cmp.Or(desired.GetTarget(), desired.GetCurrent())
}

// MergeDesiredState returns update if it is newer than known, or a router's revision of it, otherwise known.
// It gives update the registry of known if the sender omitted it.
func MergeDesiredState(known, update *controlv1.DesiredState) *controlv1.DesiredState {
	isRevision := update.GetLogIndex() == known.GetLogIndex() && update.GetControlContact() != controlv1.ControlContact_CONTROL_CONTACT_UNSPECIFIED
	if update.GetLogIndex() <= known.GetLogIndex() && !isRevision {
		return known
	}
	if update.Registry == nil {
		update.Registry = known.GetRegistry()
	}
	return update
}

// CloneShallow returns a copy of message that shares its lists, maps and nested messages.
func CloneShallow[Message proto.Message](message Message) Message {
	clone := message.ProtoReflect().New()
	copyFields(clone, message.ProtoReflect())
	clone.SetUnknown(message.ProtoReflect().GetUnknown())
	return clone.Interface().(Message)
}

// OverlayFields returns a shallow copy of base, with each field that overlay has set.
func OverlayFields[Message proto.Message](base, overlay Message) Message {
	result := CloneShallow(base)
	copyFields(result.ProtoReflect(), overlay.ProtoReflect())
	return result
}

func copyFields(destination, source protoreflect.Message) {
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		destination.Set(field, value)
		return true
	})
}
