package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// volatileDisk records the least that POSIX guarantees after a power loss: each
// file's content and each directory's entries as of their own last fsync.
type volatileDisk struct {
	*faultdisk.Disk

	mutex       sync.Mutex
	files       map[string][]byte
	directories map[string][]os.DirEntry
}

type volatileFile struct {
	disk.File
	disk *volatileDisk
	path string
}

func newVolatileDisk() *volatileDisk {
	return &volatileDisk{Disk: faultdisk.New(), files: map[string][]byte{}, directories: map[string][]os.DirEntry{}}
}

func (d *volatileDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.Disk.OpenFile(path, flag)
	return volatileFile{File: file, disk: d, path: path}, err
}

func (f volatileFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	info, err := f.Stat()
	if err == nil && info.IsDir() {
		f.disk.directories[f.path], err = os.ReadDir(f.path)
	} else if err == nil {
		f.disk.files[f.path], err = os.ReadFile(f.path)
	}
	return err
}

// openAfterPowerLoss opens a store on a copy of the durable part of directory.
func (d *volatileDisk) openAfterPowerLoss(t *testing.T, directory string) *store.Store {
	t.Helper()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	destination := t.TempDir()
	require.NoError(t, d.copyDurableTree(directory, destination))
	return openStore(t, destination, store.Options{})
}

func (d *volatileDisk) copyDurableTree(source, destination string) error {
	err := os.MkdirAll(destination, 0o700)
	for _, entry := range d.directories[source] {
		from, to := filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())
		if entry.IsDir() {
			err = errors.Join(err, d.copyDurableTree(from, to))
		} else {
			err = errors.Join(err, os.WriteFile(to, d.files[from], 0o600))
		}
	}
	return err
}

func (d *volatileDisk) countSyncedPaths() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.files) + len(d.directories)
}

func TestCompleteVersionSurvivesPowerLoss(t *testing.T) {
	m := newModel(t, 1)
	for name, damage := range listDamageCases() {
		t.Run("also after repair of "+name, func(t *testing.T) {
			t.Parallel()
			directory, fileSystem := t.TempDir(), newVolatileDisk()
			requireDurable := func() {
				recovered := fileSystem.openAfterPowerLoss(t, directory)
				require.Len(t, recovered.List(), 1)
				require.Empty(t, listMissingBlocks(stageModel(t, recovered, m)))
			}
			version := storeModel(t, openStore(t, directory, store.Options{FS: fileSystem}), m)
			requireDurable()

			path := filepath.Join(version.Directory(), damage.path)
			require.NoError(t, damage.apply(path))
			require.NoError(t, disk.SyncPath(fileSystem, filepath.Dir(path)))
			_ = disk.SyncPath(fileSystem, path) // The damage may have deleted path.
			require.NoError(t, version.Reverify(t.Context()))
			completeVersion(t, version, m)
			requireDurable()
		})
	}
}

// A process that crashed before its fsync leaves correct data in the page cache
// only, so a rehash alone must not make the version complete.
func TestRehashedVersionIsSyncedBeforeCompletion(t *testing.T) {
	directory, m := t.TempDir(), newModel(t, 1)
	crashed := openStore(t, directory, store.Options{})
	storeModel(t, crashed, m)
	crashed.Close()

	fileSystem := newVolatileDisk()
	storeModel(t, openStore(t, directory, store.Options{FS: fileSystem}), m)
	require.Empty(t, listMissingBlocks(stageModel(t, fileSystem.openAfterPowerLoss(t, directory), m)))
}

func TestPowerLossDuringTransferKeepsSyncedBlocks(t *testing.T) {
	directory, fileSystem := t.TempDir(), newVolatileDisk()
	m := buildModel(t, manifest.Options{BlockSize: 1 << 20}, map[string][]byte{"a": generateBytes(1, 5<<20), "b": generateBytes(2, 3<<20)})
	s := openStore(t, directory, store.Options{FS: fileSystem})
	version := stageModel(t, s, m)
	writeBlocks(t, version, m, 0, 1, 2, 7)
	// The manifest, two files and four directories are synced before the last block.
	waitUntil(t, func() bool { return fileSystem.countSyncedPaths() == 7 })
	writeBlocks(t, version, m, 3)
	require.Equal(t, []int{3, 4, 5, 6}, listMissingBlocks(stageModel(t, fileSystem.openAfterPowerLoss(t, directory), m)))

	completeVersion(t, version, m)
	require.Empty(t, listMissingBlocks(stageModel(t, fileSystem.openAfterPowerLoss(t, directory), m)))
}
