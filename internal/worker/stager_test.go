package worker

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestEmptiedOriginRefillsFromRetainedVersions(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.RetainedVersionCount = 3 }, func(t *testing.T, f *fixture) {
		var digests []core.Digest
		for _, name := range []string{"v1", "v2", "v3"} {
			digests = append(digests, controlapi.GetDigest(f.activateVersion(f.pushVersion(name))))
		}
		f.stopWorker()
		require.NoError(t, f.seed.RemoveExcept())
		f.startWorker()
		f.sendDesiredState()
		for _, digest := range digests {
			f.waitUntil(func() bool {
				version, found := f.seed.Lookup(digest)
				return found && version.GetStatus().Complete
			})
		}
	})
}

func TestOldestVersionIsDeletedAfterTheDownloadIfSpaceAllows(t *testing.T) {
	for name, quota := range map[string]units.Bytes{"unlimited": 0, "three versions": 3 * versionSize} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(config *Config) { config.RetainedVersionCount, config.DiskQuota = 3, quota }, func(t *testing.T, f *fixture) {
				oldest := f.activateVersion(f.pushVersion("v1"))
				f.activateVersion(f.pushVersion("v2"))
				f.activateVersion(f.pushVersion("v3"))
				// The seeder does not offer the target until pushFiles.
				files := enginetest.Files{"weights": make([]byte, versionSize)}
				digest := files.StageComplete(t, f.seed).Manifest().Digest()
				target := &controlv1.Version{Name: "v4", Digest: digest[:], SizeBytes: versionSize}

				// The stager records an epoch after it has deleted the versions for that state.
				f.desired.Epoch++
				f.setTarget(target)
				f.waitUntil(func() bool { return f.status.Load().GetReport().GetHighestEpoch() == f.desired.Epoch })
				require.Equal(t, quota == 0, f.isOnDisk(oldest))

				f.waitForState(f.pushFiles("v4", files), stateReady)
				f.waitUntil(func() bool { return !f.isOnDisk(oldest) })
			})
		})
	}
}

func TestVersionThatIsStagedAgainIsDeletedAgain(t *testing.T) {
	epochs, err := openEpochFile("worker", t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	s := &stager{versions: enginetest.OpenStore(t), epochs: epochs}
	for range 2 {
		enginetest.Files{"weights": {1}}.StageEmpty(t, s.versions)
		require.NoError(t, s.removeOldVersions(&stagingOrder{desired: &controlv1.DesiredState{}}))
		require.Empty(t, s.versions.List())
	}
}
