package store

import (
	"context"
	"math"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// blockWriter verifies and stores a version's blocks.
type blockWriter struct {
	manifest *manifest.Manifest
	files    *fileSet
	table    *blockTable
	faults   *faultRecorder
	layout   *fileLayout
	// memory is nil if the version never had a memory copy.
	memory *memoryCopy
	// activeWrites has a capacity of math.MaxInt64, of which each write to a file holds 1.
	activeWrites *semaphore.Weighted
}

// WriteBlock verifies data and stores it. The error matches ErrCorrupt if data
// is wrong, and ErrNoSpace if the disk is full. A duplicate is not written.
func (w *blockWriter) WriteBlock(index int, data []byte) error {
	return w.WriteHashedBlock(index, w.manifest.Algorithm().HashBlock(data))
}

// WriteHashedBlock is WriteBlock for data that is already hashed.
func (w *blockWriter) WriteHashedBlock(index int, block manifest.HashedBlock) error {
	if err := checkBlockIndex(w.manifest, index); err != nil {
		return err
	}
	if !w.manifest.MatchesHashedBlock(index, block) {
		return describeBlockError(w.manifest, index, ErrCorrupt)
	}
	if w.table.HasBlock(index) {
		return nil
	}
	if w.writeToMemory(index, block.Bytes()) {
		return nil
	}
	return w.writeToDisk(index, block.Bytes(), func() { w.table.markVerified(index, false) })
}

// writeToMemory reports whether the memory copy has accepted verified data. A failure abandons the copy.
func (w *blockWriter) writeToMemory(index int, data []byte) (isStored bool) {
	if w.table.getMemoryPhase() != memoryActive {
		return false
	}
	if err := w.memory.writeBlock(index, data); err != nil {
		w.faults.abandonMemory(err)
		return false
	}
	return w.table.markInMemory(index)
}

// writeToDisk calls markDirty after a successful write.
func (w *blockWriter) writeToDisk(index int, data []byte, markDirty func()) error {
	if err := w.repairSuspectLayout(); err != nil {
		return err
	}
	_ = w.activeWrites.Acquire(context.Background(), 1) // Only a context's end is an error.
	defer w.activeWrites.Release(1)
	if err := w.files.writeExtent(w.manifest.LocateBlock(index), data); err != nil {
		return w.faults.recordWriteError(err)
	}
	markDirty()
	return nil
}

// waitForActiveWrites returns once every write that has begun has failed, or has marked its block as dirty.
func (w *blockWriter) waitForActiveWrites() {
	_ = w.activeWrites.Acquire(context.Background(), math.MaxInt64)
	w.activeWrites.Release(math.MaxInt64)
}

func (w *blockWriter) repairSuspectLayout() error {
	if !w.table.isLayoutSuspect() {
		return nil
	}
	return w.layout.repair(context.Background())
}

// rewriteIntactBlocks stores again each missing one of blocks whose bytes are still readable and correct.
// The write matters: after a failed fsync, the kernel may hold a page as clean that never reached the disk.
func (w *blockWriter) rewriteIntactBlocks(ctx context.Context, blocks *bitset.BitSet) {
	var buffer []byte
	for index, found := blocks.NextSet(0); found && ctx.Err() == nil; index, found = blocks.NextSet(index + 1) {
		if buffer == nil {
			buffer = make([]byte, w.manifest.BlockSize())
		}
		if block := int(index); !w.table.HasBlock(block) && w.files.hasCorrectBlock(block, buffer) {
			_ = w.WriteBlock(block, buffer[:w.manifest.BlockLength(block)]) // A failure is in Status.Err.
		}
	}
}
