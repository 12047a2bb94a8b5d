package store_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/codec"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

// codedRelease is a fine-tune whose blocks all code to less than half of their size.
type codedRelease struct {
	base, target testModel
	encoder      *codec.Encoder
}

func newCodedRelease(t *testing.T) codedRelease {
	t.Helper()
	generate := func(directory string, options synthetic.Options) (testModel, *manifest.Source) {
		require.NoError(t, synthetic.Generate(t.Context(), directory, options))
		source, err := manifest.ScanDirectory(directory)
		require.NoError(t, err)
		contents := map[string][]byte{}
		for fileIndex, file := range source.Files() {
			contents[file.Path], err = manifest.ReadFile(source, fileIndex)
			require.NoError(t, err)
		}
		return buildModel(t, manifest.Options{BlockSize: 256 << 10}, contents), source
	}
	directory := t.TempDir()
	base, baseSource := generate(directory, synthetic.Options{Size: 2 << 20, Recipe: &synthetic.Recipe{}})
	target, source := generate(t.TempDir(), synthetic.Options{From: directory, Seed: 1, Recipe: &synthetic.Recipe{Drift: 1e-4}})
	return codedRelease{base, target, codec.NewEncoder(source, baseSource)}
}

// stageBlocks stores the base, and then the first blockCount blocks of the target with their coded forms.
func (r codedRelease) stageBlocks(t *testing.T, s *store.Store, blockCount int, beforeWrites func()) *store.Version {
	t.Helper()
	base, version := storeModel(t, s, r.base), stageModel(t, s, r.target)
	beforeWrites()
	for index := range blockCount {
		data := r.target.getBlock(index)
		coded, err := r.encoder.EncodeBlock(nil, r.target.LocateBlock(index), data)
		require.NoError(t, err)
		require.Less(t, len(coded), len(data)/2)
		require.NoError(t, s.WriteDecodedBlock(version, index, r.target.Algorithm().HashBlock(data), base, coded))
	}
	return version
}

func listCodedLogs(t *testing.T, version *store.Version) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(version.Directory(), "..", "coded-*"))
	require.NoError(t, err)
	return paths
}

func TestCodedLogAndItsBaseAreADurableCopy(t *testing.T) {
	release, f := newCodedRelease(t), &memoryFixture{directory: t.TempDir()}
	fileSystem := &gatedDisk{
		volatileDisk: newVolatileDisk(), writeGate: make(chan struct{}), ungatedPath: filepath.Join(f.directory, "versions", release.base.Digest().String()),
	}
	f.open(t, fileSystem, true)
	version := release.stageBlocks(t, f.Store, release.target.BlockCount(), func() {})
	waitUntil(t, func() bool { return version.GetStatus().Complete })
	require.False(t, version.GetStatus().Durable)
	require.ErrorIs(t, f.Remove(release.base.Digest()), store.ErrInUse)

	t.Run("power loss", func(t *testing.T) {
		recovered := fileSystem.openAfterPowerLoss(t, f.directory)
		restored := stageModel(t, recovered, release.target)
		require.Empty(t, listMissingBlocks(restored))
		completeVersion(t, restored, release.target)
		waitUntil(t, func() bool { return len(listCodedLogs(t, restored)) == 0 })
		require.NoError(t, recovered.Remove(release.base.Digest()))
	})
	t.Run("power loss with a corrupt and a torn record", func(t *testing.T) {
		directory := t.TempDir()
		fileSystem.mutex.Lock()
		require.NoError(t, fileSystem.copyDurableTree(f.directory, directory))
		fileSystem.mutex.Unlock()
		path := filepath.Join(directory, "versions", release.target.Digest().String(), filepath.Base(listCodedLogs(t, version)[0]))
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		log[1000]++
		require.NoError(t, os.WriteFile(path, log[:len(log)-1], 0o600))
		restored := stageModel(t, openStore(t, directory, store.Options{}), release.target)
		require.Equal(t, []int{0, release.target.BlockCount() - 1}, listMissingBlocks(restored))
		completeVersion(t, restored, release.target)
	})
	t.Run("power loss with a base that is repaired later", func(t *testing.T) {
		directory := t.TempDir()
		fileSystem.mutex.Lock()
		require.NoError(t, fileSystem.copyDurableTree(f.directory, directory))
		fileSystem.mutex.Unlock()
		require.NoError(t, faultdisk.CorruptVersion(directory, release.base.Digest(), release.base.BlockCount()))
		recovered := openStore(t, directory, store.Options{})
		restored := stageModel(t, recovered, release.target)
		require.NotEmpty(t, listMissingBlocks(restored))
		completeVersion(t, stageModel(t, recovered, release.base), release.base)
		waitUntil(t, func() bool { return restored.GetStatus().Durable })
	})

	close(fileSystem.writeGate)
	f.waitForRelease(t, version)
	waitUntil(t, func() bool { return len(listCodedLogs(t, version)) == 0 })
	require.NoError(t, f.Remove(release.base.Digest()))
	require.Empty(t, listMissingBlocks(stageModel(t, fileSystem.openAfterPowerLoss(t, f.directory), release.target)))
}

func TestCodedLogDoesNotCountAfterAFailedSync(t *testing.T) {
	release, f := newCodedRelease(t), openMemoryStore(t, true)
	version := release.stageBlocks(t, f.Store, release.target.BlockCount(), func() { f.disk.SetFaults(faultdisk.Faults{FailSync: true}) })
	waitUntil(t, func() bool { return len(listCodedLogs(t, version)) == 0 })
	require.Never(t, func() bool { return version.GetStatus().Complete }, 100*time.Millisecond, time.Millisecond)
	f.disk.SetFaults(faultdisk.Faults{})
	completeVersion(t, version, release.target)
	require.True(t, version.GetStatus().Durable)
}

func TestRemovalOfTheBaseDuringAPushEndsTheLog(t *testing.T) {
	release, f := newCodedRelease(t), openMemoryStore(t, true)
	version := release.stageBlocks(t, f.Store, 3, func() {})
	require.Len(t, listCodedLogs(t, version), 1)
	require.NoError(t, f.Remove(release.base.Digest()))
	completeVersion(t, version, release.target)
	require.True(t, version.GetStatus().Durable)
}

func TestNoCodedLogIsWrittenUntilItIsPermitted(t *testing.T) {
	release, s := newCodedRelease(t), openStore(t, t.TempDir(), store.Options{})
	s.EnableMemory(store.MemoryOptions{
		Owner: "test", IsWriteBuffer: true, CanLogBlocks: func() bool { return false },
		Reserve: func(context.Context, *manifest.Manifest) func() { return func() {} },
	})
	version := release.stageBlocks(t, s, 3, func() {})
	require.Positive(t, version.GetStatus().MemoryBytes)
	require.Empty(t, listCodedLogs(t, version))
}
