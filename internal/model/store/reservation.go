package store

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/file/disk"
)

// reservationBytes bounds the time for which an allocation blocks a file's writes.
const reservationBytes = 8 << 20

// spaceReservation allocates a version's disk space, and accounts for it meanwhile.
type spaceReservation struct {
	files  *fileSet
	table  *blockTable
	layout *fileLayout
	logger *slog.Logger

	// plannedSharedBytes is the size of the blocks to link or clone, until that is done.
	plannedSharedBytes atomic.Int64
	// unreservedBytes is the space that reserveSpace has yet to allocate.
	unreservedBytes atomic.Int64
}

// reserveSpace allocates the blocks that are neither written nor shared. It runs
// beside the transfer, because it takes seconds on some file systems.
func (r *spaceReservation) reserveSpace(ctx context.Context, plan reusePlan) {
	defer r.unreservedBytes.Store(0)
	for index := 0; index < r.files.manifest.BlockCount() && ctx.Err() == nil; {
		var err error
		if index, err = r.reserveRun(index, plan); err != nil {
			// A write reports the error, if the disk is still full then.
			r.logger.Warn("cannot reserve disk space", "error", err)
			return
		}
	}
}

// reserveRun allocates consecutive blocks from start, and returns the index to continue at.
func (r *spaceReservation) reserveRun(start int, plan reusePlan) (next int, err error) {
	// An allocation sets the file's modification time, so none may follow PrepareLoad.
	r.layout.mutex.Lock()
	defer r.layout.mutex.Unlock()
	first := r.files.manifest.LocateBlock(start)
	run, end := disk.Range{Offset: first.Offset}, r.files.manifest.BlocksOfFile(first.FileIndex).End
	for next = start; next < end && run.Length < reservationBytes && !plan.isShared(next) && !r.table.isWritten(next); next++ {
		run.Length += int64(r.files.manifest.BlockLength(next))
	}
	if run.Length == 0 {
		return start + 1, nil
	}
	defer r.unreservedBytes.Store(max(r.unreservedBytes.Load()-run.Length, 0))
	return next, r.files.useFile(first.FileIndex, func(file disk.File) error { return file.Reserve(run) })
}
