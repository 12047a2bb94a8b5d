package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/disk"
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
	storeModel(t, s, r.base)
	version := stageModel(t, s, r.target)
	beforeWrites()
	for index := range blockCount {
		require.NoError(t, r.writeBlock(t, s, index))
	}
	return version
}

func (r codedRelease) writeBlock(t *testing.T, s *store.Store, index int) error {
	t.Helper()
	version, _ := s.Lookup(r.target.Digest())
	base, _ := s.Lookup(r.base.Digest())
	data := r.target.getBlock(index)
	coded, err := r.encoder.EncodeBlock(nil, r.target.LocateBlock(index), data)
	require.NoError(t, err)
	require.Less(t, len(coded), len(data)/2)
	if isLogged := s.LogBlock(version, index, r.target.Algorithm().HashBlock(data), base, coded); isLogged {
		return nil
	}
	return version.WriteBlock(index, data)
}

// logFixture is a store that logs coded blocks, on a disk with faults.
type logFixture struct {
	*store.Store
	directory string
	disk      *faultdisk.Disk
}

func openLogStore(t *testing.T) *logFixture {
	t.Helper()
	f := &logFixture{directory: t.TempDir(), disk: faultdisk.New()}
	f.open(t, f.disk)
	return f
}

func (f *logFixture) open(t *testing.T, fileSystem disk.FS) {
	t.Helper()
	f.Store = openStore(t, f.directory, store.Options{FS: fileSystem})
	f.EnableCodedLogs(func() bool { return true })
}

func listCodedLogs(t *testing.T, version *store.Version) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(version.Directory(), "..", "coded-*"))
	require.NoError(t, err)
	return paths
}

func TestCodedLogAndItsBaseAreADurableCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	release := newCodedRelease(t)
	f, fileSystem, version, resume := release.stageUntilWriteBack(t)
	require.False(t, version.GetStatus().Durable)
	require.ErrorIs(t, f.Remove(release.base.Digest()), store.ErrInUse)
	copyDurableState := func(t *testing.T) (directory, logPath string) {
		directory = t.TempDir()
		fileSystem.mutex.Lock()
		defer fileSystem.mutex.Unlock()
		require.NoError(t, fileSystem.copyDurableTree(f.directory, directory))
		return directory, filepath.Join(directory, "versions", release.target.Digest().String(), filepath.Base(listCodedLogs(t, version)[0]))
	}

	t.Run("power loss", func(t *testing.T) {
		recovered := fileSystem.openAfterPowerLoss(t, f.directory)
		restored := stageModel(t, recovered, release.target)
		require.Empty(t, listMissingBlocks(restored))
		completeVersion(t, restored, release.target)
		waitUntil(t, func() bool { return len(listCodedLogs(t, restored)) == 0 })
		require.NoError(t, recovered.Remove(release.base.Digest()))
	})
	t.Run("power loss with a corrupt and a torn record", func(t *testing.T) {
		directory, path := copyDurableState(t)
		// Sequential writes use the segments in turn.
		for segment, damage := range map[string]func(log []byte) []byte{
			"0": func(log []byte) []byte { log[1000]++; return log },
			"7": func(log []byte) []byte { return log[:1000] },
		} {
			log, err := os.ReadFile(filepath.Join(path, segment))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(path, segment), damage(log), 0o600))
		}
		restored := stageModel(t, openStore(t, directory, store.Options{}), release.target)
		require.Equal(t, []int{0, 7}, listMissingBlocks(restored))
		completeVersion(t, restored, release.target)
	})
	t.Run("power loss with a corrupt first and a torn last record in a log of one file", func(t *testing.T) {
		directory, path := copyDurableState(t)
		segments, err := os.ReadDir(path)
		require.NoError(t, err)
		var records []byte
		for _, segment := range segments {
			content, err := os.ReadFile(filepath.Join(path, segment.Name()))
			require.NoError(t, err)
			records = append(records, content...)
		}
		records[1000]++
		require.NoError(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, records[:len(records)-1], 0o600)))
		restored := stageModel(t, openStore(t, directory, store.Options{}), release.target)
		require.Equal(t, []int{0, 7}, listMissingBlocks(restored))
		completeVersion(t, restored, release.target)
	})
	t.Run("power loss with a base that is repaired later", func(t *testing.T) {
		directory, _ := copyDurableState(t)
		require.NoError(t, faultdisk.CorruptVersion(directory, release.base.Digest(), release.base.BlockCount()))
		recovered := openStore(t, directory, store.Options{})
		restored := stageModel(t, recovered, release.target)
		require.NotEmpty(t, listMissingBlocks(restored))
		completeVersion(t, stageModel(t, recovered, release.base), release.base)
		waitUntil(t, func() bool { return restored.GetStatus().Durable })
	})

	resume()
	waitUntil(t, func() bool { return version.GetStatus().Durable })
	waitUntil(t, func() bool { return len(listCodedLogs(t, version)) == 0 })
	require.NoError(t, f.Remove(release.base.Digest()))
	require.Empty(t, listMissingBlocks(stageModel(t, fileSystem.openAfterPowerLoss(t, f.directory), release.target)))
}

func TestCodedLogDoesNotCountAfterAFailedSync(t *testing.T) {
	release, f := newCodedRelease(t), openLogStore(t)
	version := release.stageBlocks(t, f.Store, release.target.BlockCount(), func() { f.disk.SetFaults(faultdisk.Faults{FailSync: true}) })
	waitUntil(t, func() bool { return len(listCodedLogs(t, version)) == 0 })
	require.Never(t, func() bool { return version.GetStatus().Complete }, 100*time.Millisecond, time.Millisecond)
	f.disk.SetFaults(faultdisk.Faults{})
	completeVersion(t, version, release.target)
	require.True(t, version.GetStatus().Durable)
}

func TestRemovalOfTheBaseDuringAPushEndsTheLog(t *testing.T) {
	release, f := newCodedRelease(t), openLogStore(t)
	version := release.stageBlocks(t, f.Store, 3, func() {})
	require.Len(t, listCodedLogs(t, version), 1)
	require.NoError(t, f.Remove(release.base.Digest()))
	completeVersion(t, version, release.target)
	require.True(t, version.GetStatus().Durable)
}

func TestNoCodedLogIsWrittenUntilItIsPermitted(t *testing.T) {
	release, s := newCodedRelease(t), openStore(t, t.TempDir(), store.Options{})
	s.EnableCodedLogs(func() bool { return false })
	version := release.stageBlocks(t, s, 3, func() {})
	require.Zero(t, version.GetStatus().UnwrittenBytes)
	require.Empty(t, listCodedLogs(t, version))
}

func TestLoggedBlocksAreReadableBeforeTheirWriteBack(t *testing.T) {
	release, f := newCodedRelease(t), openLogStore(t)
	version := release.stageBlocks(t, f.Store, 3, func() {})
	require.True(t, version.IsLogged(1))
	require.NoError(t, version.VerifyBlock(1))
	extent := release.target.LocateBlock(1)
	extent.Offset -= 1000
	data, err := version.ReadExtent(extent, make([]byte, extent.Length))
	require.NoError(t, err)
	require.Equal(t, release.target.contents[release.target.Files()[extent.FileIndex].Path][extent.Offset:][:extent.Length], data)
}

func TestFullDiskDuringAPushDiscardsTheLog(t *testing.T) {
	release, f := newCodedRelease(t), openLogStore(t)
	version := release.stageBlocks(t, f.Store, 3, func() {})
	f.disk.SetFaults(faultdisk.Faults{Full: true})
	require.ErrorIs(t, release.writeBlock(t, f.Store, 3), store.ErrNoSpace)
	waitUntil(t, func() bool { return len(listCodedLogs(t, version)) == 0 })
	f.disk.SetFaults(faultdisk.Faults{})
	completeVersion(t, version, release.target)
}

// stageUntilWriteBack returns a complete version whose write-back waits for resume.
func (r codedRelease) stageUntilWriteBack(t *testing.T) (_ *logFixture, _ *gatedDisk, _ *store.Version, resume func()) {
	t.Helper()
	f := &logFixture{directory: t.TempDir()}
	fileSystem := &gatedDisk{
		volatileDisk: newVolatileDisk(), writeGate: make(chan struct{}), ungatedPath: filepath.Join(f.directory, "versions", r.base.Digest().String()),
	}
	f.open(t, fileSystem)
	version := r.stageBlocks(t, f.Store, r.target.BlockCount(), func() {})
	waitUntil(t, func() bool { return version.GetStatus().Complete })
	return f, fileSystem, version, func() { close(fileSystem.writeGate) }
}

func TestLoggedVersionStaysCompleteWhileItsWriteBackFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, faults := range map[string]faultdisk.Faults{"full": {Full: true}, "failing fsync": {FailSync: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			release := newCodedRelease(t)
			f, fileSystem, version, resume := release.stageUntilWriteBack(t)
			fileSystem.SetFaults(faults)
			resume()
			waitUntil(t, func() bool { return version.GetStatus().Err != nil })
			require.True(t, version.GetStatus().Complete)
			require.ErrorIs(t, f.Remove(release.base.Digest()), store.ErrInUse)
			require.Empty(t, listMissingBlocks(stageModel(t, fileSystem.openAfterPowerLoss(t, f.directory), release.target)))

			fileSystem.SetFaults(faultdisk.Faults{})
			waitUntil(t, func() bool { return version.GetStatus().Durable && version.GetStatus().Err == nil })
			completeVersion(t, version, release.target)
		})
	}
}

func TestLogOutlastsABaseThatIsCorruptDuringTheWriteBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	release := newCodedRelease(t)
	f, _, version, resume := release.stageUntilWriteBack(t)
	require.NoError(t, faultdisk.CorruptVersion(f.directory, release.base.Digest(), release.base.BlockCount()))
	resume()
	waitUntil(t, func() bool { return version.GetStatus().UnwrittenBytes == 0 })
	require.NotEmpty(t, listMissingBlocks(version))
	require.Len(t, listCodedLogs(t, version), 1)

	base := stageModel(t, f.Store, release.base)
	require.NoError(t, base.Reverify(t.Context()))
	completeVersion(t, base, release.base)
	waitUntil(t, func() bool { return version.GetStatus().Durable })
	completeVersion(t, version, release.target)
}

func TestFileThatIsRecreatedDuringTheWriteBackIsWrittenAgain(t *testing.T) {
	release := newCodedRelease(t)
	bubble.Run(t, func(t *testing.T) {
		_, _, version, resume := release.stageUntilWriteBack(t)
		time.Sleep(time.Second)
		require.NoError(t, os.RemoveAll(version.Directory()))
		require.NoError(t, version.Reverify(t.Context()))
		resume()
		time.Sleep(time.Minute)
		require.True(t, version.GetStatus().Durable)
		completeVersion(t, version, release.target)
	})
}
