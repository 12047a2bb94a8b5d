package store_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const (
	shardSize      = 1 << 20
	shardBlockSize = 64 << 10
)

// createCloningDirectory returns an empty directory that supports clones, on an
// XFS image if necessary.
func createCloningDirectory(t *testing.T) string {
	directory, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	if disk.CanClone(disk.System{}, directory) {
		return directory
	}
	for _, command := range [][]string{{"mkfs.xfs", "-d", "file,size=300m,name=" + image}, {"mount", "-o", "loop", image, directory}} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("cannot mount an XFS image: %v: %s", err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", directory).Run()) })
	return directory
}

// buildRelatedModels returns models of two shards. The newer one renames the
// first shard, and changes one block of the second.
func buildRelatedModels(t *testing.T) (older, newer testModel) {
	options, first, second := manifest.Options{BlockSize: shardBlockSize}, generateBytes(1, shardSize+5), generateBytes(2, shardSize)
	changed := slices.Clone(second)
	changed[3*shardBlockSize]++
	return buildModel(t, options, map[string][]byte{"a": first, "z": second}), buildModel(t, options, map[string][]byte{"b/a": first, "z": changed})
}

func TestQuotaIsChargedOnlyForNewBytes(t *testing.T) {
	older, newer := buildRelatedModels(t)
	for name, testCase := range map[string]struct {
		createDirectory func(*testing.T) string
		newBytes        int64
	}{"files": {(*testing.T).TempDir, shardSize}, "ranges": {createCloningDirectory, shardBlockSize}} {
		t.Run(name, func(t *testing.T) {
			directory, options := testCase.createDirectory(t), store.Options{QuotaBytes: older.TotalBytes() + testCase.newBytes}
			s := openStore(t, directory, options)
			base := storeModel(t, s, older)
			snapshot, err := base.PrepareLoad(t.Context())
			require.NoError(t, err)
			version := stageModel(t, s, newer)
			require.Len(t, listMissingBlocks(version), 1)
			completeVersion(t, version, newer)
			completeVersion(t, base, older)
			require.NoError(t, snapshot.CheckUnchanged(), "sharing must not restart the base's engine")
			s.Close()

			s = openStore(t, directory, options)
			require.LessOrEqual(t, s.GetUsedBytes(), options.QuotaBytes)
			require.NoError(t, s.Remove(older.Digest()))
			require.Equal(t, newer.TotalBytes(), s.GetUsedBytes())
			require.Empty(t, listMissingBlocks(stageModel(t, s, newer)))
		})
	}
}

func TestCorruptSharedDataIsRepairedInEveryVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	older, newer := buildRelatedModels(t)
	for name, createDirectory := range map[string]func(*testing.T) string{"files": (*testing.T).TempDir, "ranges": createCloningDirectory} {
		t.Run(name, func(t *testing.T) {
			directory := createDirectory(t)
			s := openStore(t, directory, store.Options{})
			nodetest.Start(t, func(ctx context.Context) error { return s.RunScrubLoop(ctx, time.Hour) })
			base, version := storeModel(t, s, older), storeModel(t, s, newer)
			require.NoError(t, faultdisk.CorruptVersion(directory, newer.Digest(), 1))
			if disk.CanClone(disk.System{}, directory) { // A write ends the sharing, which a fault of the device does not.
				require.NoError(t, faultdisk.CorruptVersion(directory, older.Digest(), 1))
			}
			require.ErrorIs(t, version.VerifyBlock(0), store.ErrCorrupt)
			waitUntil(t, func() bool { return !base.HasBlock(0) })

			completeVersion(t, version, newer)
			waitUntil(t, func() bool { return base.GetStatus().Complete })
			content, err := os.ReadFile(filepath.Join(base.Directory(), "a"))
			require.NoError(t, err)
			require.True(t, slices.Equal(older.contents["a"], content))
		})
	}
}

// Writing them again would modify the base's file, and so restart its engine.
func TestFailedSyncKeepsTheBlocksOfLinkedFiles(t *testing.T) {
	slowtest.SkipIfShort(t)
	directory, fileSystem := t.TempDir(), faultdisk.New()
	if disk.CanClone(fileSystem, directory) {
		t.Skip("this file system uses clones instead of links")
	}
	older, _ := buildRelatedModels(t)
	newer := buildModel(t, manifest.Options{BlockSize: shardBlockSize}, map[string][]byte{"a": older.contents["a"]})
	s := openStore(t, directory, store.Options{FS: fileSystem})
	storeModel(t, s, older)
	fileSystem.SetFaults(faultdisk.Faults{FailSync: true})
	version := stageModel(t, s, newer)
	waitUntil(t, func() bool { return version.GetStatus().Err != nil })
	fileSystem.SetFaults(faultdisk.Faults{})
	waitUntil(t, func() bool { return version.GetStatus().Complete })
}
