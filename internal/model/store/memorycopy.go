package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/file/shm"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	// memoryLinkName is the symbolic link, in a version's directory, to the files of its memory copy.
	memoryLinkName = "memory"
	// maxMemoryFileCount keeps the mappings of three versions well below vm.max_map_count.
	maxMemoryFileCount       = 4096
	maxAllocationConcurrency = 8
	// readBackBytes fits in a core's cache.
	readBackBytes = 64 << 10
)

// MemoryOptions make a store write each new version to shared memory, and from there to the disk.
// A verified memory copy is complete, and stays until Version.ReleaseMemory.
type MemoryOptions struct {
	// Owner is part of the name of each directory in shared memory.
	Owner core.Role
	// Reserve returns nil if the version must not use memory. The store calls release when it frees that memory.
	Reserve func(ctx context.Context, m *manifest.Manifest) (release func())
}

// EnableMemory must precede the first call of Stage. It frees the memory that a killed process has left.
func (s *Store) EnableMemory(options MemoryOptions) {
	s.memory = options
	shm.RemoveOrphans(string(options.Owner))
}

// reserveMemory returns nil unless a new version may use memory. One that has files on the disk continues there.
func (s *Store) reserveMemory(ctx context.Context, m *manifest.Manifest) (release func()) {
	if s.memory.Reserve == nil {
		return nil
	}
	if _, err := s.options.FS.Stat(filepath.Join(s.getVersionDirectory(m.Digest()), filesDirectoryName)); err == nil {
		return nil
	}
	return s.memory.Reserve(ctx, m)
}

var errMemoryReleased = errors.New("the version's copy in memory was released")

// memoryCopy does the I/O on a version's files in shared memory.
type memoryCopy struct {
	manifest  *manifest.Manifest
	directory *shm.Directory
	// metadata predates the first block, so while it is unchanged, no other process has written a file.
	metadata           *fileMetadata
	releaseReservation func()
	buffers            bufferpool.Pool
	// diskMetadata is set before an undamaged copy is released.
	diskMetadata atomic.Pointer[fileMetadata]

	// mutex is held for reading during each access to files, which is nil after close.
	mutex sync.RWMutex
	files []shm.File
}

func (c *memoryCopy) createFiles(owner core.Role, stored *fileSet) (err error) {
	if fileCount := len(c.manifest.Files()); fileCount > maxMemoryFileCount {
		return fmt.Errorf("the version has %d files, and the limit is %d", fileCount, maxMemoryFileCount)
	}
	if c.directory, err = shm.CreateDirectory(string(owner)); err != nil {
		return err
	}
	paths := &fileSet{fs: disk.System{}, directory: c.directory.Path, manifest: c.manifest}
	for fileIndex, file := range c.manifest.Files() {
		created, err := stored.fs.CreateMemoryFile(paths.getPath(fileIndex), file.Size, c.manifest.TotalBytes())
		if err != nil {
			return err
		}
		c.files = append(c.files, created)
	}
	if c.metadata, err = readFileMetadata(paths); err != nil {
		return err
	}
	return os.Symlink(filepath.Join(c.directory.Path, filesDirectoryName), filepath.Join(stored.directory, memoryLinkName))
}

func (c *memoryCopy) useFile(fileIndex int, use func(shm.File) error) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.files == nil {
		return errMemoryReleased
	}
	return use(c.files[fileIndex])
}

// allocateAll allocates the memory ahead of the writes. It stops at an error, which a write reports if it persists.
func (c *memoryCopy) allocateAll(ctx context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxAllocationConcurrency))
	for fileIndex, file := range c.manifest.Files() {
		for offset := int64(0); offset < file.Size && ctx.Err() == nil; offset += shm.AllocationBytes {
			group.Go(func() error {
				return c.useFile(fileIndex, func(file shm.File) error { return file.Allocate(offset) })
			})
		}
	}
	_ = group.Wait()
}

func (c *memoryCopy) readExtent(extent manifest.Extent, buffer []byte) error {
	return c.useFile(extent.FileIndex, func(file shm.File) error {
		_, err := file.ReadAt(buffer[:extent.Length], extent.Offset)
		return err
	})
}

// writeBlock stores verified data, and compares what the pages then hold with it. That replaces a second hash.
func (c *memoryCopy) writeBlock(index int, data []byte) error {
	extent := c.manifest.LocateBlock(index)
	stored := c.buffers.GetBuffer(readBackBytes)
	defer c.buffers.PutBuffer(stored)
	return c.useFile(extent.FileIndex, func(file shm.File) error {
		for start := 0; start < len(data); start += readBackBytes {
			segment, offset := data[start:min(start+readBackBytes, len(data))], extent.Offset+int64(start)
			if _, err := file.WriteAt(segment, offset); err != nil {
				return err
			}
			if _, err := file.ReadAt(stored[:len(segment)], offset); err != nil || !bytes.Equal(stored[:len(segment)], segment) {
				return describeBlockError(c.manifest, index, cmp.Or(err, errors.New("memory does not hold the bytes that were written")))
			}
		}
		return nil
	})
}

// close frees the memory that is left, and deletes the directory.
func (c *memoryCopy) close() {
	c.unmapFiles()
	if c.directory != nil {
		c.directory.Remove()
		c.directory = nil
	}
}

// unmapFiles ends all access to the files, and releases the reservation, if it has not done so yet.
func (c *memoryCopy) unmapFiles() {
	c.mutex.Lock()
	files := c.files
	c.files = nil
	c.mutex.Unlock()
	if files == nil {
		return
	}
	c.buffers.Clear()
	// A successor allocates as fast as this frees, so it need not wait.
	c.releaseReservation()
	for _, file := range files {
		_ = file.Close() // The mapping is valid.
	}
}
