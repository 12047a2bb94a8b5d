package store

import (
	"context"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

// An fsync starts when the dirty bytes reach the bytes still missing, within
// these bounds. So fsyncs are rare early in a transfer, and the one that follows
// the last block has little to write.
const (
	minSyncBytes = 4 << 20
	maxSyncBytes = 64 << 20

	// maxDirtyAge, with jitter, starts an fsync at a low transfer rate. Workers that
	// share a disk would otherwise reach maxSyncBytes together, and block every other
	// fsync on it, such as a control node's (journal/control-disk.md).
	maxDirtyAge = 2 * time.Second

	syncRetryDelay = time.Second
)

func (v *Version) requestSyncIfDueLocked() {
	if v.syncDeadline.IsZero() {
		v.syncDeadline = time.Now().Add(backoff.Jitter(maxDirtyAge))
	}
	missingBytes := v.manifest.TotalBytes() - v.verifiedBytes
	if missingBytes == 0 || v.dirtyBytes >= min(max(missingBytes, minSyncBytes), maxSyncBytes) || time.Until(v.syncDeadline) <= 0 {
		v.syncRequests.Notify()
	}
}

func (v *Version) runSyncLoop(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.syncRequests:
		case <-retry:
			_ = v.repairLayout(ctx) // A failure is in Status.Err, and fails the fsync too.
		}
		retry = nil
		if err := v.syncDirtyFiles(); err != nil {
			v.logger.Error("fsync failed, and its blocks will be fetched again", "error", err)
			retry = time.After(syncRetryDelay)
		}
	}
}

// syncDirtyFiles makes the dirty blocks durable. After a failed fsync the kernel
// may drop the pages and report success the next time, so those blocks become
// missing and must be written again.
func (v *Version) syncDirtyFiles() error {
	var blocks *bitset.BitSet
	var includesLayout bool
	v.updateState(func() {
		blocks, includesLayout = v.dirty.Clone(), v.layoutDirty
		v.dirty.ClearAll()
		v.dirtyBytes, v.syncDeadline, v.layoutDirty, v.syncing = 0, time.Time{}, false, true
	})
	paths := v.listPathsOfBlocks(blocks)
	if includesLayout {
		paths = v.files.listAllPaths()
	}
	if err := v.files.syncPaths(paths); err != nil {
		err = v.recordWriteError(err)
		v.updateState(func() {
			for index := range blocks.EachSet() {
				v.markMissingLocked(int(index))
			}
			v.layoutDirty, v.syncing = true, false
		})
		return err
	}
	v.updateState(func() {
		v.syncing = false
		if !v.layoutSuspect || v.hasAllBlocksLocked() {
			v.lastErr = nil
		}
	})
	return nil
}

func (v *Version) listPathsOfBlocks(blocks *bitset.BitSet) []string {
	var paths []string
	for index, found := blocks.NextSet(0); found; {
		fileIndex := v.manifest.LocateBlock(int(index)).FileIndex
		paths = append(paths, v.files.getPath(fileIndex))
		index, found = blocks.NextSet(uint(v.manifest.BlocksOfFile(fileIndex).End))
	}
	return paths
}
