package origin

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/disk"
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
	newState := func(removalIndex uint64, lineage *controlv1.Lineage, versions ...*controlv1.Version) *controlv1.DesiredState {
		registry := &controlv1.Registry{LogIndex: removalIndex, Versions: versions, RemovedVersions: []*controlv1.RemovedVersion{{Version: version, LogIndex: removalIndex}}}
		return &controlv1.DesiredState{LogIndex: max(removalIndex, lineage.GetRecoveryIndex()), Registry: registry, Lineage: lineage}
	}
	const groupID, leaderID = 1, 2
	newLineage := func(groupID, leaderID uint64) *controlv1.Lineage {
		return &controlv1.Lineage{GroupId: groupID, Branches: []*controlv1.Branch{{LeaderId: leaderID}}}
	}
	recovered, emptyState := &controlv1.Lineage{GroupId: groupID, RecoveryIndex: 1000}, &controlv1.DesiredState{Registry: &controlv1.Registry{}}
	for name, testCase := range map[string]struct {
		state        *controlv1.DesiredState
		isComplete   bool
		elapsed      time.Duration
		expectedKept bool
	}{
		"registry is unknown":         {nil, false, 2 * idleTimeout, true},
		"absent from old registry":    {emptyState, true, 2 * idleTimeout, true},
		"push is interrupted":         {emptyState, false, idleTimeout / 2, true},
		"push is abandoned":           {emptyState, false, 2 * idleTimeout, false},
		"removed after push":          {newState(pushIndex+1, newLineage(groupID, leaderID)), true, 0, false},
		"removed without lineage":     {newState(pushIndex+1, nil), true, 0, false},
		"pushed after removal":        {newState(pushIndex, nil), true, 0, true},
		"registered under other name": {newState(pushIndex+1, nil, version), false, 2 * idleTimeout, true},
		"removed by another group":    {newState(pushIndex+1, newLineage(groupID+1, leaderID)), true, 0, true},
		"removed in another branch":   {newState(pushIndex+1, newLineage(groupID, leaderID+1)), true, 0, true},
		"removed before a recovery":   {newState(pushIndex+1, recovered), true, 0, true},
		"removed after a recovery":    {newState(1001, recovered), true, 0, false},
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
			staged, err := restartCollector().stagePush(t.Context(), digest, m.Bytes(), pushPosition{GroupID: groupID, LeaderID: leaderID, LogIndex: pushIndex})
			require.NoError(t, err)
			if testCase.isComplete {
				require.NoError(t, staged.WriteBlock(0, content))
			}
			c := restartCollector()
			c.setState(testCase.state)
			require.NoError(t, c.collectGarbage(time.Now()))
			require.NoError(t, c.collectGarbage(time.Now().Add(testCase.elapsed)))
			_, isKept := versions.Lookup(digest)
			require.Equal(t, testCase.expectedKept, isKept)
		})
	}
}

// unreadableDisk fails to open a manifest while isFailing is set.
type unreadableDisk struct {
	disk.System
	isFailing atomic.Bool
}

func (d *unreadableDisk) OpenFile(path string, flag int) (disk.File, error) {
	if d.isFailing.Load() && filepath.Base(path) == "manifest" {
		return nil, &os.PathError{Op: "open", Path: path, Err: syscall.EIO}
	}
	return d.System.OpenFile(path, flag)
}

func TestVersionOutlastsAReadErrorOfItsManifest(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		backup, origin := f.control.getState().GetRegistry(), f.origins[0]
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		origin.stop()
		backup.LogIndex = 1001
		f.control.replaceState(backup, &controlv1.Lineage{RecoveryIndex: 1000})

		failing := &unreadableDisk{}
		failing.isFailing.Store(true)
		versions, err := store.Open(origin.node.Config.DataDir, store.Options{FS: failing})
		require.NoError(t, err)
		defer versions.Close()
		pushes, err := loadPushLog(origin.node.Config.DataDir, slog.Default())
		require.NoError(t, err)
		c := newCollector(versions, pushes, time.Hour)
		c.setState(f.control.getState())
		require.NoError(t, c.collectGarbage(time.Now()))
		require.NoError(t, c.collectGarbage(time.Now().Add(2*time.Hour)))

		failing.isFailing.Store(false)
		require.NoError(t, c.collectGarbage(time.Now()))
		version, isFound := versions.Lookup(digest)
		require.True(t, isFound)
		require.NoError(t, version.WaitComplete(t.Context()))
	})
}

func TestRemovalOfOtherNameDuringPushLosesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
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
	require.ErrorContains(t, loadContent(`{"format_version": 3}`), "format_version is 3")
}

func TestPushLogOfFormatVersion1KeepsItsIndexes(t *testing.T) {
	directory, digest := t.TempDir(), core.Digest{1}
	content := fmt.Sprintf(`{"format_version":1,"record":{"%s":10}}`, digest)
	require.NoError(t, os.WriteFile(filepath.Join(directory, pushLogFileName), []byte(content), 0o600))
	for range 2 {
		pushes, err := loadPushLog(directory, slog.Default())
		require.NoError(t, err)
		require.Equal(t, pushPosition{LogIndex: 10}, pushes.positions[digest])
		pushes.recordPosition(core.Digest{2}, pushPosition{GroupID: 1, LogIndex: 11})
		require.NoError(t, pushes.flush())
	}
}
