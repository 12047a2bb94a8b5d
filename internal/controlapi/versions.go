package controlapi

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// MaxVersionCount is the limit of registered versions.
const MaxVersionCount = 1024

// UploadRemedy ends the reason of a rollout whose push has failed.
const UploadRemedy = "repeat `gulmora rollout start --push` to resume both"

// CheckVersionLimit returns an error if registering name would exceed MaxVersionCount.
func CheckVersionLimit(registry *controlv1.Registry, name string) error {
	hasName := func(version *controlv1.Version) bool { return version.GetName() == name }
	if versions := registry.GetVersions(); len(versions) >= MaxVersionCount && !slices.ContainsFunc(versions, hasName) {
		return fmt.Errorf("the registry has reached its limit of %d versions: run `gulmora model remove` for old ones", MaxVersionCount)
	}
	return nil
}

// ListVersionsByUrgency returns one version for each digest: those in use, then the
// others from newest to oldest.
func ListVersionsByUrgency(state *controlv1.DesiredState) (versions []*controlv1.Version) {
	isListed := map[core.Digest]bool{{}: true}
	inUse := []*controlv1.Version{state.GetPrevious(), state.GetTarget(), state.GetCurrent()}
	for _, version := range slices.Backward(slices.Concat(state.GetRegistry().GetVersions(), inUse)) {
		if digest := GetDigest(version); !isListed[digest] {
			isListed[digest] = true
			versions = append(versions, version)
		}
	}
	return versions
}

// IsVersionRemoved reports whether digest has a tombstone, and no registered name.
func IsVersionRemoved(registry *controlv1.Registry, digest core.Digest) bool {
	hasDigest := func(version *controlv1.Version) bool { return GetDigest(version) == digest }
	return !slices.ContainsFunc(registry.GetVersions(), hasDigest) &&
		slices.ContainsFunc(registry.GetRemovedVersions(), func(removed *controlv1.RemovedVersion) bool { return hasDigest(removed.GetVersion()) })
}

// CheckUnregistered returns an error if a registered version has the digest.
func CheckUnregistered(registry *controlv1.Registry, digest core.Digest) error {
	for _, version := range registry.GetVersions() {
		if GetDigest(version) == digest {
			return fmt.Errorf("digest %s is registered as %q: remove it by name", digest.Short(), version.GetName())
		}
	}
	return nil
}

// NewNameBinding returns the entry of version in Registry.NameBindings.
func NewNameBinding(version *controlv1.Version) (nameHash, digestPrefix uint64) {
	digest := GetDigest(version)
	return xxhash.Sum64String(version.GetName()), binary.BigEndian.Uint64(digest[:])
}

// ListNameBindings returns the bindings of the versions and tombstones of registry.
func ListNameBindings(registry *controlv1.Registry) map[uint64]uint64 {
	versions := slices.Clone(registry.GetVersions())
	for _, removed := range registry.GetRemovedVersions() {
		versions = append(versions, removed.GetVersion())
	}
	bindings := make(map[uint64]uint64, len(versions))
	for _, version := range versions {
		nameHash, digestPrefix := NewNameBinding(version)
		bindings[nameHash] = digestPrefix
	}
	return bindings
}
