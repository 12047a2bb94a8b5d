package store

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// An fsync starts when the dirty bytes reach the bytes still to write, within
// these bounds. So fsyncs are rare early in a transfer, and the one that follows
// the last block has little to write.
const (
	minSyncBytes = 4 << 20
	maxSyncBytes = 64 << 20

	// maxDirtyAge, with jitter, starts an fsync at a low transfer rate. Workers that
	// share a disk would otherwise reach maxSyncBytes together, and block every other
	// fsync on it, such as a control node's (journal/control-disk.md).
	maxDirtyAge = 2 * time.Second
)

// durability records what a version has yet to fsync, and decides when. It does no
// I/O. The blockTable's mutex guards it.
type durability struct {
	manifest     *manifest.Manifest
	syncRequests wakeup.Signal
	// dirty has the blocks that were verified after the last fsync started.
	dirty      *bitset.BitSet
	dirtyBytes int64
	// A block that is verified after syncDeadline starts an fsync. The first block
	// after each fsync sets it.
	syncDeadline time.Time
	// isLayoutDirty is set while the manifest or a directory may need an fsync.
	isLayoutDirty bool
	// isLayoutSuspect is set when a file may be absent or have the wrong size.
	isLayoutSuspect bool
	isSyncing       bool
	lastErr         error
	// retryTime is when the write-back continues after an error.
	retryTime time.Time
}

func newDurability(m *manifest.Manifest) durability {
	return durability{manifest: m, syncRequests: wakeup.NewSignal(), dirty: bitset.New(uint(m.BlockCount())), isLayoutDirty: true}
}

func (d *durability) isSynced() bool { return d.dirtyBytes == 0 && !d.isLayoutDirty && !d.isSyncing }

func (d *durability) addBlock(index int, unwrittenBytes int64) {
	d.dirty.Set(uint(index))
	d.dirtyBytes += int64(d.manifest.BlockLength(index))
	d.requestSyncIfDue(unwrittenBytes)
}

func (d *durability) removeBlock(index int) {
	if d.dirty.Test(uint(index)) {
		d.dirty.Clear(uint(index))
		d.dirtyBytes -= int64(d.manifest.BlockLength(index))
	}
}

func (d *durability) recordError(err error) { d.lastErr, d.isLayoutSuspect = err, true }

func (d *durability) recordRepair(hasChangedFiles bool, unwrittenBytes int64) {
	d.isLayoutSuspect = false
	if hasChangedFiles {
		d.isLayoutDirty = true
		d.requestSyncIfDue(unwrittenBytes)
	}
}

func (d *durability) requestSyncIfDue(unwrittenBytes int64) {
	if d.syncDeadline.IsZero() {
		d.syncDeadline = time.Now().Add(backoff.Jitter(maxDirtyAge))
	}
	if unwrittenBytes == 0 || d.dirtyBytes >= min(max(unwrittenBytes, minSyncBytes), maxSyncBytes) || time.Until(d.syncDeadline) <= 0 {
		d.syncRequests.Notify()
	}
}

// beginSync returns what to fsync. finishSync or abandonSync must follow.
func (d *durability) beginSync() (blocks *bitset.BitSet, includesLayout bool) {
	blocks, includesLayout = d.dirty.Clone(), d.isLayoutDirty
	d.dirty.ClearAll()
	// A request that was already served must not make a complete version incomplete.
	d.dirtyBytes, d.syncDeadline, d.isLayoutDirty, d.isSyncing = 0, time.Time{}, false, !d.isSynced()
	return blocks, includesLayout
}

func (d *durability) finishSync(unwrittenBytes int64) {
	d.isSyncing = false
	if !d.isLayoutSuspect || unwrittenBytes == 0 {
		d.lastErr = nil
	}
}

func (d *durability) abandonSync() {
	d.isLayoutDirty, d.isSyncing = true, false
	d.delayRetry()
}

func (d *durability) delayRetry() { d.retryTime = time.Now().Add(syncRetryDelay) }
