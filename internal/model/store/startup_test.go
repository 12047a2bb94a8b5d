package store_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// blockingDisk blocks reservations and deletions until released is closed.
type blockingDisk struct {
	disk.System
	freeBytes int64
	released  <-chan struct{}
}

type blockingFile struct {
	disk.File
	released <-chan struct{}
}

func (d blockingDisk) GetFreeBytes(string) (int64, error) { return d.freeBytes, nil }

func (d blockingDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.System.OpenFile(path, flag)
	return blockingFile{File: file, released: d.released}, err
}

func (d blockingDisk) RemoveAll(path string) error {
	<-d.released
	return os.RemoveAll(path)
}

func (f blockingFile) Reserve(disk.Range) error {
	<-f.released
	return nil
}

func TestTransferWaitsForNeitherReservationNorDeletion(t *testing.T) {
	directory, older, newer := t.TempDir(), newModel(t, 1), newModel(t, 2)
	s := openStore(t, directory, store.Options{})
	storeModel(t, s, older)
	s.Close()
	s = openStore(t, directory, store.Options{FS: blockingDisk{freeBytes: newer.TotalBytes(), released: t.Context().Done()}})
	require.NoError(t, s.Remove(older.Digest()))
	version := stageModel(t, s, newer)
	writeBlocks(t, version, newer, 0, 5)
	require.True(t, version.HasBlock(5))
}

func TestSpaceThatIsNotYetReservedIsNotGivenToAnotherVersion(t *testing.T) {
	first, second := newModel(t, 1), newModel(t, 2)
	s := openStore(t, t.TempDir(), store.Options{FS: blockingDisk{freeBytes: first.TotalBytes(), released: t.Context().Done()}})
	stageModel(t, s, first)
	_, err := s.Stage(t.Context(), second.Digest(), second.Bytes())
	require.ErrorIs(t, err, store.ErrNoSpace)
}

func TestScratchFileYieldsItsSpaceToAVersion(t *testing.T) {
	first, second := newModel(t, 1), newModel(t, 2)
	s := openStore(t, t.TempDir(), store.Options{QuotaBytes: 2 * first.TotalBytes()})
	storeModel(t, s, first)
	file, capacity, err := s.OpenScratchFile(1 << 30)
	require.NoError(t, err)
	require.Equal(t, first.TotalBytes()/2, capacity)
	storeModel(t, s, second)
	_, err = file.WriteAt([]byte{1}, 0)
	require.ErrorIs(t, err, os.ErrClosed)
}

func TestLoadAfterRestartTakesOneReadOfItsVersion(t *testing.T) {
	const blockCount = 200
	directory := t.TempDir()
	s := openStore(t, directory, store.Options{})
	var m testModel
	for seed := range byte(2) {
		m = buildModel(t, manifest.Options{BlockSize: blockSize}, map[string][]byte{"weights": generateBytes(seed, blockCount*blockSize)})
		storeModel(t, s, m)
	}
	s.Close()
	for name, verify := range map[string]func(*testing.T, *store.Version, *store.Snapshot){
		"unlocked": func(t *testing.T, _ *store.Version, snapshot *store.Snapshot) {
			require.NoError(t, snapshot.Verify(t.Context()))
		},
		"locked": func(t *testing.T, version *store.Version, snapshot *store.Snapshot) {
			defer version.PinDirectory()()
			var lockedBytes atomic.Int64
			require.NoError(t, snapshot.LockAndVerify(t.Context(), func(extent manifest.Extent) error {
				lockedBytes.Add(int64(extent.Length))
				return nil
			}))
			require.Equal(t, m.TotalBytes(), lockedBytes.Load())
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				fileSystem, startTime := &serialDisk{}, time.Now()
				s := openStore(t, directory, store.Options{FS: fileSystem})
				version, _ := s.Lookup(m.Digest())
				snapshot, err := version.PrepareLoad(t.Context())
				require.NoError(t, err)
				require.Zero(t, time.Since(startTime))
				verify(t, version, snapshot)
				require.NoError(t, version.WaitComplete(t.Context()))
				require.NoError(t, snapshot.CheckLoaded())
				require.InDelta(t, blockCount+5, time.Since(startTime).Seconds(), 5)
			})
		})
	}
}

func TestLoadAfterRestartRejectsCorruptAndPartialVersions(t *testing.T) {
	directory, corrupt, partial := t.TempDir(), newModel(t, 1), newModel(t, 2)
	s := openStore(t, directory, store.Options{})
	storeModel(t, s, corrupt)
	writeBlocks(t, stageModel(t, s, partial), partial, 0, 1)
	s.Close()
	require.NoError(t, faultdisk.CorruptVersion(directory, corrupt.Digest(), 1))
	bubble.Run(t, func(t *testing.T) {
		s := openStore(t, directory, store.Options{FS: &serialDisk{}})
		version, _ := s.Lookup(corrupt.Digest())
		snapshot, err := version.PrepareLoad(t.Context())
		require.NoError(t, err)
		require.False(t, version.GetStatus().Complete)
		require.ErrorIs(t, snapshot.Verify(t.Context()), store.ErrCorrupt)
		for _, version := range s.List() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			_, err := version.PrepareLoad(ctx)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.Equal(t, []int{0}, listMissingBlocks(version))
	})
}

// serialDisk reads one block of weights in each second.
type serialDisk struct {
	disk.System
	mutex     sync.Mutex
	busyUntil time.Time
}

type serialFile struct {
	disk.File
	disk *serialDisk
}

func (d *serialDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.System.OpenFile(path, flag)
	if filepath.Base(path) == "manifest" {
		return file, err
	}
	return serialFile{File: file, disk: d}, err
}

func (f serialFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	delay := max(time.Until(f.disk.busyUntil), 0) + time.Second
	f.disk.busyUntil = time.Now().Add(delay)
	f.disk.mutex.Unlock()
	time.Sleep(delay)
	return f.File.ReadAt(buffer, offset)
}

// readOnlyDisk refuses to open a file for writing.
type readOnlyDisk struct{ disk.System }

func (d readOnlyDisk) OpenFile(path string, flag int) (disk.File, error) {
	if flag != os.O_RDONLY {
		return nil, &os.PathError{Op: "open", Path: path, Err: syscall.EROFS}
	}
	return d.System.OpenFile(path, flag)
}

func TestCompleteVersionLoadsFromAReadOnlyDisk(t *testing.T) {
	directory, stored := t.TempDir(), newModel(t, 1)
	s := openStore(t, directory, store.Options{})
	storeModel(t, s, stored)
	s.Close()
	version, isFound := openStore(t, directory, store.Options{FS: readOnlyDisk{}}).Lookup(stored.Digest())
	require.True(t, isFound)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, version.WaitComplete(ctx))
	snapshot, err := version.PrepareLoad(ctx)
	require.NoError(t, err)
	require.NoError(t, snapshot.Verify(ctx))
}
