package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// ErrMissing means that a block was requested which is not verified.
var ErrMissing = errors.New("block is not stored")

// WriteBlock verifies data and stores it. The error matches ErrCorrupt if data
// is wrong, and ErrNoSpace if the disk is full. A duplicate is not written.
func (v *Version) WriteBlock(index int, data []byte) error {
	return v.WriteHashedBlock(index, v.manifest.Algorithm().HashBlock(data))
}

// WriteHashedBlock is WriteBlock for data that is already hashed.
func (v *Version) WriteHashedBlock(index int, block manifest.HashedBlock) error {
	if err := v.checkIndex(index); err != nil {
		return err
	}
	if !v.manifest.MatchesHashedBlock(index, block) {
		return v.describeBlockError(index, ErrCorrupt)
	}
	v.mutex.Lock()
	isDuplicate, layoutSuspect := v.verified.Test(uint(index)), v.layoutSuspect
	v.mutex.Unlock()
	if isDuplicate {
		return nil
	}
	if layoutSuspect {
		if err := v.repairLayout(context.Background()); err != nil {
			return err
		}
	}
	if err := v.files.writeExtent(v.manifest.LocateBlock(index), block.Bytes()); err != nil {
		return v.recordWriteError(err)
	}
	v.markVerified(index)
	return nil
}

// ReadBlock reads a verified block into the start of buffer, without hashing
// it. A block that the disk has lost becomes missing.
func (v *Version) ReadBlock(index int, buffer []byte) error {
	if err := v.checkIndex(index); err != nil {
		return err
	}
	return v.ReadBlockAt(index, 0, buffer[:v.manifest.BlockLength(index)])
}

// ReadBlockAt is ReadBlock for the len(buffer) bytes at offset in the block.
func (v *Version) ReadBlockAt(index, offset int, buffer []byte) error {
	if err := v.checkIndex(index); err != nil {
		return err
	}
	extent := v.manifest.LocateBlock(index)
	if offset < 0 || offset+len(buffer) > extent.Length {
		return v.describeBlockError(index, fmt.Errorf("%d bytes at offset %d are outside the block", len(buffer), offset))
	}
	extent.Offset, extent.Length = extent.Offset+int64(offset), len(buffer)
	if !v.HasExtent(extent) {
		return v.describeBlockError(index, ErrMissing)
	}
	err := v.files.readExtent(extent, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return v.markCorrupt(index, fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
	return err
}

// VerifyBlock rehashes a verified block. If it is corrupt, it becomes missing
// and the error matches ErrCorrupt.
func (v *Version) VerifyBlock(index int) error {
	return v.readVerifiedBlock(index, make([]byte, v.manifest.BlockSize()))
}

// readVerifiedBlock is ReadBlock followed by a check of the bytes that it read.
func (v *Version) readVerifiedBlock(index int, buffer []byte) error {
	if err := v.ReadBlock(index, buffer); err != nil {
		return err
	}
	if !v.manifest.MatchesBlock(index, buffer[:v.manifest.BlockLength(index)]) {
		return v.markCorrupt(index, ErrCorrupt)
	}
	if v.isPending(index) {
		v.resolveBlock(index, true)
	}
	return nil
}

func (v *Version) isPending(index int) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.pending.Test(uint(index))
}

// needsFetch reports whether err means that a block must be written again.
func needsFetch(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrMissing) }

func (v *Version) checkIndex(index int) error {
	if index < 0 || index >= v.manifest.BlockCount() {
		return fmt.Errorf("block index %d is out of range: version %s has %d blocks",
			index, v.manifest.Digest().Short(), v.manifest.BlockCount())
	}
	return nil
}

// resolveBlock makes a block verified or missing, if it is still pending.
func (v *Version) resolveBlock(index int, isCorrect bool) {
	v.updateState(func() {
		switch {
		case !v.pending.Test(uint(index)):
		case isCorrect:
			v.markVerifiedLocked(index)
		default:
			v.markMissingLocked(index)
		}
	})
}

func (v *Version) markVerified(index int) { v.updateState(func() { v.markVerifiedLocked(index) }) }

func (v *Version) markVerifiedLocked(index int) {
	length := int64(v.manifest.BlockLength(index))
	if v.verified.Test(uint(index)) {
		return
	}
	if v.suspect.Test(uint(index)) {
		v.suspect.Clear(uint(index))
		v.repairs.addBlock(v.manifest.BlockDigest(index))
	}
	v.pending.Clear(uint(index))
	v.verified.Set(uint(index))
	v.verifiedBytes += length
	v.dirty.Set(uint(index))
	v.dirtyBytes += length
	v.requestSyncIfDueLocked()
}

func (v *Version) markMissingLocked(index int) (hasChanged bool) {
	if v.verified.Test(uint(index)) {
		v.verifiedBytes -= int64(v.manifest.BlockLength(index))
	} else if !v.pending.Test(uint(index)) {
		return false
	}
	v.verified.Clear(uint(index))
	v.pending.Clear(uint(index))
	v.presumedIntact = false
	v.lossCount++
	return true
}

// markCorrupt makes a block missing, and returns cause with its position.
func (v *Version) markCorrupt(index int, cause error) error {
	var corruptBlockCount int
	v.updateState(func() {
		if v.markMissingLocked(index) {
			v.layoutSuspect = true
			v.corruptBlockCount++
			v.counters.corruptBlocks.Inc()
			corruptBlockCount = v.corruptBlockCount
		}
	})
	v.markSuspect(index)
	err := v.describeBlockError(index, cause)
	// Logging at powers of two bounds the output when a whole file is corrupt.
	if corruptBlockCount > 0 && corruptBlockCount&(corruptBlockCount-1) == 0 {
		v.logger.Warn("stored block is corrupt and will be fetched again", "error", err, "corrupt_block_count", corruptBlockCount)
	}
	return err
}

// recordWriteError publishes a failed write in Status.Err and returns it.
func (v *Version) recordWriteError(cause error) error {
	if errors.Is(cause, ErrClosed) {
		return cause
	}
	err := fmt.Errorf("write version %s: %w", v.manifest.Digest().Short(), classifyError(cause))
	v.counters.writeErrors.Inc()
	v.updateState(func() {
		v.lastErr = err
		v.layoutSuspect = true
	})
	return err
}
