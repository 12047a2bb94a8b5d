package state

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxTombstoneCount is how many removed versions the registry lists. Snapshot.NameBindings keeps the earlier names bound.
const maxTombstoneCount = 8192

func (t transition) registerVersion(version *controlv1.Version) error {
	if err := t.checkRegistration(version); err != nil {
		return err
	}
	err := t.editRegistry(func(registry *controlv1.Registry) error {
		insertVersion(registry, version)
		return nil
	})
	if err == nil {
		t.completeUpload(version)
	}
	return err
}

// checkRegistration returns why version cannot be registered, or nil.
func (s *State) checkRegistration(version *controlv1.Version) error {
	if err := validateVersion(version); err != nil {
		return fmt.Errorf("version: %w", err)
	}
	registry := s.desired.GetRegistry()
	registered := findVersion(registry, version.GetName())
	tombstone := find(registry.GetRemovedVersions(), matchTombstone(version))
	if bound := cmp.Or(registered, tombstone.GetVersion()); bound != nil && !bytes.Equal(bound.GetDigest(), version.GetDigest()) {
		return fmt.Errorf("version %s already has digest %s, and a name never changes its content: choose another name",
			bound.GetName(), controlapi.GetDigest(bound).Short())
	}
	nameHash, digestPrefix := controlapi.NewNameBinding(version)
	if bound, exists := s.snapshot.GetNameBindings()[nameHash]; exists && bound != digestPrefix && registered == nil && tombstone == nil {
		return fmt.Errorf("version %s had a digest that begins with %016x, and a name never changes its content: choose another name", version.GetName(), bound)
	}
	return controlapi.CheckVersionLimit(registry, version.GetName())
}

func validateVersion(version *controlv1.Version) error {
	if err := core.ValidateName(version.GetName()); err != nil {
		return err
	}
	digest, err := core.DigestFromBytes(version.GetDigest())
	if err != nil {
		return err
	}
	if digest.IsZero() || version.GetSizeBytes() < 0 {
		return fmt.Errorf("digest %s must not be zero, and size_bytes %d must not be negative", digest.Short(), version.GetSizeBytes())
	}
	return nil
}

func insertVersion(registry *controlv1.Registry, version *controlv1.Version) {
	if findVersion(registry, version.GetName()) == nil {
		registry.Versions = append(registry.Versions, version)
		registry.RemovedVersions = slices.DeleteFunc(registry.RemovedVersions, matchTombstone(version))
	}
}

func (t transition) removeVersion(name string) error {
	version, err := t.getVersion(name)
	if err != nil {
		return err
	}
	if name == t.desired.GetCurrent().GetName() || name == t.desired.GetPrevious().GetName() || name == t.desired.GetTarget().GetName() {
		return fmt.Errorf("version %s is the current, previous or target version, and cannot be removed", name)
	}
	return t.editRegistry(func(registry *controlv1.Registry) error {
		registry.Versions = slices.DeleteFunc(registry.Versions, func(version *controlv1.Version) bool { return version.GetName() == name })
		if tombstones := registry.GetRemovedVersions(); len(tombstones) == maxTombstoneCount {
			t.bindNames(controlapi.ListNameBindings(&controlv1.Registry{RemovedVersions: tombstones[:1]}))
		}
		registry.RemovedVersions = appendBounded(registry.RemovedVersions, &controlv1.RemovedVersion{Version: version, LogIndex: t.index}, maxTombstoneCount)
		return nil
	})
}

// bindNames keeps the names in bindings from other content, although the registry lacks them.
func (t transition) bindNames(bindings map[uint64]uint64) {
	if t.GetClusterVersion() < core.ClusterVersion5 {
		return
	}
	if t.snapshot.NameBindings == nil {
		t.snapshot.NameBindings = map[uint64]uint64{}
	}
	maps.Copy(t.snapshot.NameBindings, bindings)
}

func (s *State) checkUnregistered(rawDigest []byte) error {
	digest, err := core.DigestFromBytes(rawDigest)
	if uploading := s.GetUploadingRollout(); err == nil && bytes.Equal(uploading.GetUpload().GetDigest(), rawDigest) {
		return fmt.Errorf("digest %s is being pushed for the rollout of %s: run `gulmora rollout abort` first", digest.Short(), uploading.GetVersion())
	}
	return cmp.Or(err, controlapi.CheckUnregistered(s.desired.GetRegistry(), digest))
}

func (s *State) getVersion(name string) (*controlv1.Version, error) {
	version := findVersion(s.desired.GetRegistry(), name)
	if version == nil {
		return nil, fmt.Errorf("version %q is not registered: `gulmora model list` lists the versions, and `gulmora model push` adds one", name)
	}
	return version, nil
}

func findVersion(registry *controlv1.Registry, name string) *controlv1.Version {
	return find(registry.GetVersions(), func(version *controlv1.Version) bool { return version.GetName() == name })
}

func matchTombstone(version *controlv1.Version) func(*controlv1.RemovedVersion) bool {
	return func(removed *controlv1.RemovedVersion) bool {
		return removed.GetVersion().GetName() == version.GetName()
	}
}
