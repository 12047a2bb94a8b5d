package disk

import (
	"errors"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/file/shm"
)

// The group may read staged files, so that an engine can run as another user.
const (
	fileMode      = 0o640
	directoryMode = 0o750
)

// System is the operating system's file system.
type System struct{}

// OpenFile implements FS.
func (System) OpenFile(path string, flag int) (File, error) {
	file, err := os.OpenFile(path, flag, fileMode)
	if err != nil {
		return nil, err
	}
	return &systemFile{File: file}, nil
}

// Stat implements FS.
func (System) Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }

// ReadDir implements FS.
func (System) ReadDir(path string) ([]fs.DirEntry, error) { return os.ReadDir(path) }

// MkdirAll implements FS.
func (System) MkdirAll(path string) error { return os.MkdirAll(path, directoryMode) }

// Rename implements FS.
func (System) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Link implements FS.
func (System) Link(existingPath, newPath string) error { return os.Link(existingPath, newPath) }

// RemoveAll implements FS.
func (System) RemoveAll(path string) error { return os.RemoveAll(path) }

// GetFreeBytes implements FS.
func (System) GetFreeBytes(path string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(path, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return int64(stat.Bavail * uint64(stat.Bsize)), nil
}

// CreateMemoryFile implements FS.
func (System) CreateMemoryFile(path string, size, groupBytes int64) (shm.File, error) {
	return shm.CreateFile(path, size, groupBytes)
}

type systemFile struct {
	*os.File
	writeMutex sync.Mutex
}

// WriteAt lets concurrent writers sleep. The kernel serializes them too, but by
// spinning, which is costly when pages are slow to allocate (journal/worker-intake.md).
func (f *systemFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.File.WriteAt(data, offset)
}

func (f *systemFile) Reserve(reserved Range) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return reserveSpace(f.File, reserved)
}

func (f *systemFile) Evict(evicted Range) { evictRange(f.File, evicted) }

func (f *systemFile) IsHole(offset, length int64) bool {
	dataOffset, err := f.Seek(offset, unix.SEEK_DATA)
	return errors.Is(err, unix.ENXIO) || err == nil && dataOffset >= offset+length
}

func (f *systemFile) CloneRange(sourcePath string, sourceRange Range, offset int64) error {
	source, err := os.OpenFile(sourcePath, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	return errors.Join(cloneRange(f.File, source, sourceRange, offset), source.Close())
}

func (f *systemFile) ListSharedRanges() []Range { return listSharedRanges(f.File) }
