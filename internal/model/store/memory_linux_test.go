package store_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// memoryFixture is a store that stages in memory, on a disk with faults.
type memoryFixture struct {
	*store.Store
	directory     string
	disk          *faultdisk.Disk
	reservedCount atomic.Int32
}

func openMemoryStore(t *testing.T) *memoryFixture {
	t.Helper()
	f := &memoryFixture{directory: t.TempDir(), disk: faultdisk.New()}
	f.open(t, f.disk)
	return f
}

func (f *memoryFixture) open(t *testing.T, fileSystem disk.FS) {
	t.Helper()
	f.Store = openStore(t, f.directory, store.Options{FS: fileSystem})
	f.EnableMemory(store.MemoryOptions{Owner: "test", Reserve: func(context.Context, *manifest.Manifest) func() {
		f.reservedCount.Add(1)
		return func() { f.reservedCount.Add(-1) }
	}})
}

func (f *memoryFixture) getMemoryPath(t *testing.T, m testModel) string {
	t.Helper()
	directory, found := store.FindMemoryDirectory(f.directory, m.Digest())
	require.True(t, found)
	return filepath.Join(directory, weightsPath)
}

func (f *memoryFixture) getDiskPath(m testModel) string {
	return filepath.Join(f.directory, "versions", m.Digest().String(), "files", weightsPath)
}

func (f *memoryFixture) requireDurable(t *testing.T, version *store.Version, m testModel) {
	t.Helper()
	waitUntil(t, func() bool { return version.GetStatus().Durable })
	content, err := os.ReadFile(f.getDiskPath(m))
	require.NoError(t, err)
	require.Equal(t, m.contents[weightsPath], content)
}

func (f *memoryFixture) waitForRelease(t *testing.T, version *store.Version) {
	t.Helper()
	waitUntil(t, func() bool { return version.GetStatus().MemoryBytes == 0 && f.reservedCount.Load() == 0 })
}

// stageWithoutWriteBack leaves the disk full, so that only memory has the blocks.
func (f *memoryFixture) stageWithoutWriteBack(t *testing.T, m testModel) *store.Version {
	t.Helper()
	version := stageModel(t, f.Store, m)
	f.disk.SetFaults(faultdisk.Faults{Full: true})
	writeBlocks(t, version, m, listMissingBlocks(version)...)
	return version
}

func TestMemoryCopyIsCompleteWhileTheDiskFails(t *testing.T) {
	for name, faults := range map[string]faultdisk.Faults{"full": {Full: true}, "failing fsync": {FailSync: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, m := openMemoryStore(t), newModel(t, 1)
			version := stageModel(t, f.Store, m)
			f.disk.SetFaults(faults)
			writeBlocks(t, version, m, listMissingBlocks(version)...)
			waitUntil(t, func() bool { return version.GetStatus().Err != nil })
			version.ReleaseMemory()
			require.True(t, version.GetStatus().Complete)
			require.False(t, version.GetStatus().Durable)
			snapshot, err := version.PrepareLoad(t.Context())
			require.NoError(t, err)
			require.True(t, snapshot.IsInMemory())
			content, err := os.ReadFile(filepath.Join(version.Directory(), weightsPath))
			require.NoError(t, err)
			require.Equal(t, m.contents[weightsPath], content)

			f.disk.SetFaults(faultdisk.Faults{})
			f.requireDurable(t, version, m)
			f.waitForRelease(t, version)
			require.Zero(t, version.GetStatus().CorruptBlockCount)
		})
	}
}

func TestPowerLossBeforeAndAfterWriteBack(t *testing.T) {
	fileSystem, m := &gatedDisk{volatileDisk: newVolatileDisk(), writeGate: make(chan struct{})}, newModel(t, 1)
	f := &memoryFixture{directory: t.TempDir()}
	f.open(t, fileSystem)
	version := stageModel(t, f.Store, m)
	completeVersion(t, version, m)
	require.False(t, version.GetStatus().Durable)
	recovered := stageModel(t, fileSystem.openAfterPowerLoss(t, f.directory), m)
	require.Len(t, listMissingBlocks(recovered), m.BlockCount())
	completeVersion(t, recovered, m)

	close(fileSystem.writeGate)
	f.requireDurable(t, version, m)
	require.Empty(t, listMissingBlocks(stageModel(t, fileSystem.openAfterPowerLoss(t, f.directory), m)))
}

// gatedDisk delays the writes of the files under a directory named files until writeGate is closed.
type gatedDisk struct {
	*volatileDisk
	writeGate chan struct{}
	// ungatedPath is a version's directory that is exempt.
	ungatedPath string
}

type gatedFile struct {
	disk.File
	gate chan struct{}
}

func (d *gatedDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.volatileDisk.OpenFile(path, flag)
	if !strings.Contains(path, "/files/") || d.ungatedPath != "" && strings.HasPrefix(path, d.ungatedPath) {
		return file, err
	}
	return gatedFile{file, d.writeGate}, err
}

func (f gatedFile) WriteAt(data []byte, offset int64) (int, error) {
	select {
	case <-f.gate:
	case <-time.After(testTimeout):
	}
	return f.File.WriteAt(data, offset)
}

func TestVersionContinuesOnTheDiskWhenMemoryFails(t *testing.T) {
	for name, faults := range map[string]faultdisk.Faults{"exhausted": {FullMemory: true}, "corrupting": {CorruptWrites: true}} {
		t.Run(name, func(t *testing.T) {
			f, m := openMemoryStore(t), newModel(t, 1)
			version := stageModel(t, f.Store, m)
			writeBlocks(t, version, m, 0, 1, 2, 3)
			f.disk.SetFaults(faults)
			writeBlocks(t, version, m, 4)
			f.disk.SetFaults(faultdisk.Faults{})
			writeBlocks(t, version, m, listMissingBlocks(version)...)
			snapshot, err := version.PrepareLoad(t.Context())
			require.NoError(t, err)
			require.False(t, snapshot.IsInMemory())
			require.Equal(t, faults.CorruptWrites, snapshot.Verify(t.Context()) != nil)
			completeVersion(t, version, m)
			f.waitForRelease(t, version)
		})
	}
}

// flipByteSilently changes a byte as a memory error does: a read fault maps the page as writable, so no timestamp changes.
func flipByteSilently(t *testing.T, file *os.File, offset int) {
	t.Helper()
	mapping, err := unix.Mmap(int(file.Fd()), 0, offset+1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
	mapping[offset] ^= 0xff
	require.NoError(t, unix.Munmap(mapping))
}

func TestDamagedMemoryIsNeitherLoadedNorWrittenBack(t *testing.T) {
	for name, test := range map[string]struct {
		damage            func(t *testing.T, file *os.File)
		lostBlockCount    int
		isFoundByMetadata bool
	}{
		"corrupt page": {func(t *testing.T, file *os.File) { flipByteSilently(t, file, blockSize) }, 1, false},
		"write": {func(t *testing.T, file *os.File) {
			_, err := file.WriteAt([]byte("other"), blockSize)
			require.NoError(t, err)
		}, 1, true},
		"truncation": {func(t *testing.T, file *os.File) { require.NoError(t, file.Truncate(0)) }, 21, true},
		"deletion":   {func(t *testing.T, file *os.File) { require.NoError(t, os.Remove(file.Name())) }, 0, true},
		"foreign file": {func(t *testing.T, file *os.File) {
			require.NoError(t, os.WriteFile(file.Name()+".bin", nil, 0o600))
		}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, m := openMemoryStore(t), newModel(t, 1)
			version := f.stageWithoutWriteBack(t, m)
			snapshot, err := version.PrepareLoad(t.Context())
			require.NoError(t, err)
			path := f.getMemoryPath(t, m)
			require.NoError(t, os.Chmod(path, 0o600))
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(t, err)
			defer file.Close()
			test.damage(t, file)
			if test.isFoundByMetadata {
				require.Error(t, snapshot.CheckLoaded())
				require.False(t, version.GetStatus().Complete)
			}

			f.disk.SetFaults(faultdisk.Faults{})
			f.waitForRelease(t, version)
			require.Error(t, snapshot.CheckLoaded())
			require.Error(t, snapshot.CheckUnchanged())
			require.Len(t, listMissingBlocks(version), test.lostBlockCount)
			completeVersion(t, version, m)
			f.requireDurable(t, version, m)
		})
	}
}

func TestDiskIsRepairedFromMemory(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"deleted":  os.Remove,
		"modified": func(path string) error { return os.WriteFile(path, make([]byte, 20*blockSize+7), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			f, m := openMemoryStore(t), newModel(t, 1)
			version := storeModel(t, f.Store, m)
			f.requireDurable(t, version, m)
			require.NoError(t, damage(f.getDiskPath(m)))
			require.NoError(t, version.Reverify(t.Context()))
			require.True(t, version.GetStatus().Complete)
			f.requireDurable(t, version, m)
		})
	}
}

func TestModifiedDiskFileIsRepairedBeforeTheRelease(t *testing.T) {
	for name, trigger := range map[string]func(*store.Version){"idle": func(*store.Version) {}, "released": (*store.Version).ReleaseMemory} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1)
			bubble.Run(t, func(t *testing.T) {
				f := openMemoryStore(t)
				version := storeModel(t, f.Store, m)
				time.Sleep(time.Minute)
				f.overwriteDiskFile(t, m)
				trigger(version)
				time.Sleep(2 * time.Second)
				f.requireDurable(t, version, m)
			})
		})
	}
}

func TestDiskFileModifiedDuringTheWriteBackIsRepairedBeforeTheRelease(t *testing.T) {
	for name, releaseDelay := range map[string]time.Duration{"released at once": 0, "released later": time.Minute} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1)
			bubble.Run(t, func(t *testing.T) {
				f := openMemoryStore(t)
				version := stageModel(t, f.Store, m)
				writeBlocks(t, version, m, 1)
				time.Sleep(time.Minute)
				f.overwriteDiskFile(t, m)
				writeBlocks(t, version, m, listMissingBlocks(version)...)
				snapshot, err := version.PrepareLoad(t.Context())
				require.NoError(t, err)
				time.Sleep(releaseDelay)
				version.ReleaseMemory()
				f.waitForRelease(t, version)
				require.NoError(t, version.VerifyBlock(1))
				require.NoError(t, snapshot.CheckUnchanged())
			})
		})
	}
}

func TestMemoryCopyStaysWhileTheDiskCorruptsItsWriteBack(t *testing.T) {
	m := newModel(t, 1)
	bubble.Run(t, func(t *testing.T) {
		f := openMemoryStore(t)
		version := f.stageWithoutWriteBack(t, m)
		f.disk.SetFaults(faultdisk.Faults{CorruptWrites: true})
		version.ReleaseMemory()
		time.Sleep(10 * time.Second)
		require.Positive(t, version.GetStatus().MemoryBytes)
		require.True(t, version.GetStatus().Complete)

		f.disk.SetFaults(faultdisk.Faults{})
		f.waitForRelease(t, version)
		f.requireDurable(t, version, m)
	})
}

func TestWriteBackYieldsToTheReadsOfAColdBase(t *testing.T) {
	const sizeBytes, readerCount = 4 << 20, 4
	options := manifest.Options{BlockSize: 128 << 10}
	baseModel := buildModel(t, options, map[string][]byte{weightsPath: generateBytes(1, sizeBytes)})
	m := buildModel(t, options, map[string][]byte{weightsPath: generateBytes(2, sizeBytes)})
	bubble.Run(t, func(t *testing.T) {
		f := openMemoryStore(t)
		base := storeModel(t, f.Store, baseModel)
		base.ReleaseMemory()
		f.waitForRelease(t, base)
		f.disk.SetFaults(faultdisk.Faults{ColdReadBytesPerSecond: sizeBytes / 10, WriteBackBytesPerSecond: sizeBytes / 10})
		version, startTime := stageModel(t, f.Store, m), time.Now()
		var group errgroup.Group
		group.SetLimit(readerCount)
		for index := range m.BlockCount() {
			group.Go(func() error {
				_, err := base.NewBaseReader(0).ReadExtent(m.LocateBlock(index), make([]byte, m.BlockSize()))
				return errors.Join(err, version.WriteBlock(index, m.getBlock(index)))
			})
		}
		require.NoError(t, group.Wait())
		require.Less(t, time.Since(startTime), 11*time.Second, "reading the base takes 10 s, and the write-back as long")
		time.Sleep(10 * time.Second)
		f.requireDurable(t, version, m)
	})
}

// overwriteDiskFile also sets the modification time, because the write can fall in the same tick as the write-back.
func (f *memoryFixture) overwriteDiskFile(t *testing.T, m testModel) {
	t.Helper()
	require.NoError(t, os.WriteFile(f.getDiskPath(m), make([]byte, len(m.contents[weightsPath])), 0o600))
	require.NoError(t, os.Chtimes(f.getDiskPath(m), time.Time{}, time.Now()))
}

func TestPinDefersTheReleaseAndALoadedEngineSurvivesIt(t *testing.T) {
	f, m := openMemoryStore(t), newModel(t, 1)
	version := storeModel(t, f.Store, m)
	unpin := version.PinDirectory()
	snapshot, err := version.PrepareLoad(t.Context())
	require.NoError(t, err)
	loadedPath, memoryPath := filepath.Join(version.Directory(), weightsPath), f.getMemoryPath(t, m)
	version.ReleaseMemory()
	f.requireDurable(t, version, m)
	require.Never(t, func() bool { return snapshot.CheckLoaded() != nil }, 100*time.Millisecond, time.Millisecond)

	unpin()
	waitUntil(t, func() bool { _, err := os.Readlink(memoryPath); return err == nil })
	require.NoError(t, snapshot.CheckUnchanged())
	content, err := os.ReadFile(loadedPath)
	require.NoError(t, err)
	require.Equal(t, m.contents[weightsPath], content)
	require.NoError(t, os.Remove(f.getDiskPath(m)))
	require.Error(t, snapshot.CheckUnchanged())
}

func TestRemovalAndCloseFreeTheMemory(t *testing.T) {
	f, removed, kept := openMemoryStore(t), newModel(t, 1), newModel(t, 2)
	storeModel(t, f.Store, removed)
	f.stageWithoutWriteBack(t, kept)
	paths := []string{f.getMemoryPath(t, removed), f.getMemoryPath(t, kept)}
	require.NoError(t, f.Remove(removed.Digest()))
	waitUntil(t, func() bool { return f.reservedCount.Load() == 1 })
	f.Close()
	require.Zero(t, f.reservedCount.Load())
	for _, path := range paths {
		require.NoFileExists(t, path)
	}
}

func TestSharedFileIsCopiedToMemoryAndNotRewritten(t *testing.T) {
	shared, options := generateBytes(1, 3<<20), manifest.Options{BlockSize: 64 << 10}
	first := buildModel(t, options, map[string][]byte{weightsPath: shared, "config.json": {1}})
	second := buildModel(t, options, map[string][]byte{weightsPath: shared, "config.json": {2}})
	f := openMemoryStore(t)
	f.requireDurable(t, storeModel(t, f.Store, first), first)
	before, err := os.Stat(f.getDiskPath(first))
	require.NoError(t, err)

	version := stageModel(t, f.Store, second)
	require.Equal(t, []int{0}, listMissingBlocks(version))
	completeVersion(t, version, second)
	require.Positive(t, version.GetStatus().MemoryBytes)
	f.requireDurable(t, version, second)
	after, err := os.Stat(f.getDiskPath(first))
	require.NoError(t, err)
	require.Equal(t, before.ModTime(), after.ModTime())
	require.Less(t, f.GetUsedBytes(), int64(2*len(shared)))
}

func TestConcurrentWritesOfOneLargeFileNeedNoSecondHash(t *testing.T) {
	f := openMemoryStore(t)
	m := buildModel(t, manifest.Options{BlockSize: 1 << 20}, map[string][]byte{weightsPath: generateBytes(1, 37<<20+5)})
	version := stageModel(t, f.Store, m)
	var group errgroup.Group
	for index := range 2 * m.BlockCount() {
		group.Go(func() error { return version.WriteBlock(index/2, m.getBlock(index/2)) })
	}
	require.NoError(t, group.Wait())
	completeVersion(t, version, m)
	snapshot, err := version.PrepareLoad(t.Context())
	require.NoError(t, err)
	require.True(t, snapshot.IsInMemory(), "the store's own writes must change no timestamp")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, snapshot.Verify(cancelled), "a scan would report the cancellation")
	require.NoError(t, snapshot.CheckLoaded())
}
