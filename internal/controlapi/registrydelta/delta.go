// Package registrydelta sends a registry as its difference from one that the receiver has. It has no I/O.
//
// Registries are immutable, so a result shares its unchanged messages with the arguments.
package registrydelta

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// IsSupported reports whether a node whose highest cluster version is clusterVersion reads deltas.
func IsSupported(clusterVersion uint32) bool { return clusterVersion >= core.ClusterVersion6 }

// Compute returns the delta that turns base into target.
func Compute(base, target *controlv1.Registry) *controlv1.RegistryDelta {
	changes := controlapi.CloneShallow(target)
	delta := &controlv1.RegistryDelta{BaseLogIndex: base.GetLogIndex(), Changes: changes}
	changes.Members, delta.RemovedMembers = compareSorted(base.GetMembers(), target.GetMembers())
	delta.KeepsVersions = slices.EqualFunc(base.GetVersions(), target.GetVersions(), areEqual) &&
		slices.EqualFunc(base.GetRemovedVersions(), target.GetRemovedVersions(), areEqual)
	if delta.GetKeepsVersions() {
		changes.Versions, changes.RemovedVersions = nil, nil
	}
	if target.GetAccess() != nil {
		changes.Access = controlapi.CloneShallow(target.GetAccess())
		changes.Access.Credentials, delta.RemovedCredentials = compareSorted(base.GetAccess().GetCredentials(), target.GetAccess().GetCredentials())
		if delta.KeepsApiKeys = areEqual(base.GetAccess().GetApiKeys(), target.GetAccess().GetApiKeys()); delta.GetKeepsApiKeys() {
			changes.Access.ApiKeys = nil
		}
	}
	return delta
}

// Expand gives desired its whole registry, if it has none or only a delta. base is the registry that its sender knew the receiver to have.
func Expand(desired *controlv1.DesiredState, base *controlv1.Registry) error {
	delta := desired.GetRegistryDelta()
	if delta == nil {
		desired.Registry = cmp.Or(desired.GetRegistry(), base)
		return nil
	}
	if base == nil || base.GetLogIndex() != delta.GetBaseLogIndex() || delta.GetChanges() == nil {
		return fmt.Errorf("the registry delta is for log index %d, but the receiver has %d, or the delta is empty", delta.GetBaseLogIndex(), base.GetLogIndex())
	}
	registry := controlapi.CloneShallow(delta.GetChanges())
	registry.Members = mergeSorted(base.GetMembers(), registry.GetMembers(), delta.GetRemovedMembers())
	if delta.GetKeepsVersions() {
		registry.Versions, registry.RemovedVersions = base.GetVersions(), base.GetRemovedVersions()
	}
	if registry.GetAccess() != nil {
		registry.Access = controlapi.CloneShallow(registry.GetAccess())
		registry.Access.Credentials = mergeSorted(base.GetAccess().GetCredentials(), registry.GetAccess().GetCredentials(), delta.GetRemovedCredentials())
		if delta.GetKeepsApiKeys() {
			registry.Access.ApiKeys = base.GetAccess().GetApiKeys()
		}
	}
	desired.Registry, desired.RegistryDelta = registry, nil
	return nil
}

type message interface {
	comparable
	proto.Message
}

type namedMessage interface {
	message
	GetName() string
}

func areEqual[Message message](first, second Message) bool {
	return first == second || proto.Equal(first, second)
}

// compareSorted returns the elements of target that base lacks or has with other values, and the names that only base has.
func compareSorted[Message namedMessage](base, target []Message) (changed []Message, removedNames []string) {
	for len(base) > 0 || len(target) > 0 {
		switch {
		case len(target) == 0 || len(base) > 0 && base[0].GetName() < target[0].GetName():
			removedNames, base = append(removedNames, base[0].GetName()), base[1:]
		case len(base) == 0 || base[0].GetName() > target[0].GetName():
			changed, target = append(changed, target[0]), target[1:]
		default:
			if !areEqual(base[0], target[0]) {
				changed = append(changed, target[0])
			}
			base, target = base[1:], target[1:]
		}
	}
	return changed, removedNames
}

// mergeSorted is the inverse of compareSorted. It reads only O(log n) elements of base for each change.
func mergeSorted[Message namedMessage](base, changed []Message, removedNames []string) []Message {
	if len(changed) == 0 && len(removedNames) == 0 {
		return base
	}
	merged := make([]Message, 0, len(base)+len(changed))
	skipTo := func(name string) {
		index, found := slices.BinarySearchFunc(base, name, func(element Message, name string) int { return cmp.Compare(element.GetName(), name) })
		if merged, base = append(merged, base[:index]...), base[index:]; found {
			base = base[1:]
		}
	}
	for len(changed) > 0 || len(removedNames) > 0 {
		if len(changed) == 0 || len(removedNames) > 0 && removedNames[0] < changed[0].GetName() {
			skipTo(removedNames[0])
			removedNames = removedNames[1:]
		} else {
			skipTo(changed[0].GetName())
			merged, changed = append(merged, changed[0]), changed[1:]
		}
	}
	return append(merged, base...)
}
