package worker

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestRemovedVersionIsDeletedUnlessAnotherNameHasItsContent(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.RetainedVersionCount = 5 }, func(t *testing.T, f *fixture) {
		removed, renamed := f.activateVersion(f.pushVersion("v1")), f.activateVersion(f.pushVersion("v2"))
		f.activateVersion(f.pushVersion("v3"))
		f.activateVersion(f.pushVersion("v4"))
		require.True(t, f.isOnDisk(removed))
		isReported := func(version *controlv1.Version) bool {
			return slices.ContainsFunc(f.status.Load().GetReport().GetStoredDigests(), func(digest []byte) bool { return bytes.Equal(digest, version.Digest) })
		}
		require.True(t, isReported(removed))

		registry := f.desired.Registry
		registry.LogIndex++
		registry.Versions = []*controlv1.Version{{Name: "alias", Digest: renamed.Digest}}
		registry.RemovedVersions = []*controlv1.RemovedVersion{{Version: removed}, {Version: renamed}}
		f.sendDesiredState()
		f.waitUntil(func() bool { return !f.isOnDisk(removed) })
		require.True(t, f.isOnDisk(renamed))
		f.waitUntil(func() bool { return !isReported(removed) })
		require.True(t, isReported(renamed))
	})
}
