package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// ErrMissing means that a block was requested which is not verified.
var ErrMissing = errors.New("block is not stored")

// needsFetch reports whether err means that a block must be written again.
func needsFetch(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrMissing) }

// blockReader reads a version's blocks, and reports those that it finds corrupt.
type blockReader struct {
	manifest *manifest.Manifest
	files    *fileSet
	table    *blockTable
	faults   *faultRecorder
	codedLog *codedLog
	budget   *scanBudget
	// memory is nil if the version never had a memory copy.
	memory *memoryCopy
}

// ReadBlock reads a verified block into the start of buffer, without hashing
// it. A block that the disk has lost becomes missing.
func (r *blockReader) ReadBlock(index int, buffer []byte) error {
	if err := checkBlockIndex(r.manifest, index); err != nil {
		return err
	}
	return r.ReadBlockAt(index, 0, buffer[:r.manifest.BlockLength(index)])
}

// ReadBlockAt is ReadBlock for the len(buffer) bytes at offset in the block.
func (r *blockReader) ReadBlockAt(index, offset int, buffer []byte) error {
	if err := checkBlockIndex(r.manifest, index); err != nil {
		return err
	}
	extent := r.manifest.LocateBlock(index)
	if offset < 0 || offset+len(buffer) > extent.Length {
		return describeBlockError(r.manifest, index, fmt.Errorf("%d bytes at offset %d are outside the block", len(buffer), offset))
	}
	extent.Offset, extent.Length = extent.Offset+int64(offset), len(buffer)
	if !r.table.HasExtent(extent) {
		return describeBlockError(r.manifest, index, ErrMissing)
	}
	return r.classifyReadError(index, r.readStoredExtent(extent, buffer))
}

// readStoredExtent reads each block of a valid extent from memory or the coded log if it is there, and otherwise from its file.
func (r *blockReader) readStoredExtent(extent manifest.Extent, buffer []byte) error {
	if r.table.usesOnlyFiles() {
		return r.files.readExtent(extent, buffer)
	}
	blocks, _ := r.manifest.FindBlocks(extent)
	for index := blocks.Start; index < blocks.End; index++ {
		part := r.manifest.LocateBlock(index)
		start, end := max(part.Offset, extent.Offset), min(part.Offset+int64(part.Length), extent.Offset+int64(extent.Length))
		if err := r.readPart(index, start-part.Offset, buffer[start-extent.Offset:end-extent.Offset]); err != nil {
			return err
		}
	}
	return nil
}

// readPart reads the bytes at offset in a block. The write-back may move the block to its file meanwhile.
func (r *blockReader) readPart(index int, offset int64, buffer []byte) error {
	part := r.manifest.LocateBlock(index)
	part.Offset, part.Length = part.Offset+offset, len(buffer)
	if r.table.isInMemory(index) {
		if err := r.memory.readExtent(part, buffer); !errors.Is(err, errMemoryReleased) {
			return err
		}
	} else if r.table.IsLogged(index) {
		if err := r.codedLog.readPart(index, offset, buffer); err == nil || !r.table.isWritten(index) {
			return err
		}
	}
	return r.files.readExtent(part, buffer)
}

// classifyReadError makes a block missing if it cannot be read, unless the process merely lacks a resource.
func (r *blockReader) classifyReadError(index int, err error) error {
	isTransient := func(target error) bool { return errors.Is(err, target) }
	if err == nil || slices.ContainsFunc([]error{ErrClosed, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, isTransient) {
		return err
	}
	return r.faults.recordCorruption(index, fmt.Errorf("%w: %w", ErrCorrupt, err))
}

// VerifyBlock rehashes a verified block. If it is corrupt, it becomes missing
// and the error matches ErrCorrupt.
func (r *blockReader) VerifyBlock(index int) error {
	return r.readVerifiedBlock(index, make([]byte, r.manifest.BlockSize()))
}

// readVerifiedBlock is ReadBlock followed by a check of the bytes that it read.
func (r *blockReader) readVerifiedBlock(index int, buffer []byte) error {
	if err := r.ReadBlock(index, buffer); err != nil {
		return err
	}
	if !r.manifest.MatchesBlock(index, buffer[:r.manifest.BlockLength(index)]) {
		return r.faults.recordCorruption(index, ErrCorrupt)
	}
	if r.table.isPending(index) {
		r.table.resolveBlock(index, true)
	}
	return nil
}

// ReadFile returns the verified content of a file of the manifest. The caller
// checks the file's size first. It finds all corrupt blocks, so that they are fetched together.
func (r *blockReader) ReadFile(filePath string) ([]byte, error) {
	fileIndex, found := r.manifest.FindFile(filePath)
	if !found {
		return nil, &fs.PathError{Op: "read", Path: filePath, Err: fs.ErrNotExist}
	}
	content, blocks := make([]byte, r.manifest.Files()[fileIndex].Size), r.manifest.BlocksOfFile(fileIndex)
	var err error
	for index := blocks.Start; index < blocks.End; index++ {
		err = cmp.Or(err, r.readVerifiedBlock(index, content[(index-blocks.Start)*r.manifest.BlockSize():]))
	}
	if err != nil {
		return nil, err
	}
	return content, nil
}

// Files implements manifest.ModelReader.
func (r *blockReader) Files() []manifest.File { return r.manifest.Files() }

// ReadExtent implements manifest.ModelReader. It does not hash the data. The
// error matches ErrMissing if the extent has a block that is not stored. A block that the disk has lost becomes missing.
func (r *blockReader) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	if !r.table.HasExtent(extent) {
		return nil, fmt.Errorf("version %s, extent %+v: %w", r.manifest.Digest().Short(), extent, ErrMissing)
	}
	err := r.readStoredExtent(extent, buffer)
	if err != nil {
		blocks, _ := r.manifest.FindBlocks(extent)
		for index := blocks.Start; index < blocks.End; index++ {
			if blockErr := r.VerifyBlock(index); blockErr != nil {
				err = blockErr
			}
		}
	}
	return buffer[:extent.Length], err
}

// beginDiskRead begins a foreground read, unless the version is read from memory.
func (r *blockReader) beginDiskRead() (endRead func()) {
	if r.table.isMemoryLoadable() {
		return func() {}
	}
	return r.budget.beginForegroundRead()
}

// NewBaseReader returns the reader for decoding blocks against the version, on a machine with
// memoryBytes of memory. Unless that can cache it, its successor and the coded blocks, the
// reader evicts what it has read, and the successor reuses those pages (journal/full-size.md).
func (r *blockReader) NewBaseReader(memoryBytes int64) manifest.ModelReader {
	const cachedCopyCount = 3
	return baseReader{blockReader: r, evictsPages: r.manifest.TotalBytes() > memoryBytes/cachedCopyCount}
}

type baseReader struct {
	*blockReader
	evictsPages bool
}

// ReadExtent has precedence on the disk, where a write-back would halve the rate of the transfer.
func (r baseReader) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	defer r.beginDiskRead()()
	data, err := r.blockReader.ReadExtent(extent, buffer)
	if err != nil || !r.evictsPages {
		return data, err
	}
	return data, r.files.useFile(extent.FileIndex, func(file disk.File) error {
		file.Evict(disk.Range{Offset: extent.Offset, Length: int64(extent.Length)})
		return nil
	})
}
