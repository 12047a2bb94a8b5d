package origin

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

func TestCollectorRules(t *testing.T) {
	const pushIndex, idleTimeout = 10, time.Hour
	modelDirectory, content := t.TempDir(), []byte("weights")
	require.NoError(t, os.WriteFile(filepath.Join(modelDirectory, "a"), content, 0o600))
	m, err := manifest.Build(t.Context(), modelDirectory, manifest.Options{})
	require.NoError(t, err)
	digest := m.Digest()
	version := &controlv1.Version{Digest: digest[:]}
	newRegistry := func(removalIndex uint64, versions ...*controlv1.Version) *controlv1.Registry {
		return &controlv1.Registry{Versions: versions, RemovedVersions: []*controlv1.RemovedVersion{{Version: version, LogIndex: removalIndex}}}
	}
	for name, testCase := range map[string]struct {
		registry     *controlv1.Registry
		isComplete   bool
		elapsed      time.Duration
		expectedKept bool
	}{
		"registry is unknown":         {nil, false, 2 * idleTimeout, true},
		"absent from old registry":    {&controlv1.Registry{}, true, 2 * idleTimeout, true},
		"push is interrupted":         {&controlv1.Registry{}, false, idleTimeout / 2, true},
		"push is abandoned":           {&controlv1.Registry{}, false, 2 * idleTimeout, false},
		"removed after push":          {newRegistry(pushIndex + 1), true, 0, false},
		"pushed after removal":        {newRegistry(pushIndex), true, 0, true},
		"registered under other name": {newRegistry(pushIndex+1, version), false, 2 * idleTimeout, true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			versions, err := store.Open(directory, store.Options{})
			require.NoError(t, err)
			defer versions.Close()
			restartCollector := func() *collector {
				pushes, err := loadPushLog(directory, slog.Default())
				require.NoError(t, err)
				return newCollector(versions, pushes, idleTimeout)
			}
			staged, err := restartCollector().stagePush(t.Context(), digest, m.Bytes(), pushIndex)
			require.NoError(t, err)
			if testCase.isComplete {
				require.NoError(t, staged.WriteBlock(0, content))
			}
			c := restartCollector()
			require.NoError(t, c.collectGarbage(testCase.registry, time.Now()))
			require.NoError(t, c.collectGarbage(testCase.registry, time.Now().Add(testCase.elapsed)))
			_, isKept := versions.Lookup(digest)
			require.Equal(t, testCase.expectedKept, isKept)
		})
	}
}

func TestRemovalOfOtherNameDuringPushLosesNothing(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "old-name", synthetic.Options{})
		digest := f.publishVersion(t, request)
		f.control.beforeRegistration = func() {
			f.control.removeFirstVersion()
			f.origins[0].waitForCopy(t, digest, false)
		}
		request.Name = "new-name"
		require.True(t, f.origins[0].hasCopy(f.publishVersion(t, request)))
	})
}

func TestOnlyUnregisteredCopyIsDiscarded(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		require.ErrorContains(t, f.client.DiscardCopies(t.Context(), digest), `is registered as "v1"`)
		require.True(t, f.origins[0].hasCopy(digest))

		f.control.updateRegistry(func(registry *controlv1.Registry) { registry.Versions = nil })
		require.Eventually(t, func() bool { return f.client.DiscardCopies(t.Context(), digest) == nil }, testTimeout, pollInterval)
		require.False(t, f.origins[0].hasCopy(digest))
	})
}

func TestPushLogToleratesCorruptionButNotUnknownFormat(t *testing.T) {
	directory := t.TempDir()
	loadContent := func(content string) error {
		require.NoError(t, os.WriteFile(filepath.Join(directory, pushLogFileName), []byte(content), 0o600))
		_, err := loadPushLog(directory, slog.New(slog.DiscardHandler))
		return err
	}
	require.NoError(t, loadContent("\x00\x00"))
	require.ErrorContains(t, loadContent(`{"format_version": 2}`), "format_version is 2")
}
