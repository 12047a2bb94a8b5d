package store

import (
	"context"

	"github.com/bits-and-blooms/bitset"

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
	if err := w.writeToDisk(index, block.Bytes()); err != nil {
		return err
	}
	w.table.markVerified(index, false)
	return nil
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

func (w *blockWriter) writeToDisk(index int, data []byte) error {
	if w.table.isLayoutSuspect() {
		if err := w.layout.repair(context.Background()); err != nil {
			return err
		}
	}
	if err := w.files.writeExtent(w.manifest.LocateBlock(index), data); err != nil {
		return w.faults.recordWriteError(err)
	}
	return nil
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
