package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// syncConcurrency lets the file system merge several fsyncs into one commit.
const syncConcurrency = 16

// fileSet does the I/O on one version's directory.
type fileSet struct {
	fs        disk.FS
	directory string
	manifest  *manifest.Manifest
	handles   *handleCache
	closed    atomic.Bool
}

// classifyError makes the operating system's disk-full errors match ErrNoSpace.
func classifyError(err error) error {
	if disk.IsFull(err) && !errors.Is(err, ErrNoSpace) {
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
		if err := disk.CreateSparseFile(f.fs, f.getPath(fileIndex), file.Size); err != nil {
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
		group.Go(func() error {
			return f.handles.useTransientSlot(func() error { return disk.SyncPath(f.fs, path) })
		})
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

// hasCorrectBlock reads a block into buffer, and compares it with the manifest.
func (f *fileSet) hasCorrectBlock(index int, buffer []byte) bool {
	extent := f.manifest.LocateBlock(index)
	err := f.readExtent(extent, buffer)
	return err == nil && f.manifest.MatchesBlock(index, buffer[:extent.Length])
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
	return f.handles.useFile(handleKey{files: f, fileIndex: fileIndex}, use)
}

// evictHandles makes later operations open their files by path, so that they
// notice a file that was deleted or replaced.
func (f *fileSet) evictHandles() { f.handles.evictFiles(f) }

func (f *fileSet) close() {
	f.closed.Store(true)
	f.evictHandles()
}
