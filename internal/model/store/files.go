package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	// maxOpenFileCount bounds the idle descriptors of one version.
	maxOpenFileCount = 64
	// syncConcurrency lets the file system merge several fsyncs into one commit.
	syncConcurrency = 16
)

// fileSet does the I/O on one version's directory.
type fileSet struct {
	fs        disk.FS
	directory string
	manifest  *manifest.Manifest

	mutex sync.Mutex
	// handles caches open files by index, and is nil after close.
	handles map[int]*fileHandle
}

type fileHandle struct {
	disk.File
	// referenceCount counts the operations in progress, plus 1 while cached.
	referenceCount int
}

// classifyError makes the operating system's disk-full errors match ErrNoSpace.
func classifyError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}

func (f *fileSet) getPath(fileIndex int) string {
	return filepath.Join(f.directory, filesDirectoryName, f.manifest.Files()[fileIndex].Path)
}

// createAll writes the manifest and gives every file its size. It changes
// nothing that is already correct.
func (f *fileSet) createAll(ctx context.Context) error {
	if _, err := readManifest(f.fs, f.directory, f.manifest.Digest()); err != nil {
		if err := f.fs.MkdirAll(f.directory); err != nil {
			return err
		}
		if err := disk.WriteFile(f.fs, filepath.Join(f.directory, manifestFileName), f.manifest.Bytes()); err != nil {
			return err
		}
	}
	for fileIndex, file := range f.manifest.Files() {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := disk.AllocateFile(f.fs, f.getPath(fileIndex), file.Size); err != nil {
			return err
		}
	}
	return nil
}

// findLostBlocks returns the blocks that lie past the end of their file on
// disk, and whether the manifest and every file's size are correct.
func (f *fileSet) findLostBlocks() (lostRanges []manifest.BlockRange, isIntact bool) {
	_, err := readManifest(f.fs, f.directory, f.manifest.Digest())
	isIntact = err == nil
	for fileIndex, file := range f.manifest.Files() {
		var size int64
		info, err := f.fs.Stat(f.getPath(fileIndex))
		if err == nil {
			size = info.Size()
		}
		isIntact = isIntact && err == nil && size == file.Size
		if size < file.Size {
			blocks := f.manifest.BlocksOfFile(fileIndex)
			blocks.Start += int(size / int64(f.manifest.BlockSize()))
			lostRanges = append(lostRanges, blocks)
		}
	}
	return lostRanges, isIntact
}

// listAllPaths returns everything that must be fsynced for the version to
// survive a power loss: the manifest, the files, and their directories up to
// the data directory.
func (f *fileSet) listAllPaths() []string {
	dataDirectory := filepath.Dir(filepath.Dir(f.directory))
	paths := map[string]bool{dataDirectory: true, filepath.Join(f.directory, manifestFileName): true}
	for fileIndex := range f.manifest.Files() {
		for path := f.getPath(fileIndex); !paths[path]; path = filepath.Dir(path) {
			paths[path] = true
		}
	}
	return slices.Collect(maps.Keys(paths))
}

func (f *fileSet) syncPaths(paths []string) error {
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	for _, path := range paths {
		group.Go(func() error { return disk.SyncPath(f.fs, path) })
	}
	return group.Wait()
}

func (f *fileSet) readExtent(extent manifest.Extent, buffer []byte) error {
	return f.useFile(extent.FileIndex, func(file disk.File) error {
		_, err := file.ReadAt(buffer[:extent.Length], extent.Offset)
		return err
	})
}

func (f *fileSet) writeExtent(extent manifest.Extent, data []byte) error {
	return f.useFile(extent.FileIndex, func(file disk.File) error {
		_, err := file.WriteAt(data, extent.Offset)
		return err
	})
}

// mayHaveData reports whether the extent's file opens and the extent is no hole.
func (f *fileSet) mayHaveData(extent manifest.Extent) bool {
	var isHole bool
	err := f.useFile(extent.FileIndex, func(file disk.File) error {
		isHole = file.IsHole(extent.Offset, int64(extent.Length))
		return nil
	})
	return err == nil && !isHole
}

func (f *fileSet) useFile(fileIndex int, use func(disk.File) error) error {
	handle, err := f.acquireHandle(fileIndex)
	if err != nil {
		return err
	}
	err = use(handle.File)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	handle.release()
	return err
}

func (f *fileSet) acquireHandle(fileIndex int) (*fileHandle, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.handles == nil {
		return nil, ErrClosed
	}
	handle := f.handles[fileIndex]
	if handle == nil {
		file, err := f.fs.OpenFile(f.getPath(fileIndex), os.O_RDWR)
		if err != nil {
			return nil, err
		}
		f.evictHandlesLocked(maxOpenFileCount - 1)
		handle = &fileHandle{File: file, referenceCount: 1}
		f.handles[fileIndex] = handle
	}
	handle.referenceCount++
	return handle, nil
}

func (h *fileHandle) release() {
	if h.referenceCount--; h.referenceCount == 0 {
		_ = h.Close() // Durability depends on the result of fsync, not of close.
	}
}

func (f *fileSet) evictHandlesLocked(keepCount int) {
	for fileIndex, handle := range f.handles {
		if len(f.handles) <= keepCount {
			return
		}
		delete(f.handles, fileIndex)
		handle.release()
	}
}

// evictHandles makes later operations open their files by path, so that they
// notice a file that was deleted or replaced.
func (f *fileSet) evictHandles() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.evictHandlesLocked(0)
}

func (f *fileSet) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.evictHandlesLocked(0)
	f.handles = nil
}
