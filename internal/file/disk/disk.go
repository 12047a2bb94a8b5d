// Package disk abstracts the file system operations of the version store, so
// that tests and the lab can substitute a full, slow or corrupting disk.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/dustin/go-humanize"

	"github.com/gulmora/gulmora/internal/file/shm"
)

// ErrNoSpace means that data does not fit on a disk.
var ErrNoSpace = errors.New("not enough disk space")

// IsFull reports whether err is ErrNoSpace, or one of the operating system's equivalents.
func IsFull(err error) bool {
	return errors.Is(err, ErrNoSpace) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// FS is a file system. Paths are those of the operating system.
type FS interface {
	// OpenFile takes the flags of os.OpenFile.
	OpenFile(path string, flag int) (File, error)
	Stat(path string) (fs.FileInfo, error)
	ReadDir(path string) ([]fs.DirEntry, error)
	MkdirAll(path string) error
	Rename(oldPath, newPath string) error
	// Link creates a hard link.
	Link(existingPath, newPath string) error
	RemoveAll(path string) error
	// GetFreeBytes returns the space available on the file system of path.
	GetFreeBytes(path string) (int64, error)
	// CreateMemoryFile is shm.CreateFile.
	CreateMemoryFile(path string, size, groupBytes int64) (shm.File, error)
}

// File is an open file or directory. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (fs.FileInfo, error)
	Sync() error
	Truncate(size int64) error
	// Reserve allocates the space of a range inside the file, where the file system
	// supports that. It preserves the content.
	Reserve(Range) error
	// Evict advises the system to drop a range from the page cache. Pages that are
	// dirty or mapped stay, and the content never changes.
	Evict(Range)
	// IsHole reports whether the range is known never to have been written.
	IsHole(offset, length int64) bool
	// CloneRange makes the bytes at offset share their storage with a range of
	// another file, until either is written.
	CloneRange(sourcePath string, sourceRange Range, offset int64) error
	// ListSharedRanges returns the ranges of the device that the file shares with clones.
	ListSharedRanges() []Range
}

// Range is a run of bytes in a file or on a device.
type Range struct{ Offset, Length int64 }

// UseFile opens path, calls use, and closes the file.
func UseFile(fileSystem FS, path string, flag int, use func(File) error) error {
	file, err := fileSystem.OpenFile(path, flag)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// CheckFreeSpace returns ErrNoSpace if directory cannot hold neededBytes more.
func CheckFreeSpace(fileSystem FS, directory string, neededBytes int64) error {
	freeBytes, err := fileSystem.GetFreeBytes(directory)
	if err != nil || neededBytes <= freeBytes {
		return err
	}
	return fmt.Errorf("%w: %s is needed, and %s has %s free",
		ErrNoSpace, humanize.Bytes(uint64(neededBytes)), directory, humanize.Bytes(uint64(freeBytes)))
}

// CreateSparseFile creates a file and its directories if they are absent, and sets
// the file's size if it differs.
func CreateSparseFile(fileSystem FS, path string, size int64) error {
	if err := fileSystem.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return UseFile(fileSystem, path, os.O_RDWR|os.O_CREATE, func(file File) error {
		if info, err := file.Stat(); err != nil || info.Size() == size {
			return err
		}
		return file.Truncate(size)
	})
}

// SyncPath makes a file's content or a directory's entries durable.
func SyncPath(fileSystem FS, path string) error {
	return UseFile(fileSystem, path, os.O_RDONLY, File.Sync)
}

// ReadFile returns at most the first sizeLimit bytes of a file.
func ReadFile(fileSystem FS, path string, sizeLimit int64) (content []byte, err error) {
	err = UseFile(fileSystem, path, os.O_RDONLY, func(file File) error {
		content, err = io.ReadAll(io.NewSectionReader(file, 0, sizeLimit))
		return err
	})
	return content, err
}

// WriteFile replaces a file's content, without making it durable.
func WriteFile(fileSystem FS, path string, content []byte) error {
	return UseFile(fileSystem, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, func(file File) error {
		_, err := file.WriteAt(content, 0)
		return err
	})
}

// ReplaceFile replaces a file's content atomically and durably. Calls for one
// path must not be concurrent.
func ReplaceFile(fileSystem FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	if err := WriteFile(fileSystem, temporaryPath, content); err != nil {
		return err
	}
	if err := SyncPath(fileSystem, temporaryPath); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncPath(fileSystem, filepath.Dir(path))
}
