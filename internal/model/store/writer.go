package store

import (
	"context"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// blockWriter verifies and stores a version's blocks.
type blockWriter struct {
	manifest *manifest.Manifest
	files    *fileSet
	table    *blockTable
	faults   *faultRecorder
	layout   *fileLayout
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
	if w.table.isLayoutSuspect() {
		if err := w.layout.repair(context.Background()); err != nil {
			return err
		}
	}
	if err := w.files.writeExtent(w.manifest.LocateBlock(index), block.Bytes()); err != nil {
		return w.faults.recordWriteError(err)
	}
	w.table.markVerified(index, false)
	return nil
}
