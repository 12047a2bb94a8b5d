package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

func TestOnlyVerifiedBlocksAreStoredAndRead(t *testing.T) {
	m := newModel(t, 1)
	s := openStore(t, t.TempDir(), store.Options{})
	_, err := s.Stage(t.Context(), core.Digest{1}, m.Bytes())
	require.ErrorIs(t, err, manifest.ErrDigestMismatch)
	version := stageModel(t, s, m)
	buffer := make([]byte, blockSize)

	require.ErrorIs(t, version.WriteBlock(1, m.getBlock(2)), store.ErrCorrupt)
	require.ErrorContains(t, version.WriteBlock(m.BlockCount(), nil), "out of range")
	require.ErrorContains(t, version.ReadBlock(-1, buffer), "out of range")
	require.ErrorIs(t, version.ReadBlock(1, buffer), store.ErrMissing)

	writeBlocks(t, version, m, 2, 2)
	require.Equal(t, store.Status{TotalBytes: m.TotalBytes(), VerifiedBytes: blockSize}, version.GetStatus())
	require.NoError(t, version.ReadBlock(2, buffer))
	require.Equal(t, m.getBlock(2), buffer)
	require.NoError(t, version.ReadBlockAt(2, 10, buffer[:5]))
	require.Equal(t, m.getBlock(2)[10:15], buffer[:5])
	require.ErrorContains(t, version.ReadBlockAt(2, 1, buffer), "outside the block")
}

func TestConcurrentWritesToManyFiles(t *testing.T) {
	contents := map[string][]byte{}
	for i := range byte(150) {
		contents[fmt.Sprintf("%d/%d", i%7, i)] = generateBytes(i, blockSize+int(i))
	}
	m := buildModel(t, manifest.Options{BlockSize: blockSize}, contents)
	version := stageModel(t, openStore(t, t.TempDir(), store.Options{}), m)
	var group errgroup.Group
	for i := range 3 * m.BlockCount() {
		index := i % m.BlockCount()
		group.Go(func() error { return version.WriteBlock(index, m.getBlock(index)) })
	}
	require.NoError(t, group.Wait())
	require.Empty(t, listMissingBlocks(version))
	completeVersion(t, version, m)
}

func TestUnchangedBlocksAreReused(t *testing.T) {
	older := newModel(t, 1)
	weights := slices.Clone(older.contents["shards/a/weights"])
	weights[3*blockSize]++
	for name, testCase := range map[string]struct {
		options         manifest.Options
		path            string
		expectedMissing []int
	}{
		"renamed file":     {manifest.Options{BlockSize: blockSize}, "renamed", []int{3}},
		"other block size": {manifest.Options{BlockSize: 2 * blockSize}, "shards/a/weights", []int{1}},
		"other algorithm":  {manifest.Options{BlockSize: blockSize, Algorithm: manifest.SHA256}, "shards/a/weights", []int{3}},
	} {
		t.Run(name, func(t *testing.T) {
			s := openStore(t, t.TempDir(), store.Options{})
			storeModel(t, s, older)
			newer := buildModel(t, testCase.options, map[string][]byte{testCase.path: weights})
			version := stageModel(t, s, newer)
			require.Equal(t, testCase.expectedMissing, listMissingBlocks(version))
			completeVersion(t, version, newer)
		})
	}
}

func TestCorruptBlockIsNotReused(t *testing.T) {
	directory, older := t.TempDir(), newModel(t, 1)
	s := openStore(t, directory, store.Options{})
	storeModel(t, s, older)
	require.NoError(t, faultdisk.CorruptVersion(directory, older.Digest(), 2))
	newer := buildModel(t, manifest.Options{BlockSize: blockSize}, map[string][]byte{"weights": older.contents["shards/a/weights"]})
	version := stageModel(t, s, newer)
	require.Equal(t, []int{10}, listMissingBlocks(version))
	completeVersion(t, version, newer)
}

func TestQuotaRefusesVersionUntilAnotherIsRemoved(t *testing.T) {
	first, second, third := newModel(t, 1), newModel(t, 2), newModel(t, 3)
	s := openStore(t, t.TempDir(), store.Options{QuotaBytes: 2 * first.TotalBytes()})
	removed, kept := storeModel(t, s, first), storeModel(t, s, second)
	_, err := s.Stage(t.Context(), third.Digest(), third.Bytes())
	require.ErrorIs(t, err, store.ErrNoSpace)
	require.ErrorContains(t, err, "needs 82 kB, and other versions use 164 kB of the disk quota of 164 kB")

	require.NoError(t, s.RemoveExcept(second.Digest()))
	require.NoDirExists(t, filepath.Dir(removed.Directory()))
	require.ErrorIs(t, removed.WaitComplete(t.Context()), store.ErrClosed)
	require.ErrorIs(t, removed.VerifyBlock(0), store.ErrClosed)
	require.ErrorIs(t, removed.Reverify(t.Context()), store.ErrClosed)
	require.False(t, removed.GetStatus().Complete)
	require.True(t, kept.GetStatus().Complete)
	storeModel(t, s, third)
}

func TestRemoveExceptDeletesDirectoryWithoutManifest(t *testing.T) {
	directory := t.TempDir()
	orphan := filepath.Join(directory, "versions", core.Digest{1}.String())
	unrelated := filepath.Join(directory, "versions", "lost+found")
	require.NoError(t, os.MkdirAll(orphan, 0o700))
	require.NoError(t, os.MkdirAll(unrelated, 0o700))
	require.NoError(t, openStore(t, directory, store.Options{}).RemoveExcept())
	require.NoDirExists(t, orphan)
	require.DirExists(t, unrelated)
}
