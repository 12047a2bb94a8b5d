package store

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// faultRecorder enters a disk fault in the block table, the metrics and the log.
type faultRecorder struct {
	manifest *manifest.Manifest
	table    *blockTable
	counters counters
	logger   *slog.Logger
}

// recordCorruption makes a block missing, and returns cause with its position.
func (r *faultRecorder) recordCorruption(index int, cause error) error {
	err := describeBlockError(r.manifest, index, cause)
	if r.table.isInMemory(index) {
		r.abandonMemory(err)
	}
	corruptBlockCount := r.table.markCorrupt(index)
	if corruptBlockCount == 0 {
		return err
	}
	r.counters.corruptBlocks.Inc()
	// Logging at powers of two bounds the output when a whole file is corrupt.
	if corruptBlockCount&(corruptBlockCount-1) == 0 {
		r.logger.Warn("stored block is corrupt and will be fetched again", "error", err, "corrupt_block_count", corruptBlockCount)
	}
	return err
}

// abandonMemory makes the version continue on the disk.
func (r *faultRecorder) abandonMemory(cause error) {
	var hasChanged bool
	r.table.updateState(func() { hasChanged = r.table.abandonMemoryLocked() })
	if hasChanged {
		r.recordMemoryFallback(cause)
	}
}

func (r *faultRecorder) recordMemoryFallback(cause error) {
	r.counters.memoryFallbacks.Inc()
	r.logger.Warn("cannot keep the version in memory, so it is staged at the speed of the disk", "error", cause)
}

// recordWriteError publishes a failed write in Status.Err and returns it.
func (r *faultRecorder) recordWriteError(cause error) error {
	if errors.Is(cause, ErrClosed) {
		return cause
	}
	err := fmt.Errorf("write version %s: %w", r.manifest.Digest().Short(), classifyError(cause))
	r.counters.writeErrors.Inc()
	r.table.updateState(func() { r.table.durability.recordError(err) })
	return err
}

// describeBlockError adds a block's position to err.
func describeBlockError(m *manifest.Manifest, index int, err error) error {
	extent := m.LocateBlock(index)
	return fmt.Errorf("version %s, chunk %d, block %d (%q at offset %d): %w", m.Digest().Short(),
		m.ChunkOfBlock(index), index, m.Files()[extent.FileIndex].Path, extent.Offset, err)
}

func checkBlockIndex(m *manifest.Manifest, index int) error {
	if index < 0 || index >= m.BlockCount() {
		return fmt.Errorf("block index %d is out of range: version %s has %d blocks", index, m.Digest().Short(), m.BlockCount())
	}
	return nil
}
