package rolloutpush_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
)

// volatileDisk records the writes that no fsync has covered, so that a power loss can destroy them.
type volatileDisk struct {
	*faultdisk.Disk
	mutex    sync.Mutex
	unsynced map[string][]disk.Range
	isOff    bool
}

type volatileFile struct {
	disk.File
	disk *volatileDisk
	path string
}

func newVolatileDisk() *volatileDisk {
	return &volatileDisk{Disk: faultdisk.New(), unsynced: map[string][]disk.Range{}}
}

func (d *volatileDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.Disk.OpenFile(path, flag)
	return volatileFile{File: file, disk: d, path: path}, err
}

func (f volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.WriteAt(data, offset)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.unsynced[f.path] = append(f.disk.unsynced[f.path], disk.Range{Offset: offset, Length: int64(byteCount)})
	return byteCount, err
}

func (f volatileFile) Sync() error {
	f.disk.mutex.Lock()
	covered := f.disk.unsynced[f.path]
	f.disk.mutex.Unlock()
	err := f.File.Sync()
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.disk.isOff {
		return errors.New("the power is off")
	}
	for index := range covered {
		if err == nil {
			f.disk.unsynced[f.path][index].Length = 0
		}
	}
	return err
}

func (d *volatileDisk) hasUnsyncedWrites() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(d.unsynced))...), func(written disk.Range) bool { return written.Length > 0 })
}

// cutPower makes every later fsync fail, so that a graceful stop saves nothing.
func (d *volatileDisk) cutPower() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isOff = true
}

// destroyUnsyncedWrites follows cutPower and the node's stop.
func (d *volatileDisk) destroyUnsyncedWrites(t *testing.T) {
	for path, ranges := range d.unsynced {
		err := disk.UseFile(disk.System{}, path, os.O_RDWR, func(file disk.File) (err error) {
			for _, lost := range ranges {
				_, writeErr := file.WriteAt(make([]byte, lost.Length), lost.Offset)
				err = errors.Join(err, writeErr)
			}
			return err
		})
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
		}
	}
}
