package store

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// timestampResolution exceeds the kernel's tick, within which a second write may leave a file's timestamps unchanged.
const timestampResolution = 20 * time.Millisecond

// diskCopyVerifier checks the files that a memory copy is written to. They replace it under a running engine, which no load verifies.
type diskCopyVerifier struct {
	files   *fileSet
	table   *blockTable
	faults  *faultRecorder
	layout  *fileLayout
	scanner *blockScanner
}

// verifyChangedFiles hashes each completely written file that differs from verified, and then records it there. The write-back's
// own writes hide those of another process, so only metadata from after the last one, and from before the hash, proves anything.
// It must not be concurrent with those writes. It reports whether verified describes every file.
func (c diskCopyVerifier) verifyChangedFiles(ctx context.Context, verified *fileMetadata) (isComplete bool) {
	changed := c.listChangedFiles(verified)
	if len(changed) > 0 {
		_ = c.layout.repair(ctx) // A failure is in Status.Err.
		c.verifyFiles(ctx, changed, verified)
	}
	return len(verified.files) == len(c.files.manifest.Files())
}

// listChangedFiles removes the changed files from verified, and returns the indexes of those that are completely written.
func (c diskCopyVerifier) listChangedFiles(verified *fileMetadata) (fileIndexes []int) {
	for fileIndex := range c.files.manifest.Files() {
		path, isWritten := c.files.getPath(fileIndex), c.table.isRangeWritten(c.files.manifest.BlocksOfFile(fileIndex))
		if isWritten && verified.isFileUnchanged(path) {
			continue
		}
		if verified.removeFile(path); isWritten {
			fileIndexes = append(fileIndexes, fileIndex)
		}
	}
	return fileIndexes
}

func (c diskCopyVerifier) verifyFiles(ctx context.Context, fileIndexes []int, verified *fileMetadata) {
	m := c.files.manifest
	var blocks bitset.BitSet
	fileIndexes = slices.DeleteFunc(fileIndexes, func(fileIndex int) bool {
		return !c.table.isRangeWritten(m.BlocksOfFile(fileIndex)) || verified.addFile(c.files.getPath(fileIndex)) != nil
	})
	for _, fileIndex := range fileIndexes {
		fileBlocks := m.BlocksOfFile(fileIndex)
		blocks.FlipRange(uint(fileBlocks.Start), uint(fileBlocks.End))
	}
	// The hash must read the files of that metadata, not ones that they replaced.
	c.files.evictHandles()
	_ = backoff.Sleep(ctx, timestampResolution) // The scan reports a cancellation too.
	err := c.verifyBlocks(ctx, func(index int) bool { return blocks.Test(uint(index)) })
	for _, fileIndex := range fileIndexes {
		if path := c.files.getPath(fileIndex); err != nil || !c.table.isRangeWritten(m.BlocksOfFile(fileIndex)) || !verified.isFileUnchanged(path) {
			verified.removeFile(path)
		}
	}
}

// verifyBlocks hashes the disk's copy of the matching blocks that are read from memory, and has a corrupt one written again.
func (c diskCopyVerifier) verifyBlocks(ctx context.Context, matches func(index int) bool) error {
	if c.table.getMemoryPhase() == memoryAbsent {
		return nil
	}
	var corruptBlockCount atomic.Int64
	err := c.scanner.scanBlocks(ctx, c.scanner.budget.backgroundBytes, func(blocks manifest.BlockRange, buffer []byte) error {
		for index := blocks.Start; index < blocks.End; index++ {
			if matches(index) && c.table.isInMemory(index) && c.table.isWritten(index) && !c.files.hasCorrectBlock(index, buffer) && c.table.repeatWriteBack(index) {
				corruptBlockCount.Add(1)
			}
		}
		return nil
	})
	if count := corruptBlockCount.Load(); count > 0 {
		c.faults.counters.corruptBlocks.Add(float64(count))
		c.faults.logger.Warn("blocks on the disk are corrupt and will be written again from memory", "corrupt_block_count", count)
	}
	return err
}
