package store

import (
	"context"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// BlockState is a snapshot of a version's blocks. A block in neither set must
// be fetched.
type BlockState struct {
	Verified *bitset.BitSet
	// Pending has the blocks that are being rehashed or copied locally.
	Pending *bitset.BitSet
}

// Status summarizes a version.
type Status struct {
	TotalBytes        int64
	VerifiedBytes     int64
	PendingBlockCount int
	// CorruptBlockCount counts the verified blocks that were later found corrupt.
	CorruptBlockCount int
	// Complete means that every block is verified, and is fsynced, in its file or the coded log,
	// or is in a memory copy that an engine can load. It becomes false again when a block is found corrupt.
	Complete bool
	// Durable means that every block is verified and fsynced in its file.
	Durable bool
	// MemoryBytes is the size of the memory copy, or 0 without one.
	MemoryBytes int64
	// UnwrittenBytes is the size of the verified blocks that are only in memory, or only in the coded log.
	UnwrittenBytes int64
	// Err is the last write or fsync error, until a later fsync succeeds.
	Err error
}

// blockTable has the state of each block of a version. It does no I/O.
type blockTable struct {
	manifest *manifest.Manifest
	repairs  *repairQueue

	// mutex guards the fields below.
	mutex sync.Mutex
	// verified has the blocks whose correct content was written or read.
	verified      *bitset.BitSet
	verifiedBytes int64
	// pending has the blocks that a local rehash or copy may still supply. It is
	// disjoint from verified.
	pending *bitset.BitSet
	// presumedIntact means that the files were found without holes, and no block has
	// been lost since. Any reader may then read a pending block.
	presumedIntact bool
	// lossCount increases whenever a verified or pending block becomes missing.
	lossCount int
	// suspect has the blocks that were found corrupt, until they are verified again.
	suspect           bitset.BitSet
	corruptBlockCount int
	durability        durability
	memory            memoryState
	log               logState
	closed            bool
	generation        uint64
	// changed is closed at the next state change, and is nil with no waiter.
	changed chan struct{}
}

func newBlockTable(m *manifest.Manifest, repairs *repairQueue) *blockTable {
	blockCount := uint(m.BlockCount())
	return &blockTable{
		manifest: m, repairs: repairs, verified: bitset.New(blockCount), pending: bitset.New(blockCount),
		durability: newDurability(m), memory: memoryState{workReady: wakeup.NewSignal()},
	}
}

// HasBlock reports whether a block is verified.
func (t *blockTable) HasBlock(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.verified.Test(uint(index))
}

// HasExtent reports whether extent is inside a file, and its blocks are readable.
func (t *blockTable) HasExtent(extent manifest.Extent) bool {
	blocks, isValid := t.manifest.FindBlocks(extent)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return isValid && (t.presumedIntact || int(t.verified.OnesBetween(uint(blocks.Start), uint(blocks.End))) == blocks.End-blocks.Start)
}

// GetBlockState returns a copy of the block sets.
func (t *blockTable) GetBlockState() BlockState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return BlockState{Verified: t.verified.Clone(), Pending: t.pending.Clone()}
}

// GetGeneration returns a counter that increases whenever the result of
// GetBlockState or GetStatus may have changed.
func (t *blockTable) GetGeneration() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.generation
}

// GetVerifiedBytes is a faster form of GetStatus().VerifiedBytes.
func (t *blockTable) GetVerifiedBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.verifiedBytes
}

// GetStatus returns the version's progress.
func (t *blockTable) GetStatus() Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := Status{
		TotalBytes:        t.manifest.TotalBytes(),
		VerifiedBytes:     t.verifiedBytes,
		PendingBlockCount: int(t.pending.Count()),
		CorruptBlockCount: t.corruptBlockCount,
		Complete:          t.isCompleteLocked(),
		Durable:           t.isDurableLocked(),
		UnwrittenBytes:    t.memory.unwrittenBytes + t.log.byteCount,
		Err:               t.durability.lastErr,
	}
	if t.memory.phase != memoryAbsent {
		status.MemoryBytes = status.TotalBytes
	}
	return status
}

// IsReadable reports whether every block is verified, or awaits only the rehash
// that follows Open.
func (t *blockTable) IsReadable() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isReadableLocked() && !t.closed
}

// WaitComplete blocks until Status.Complete is true.
func (t *blockTable) WaitComplete(ctx context.Context) error {
	return t.waitUntil(ctx, t.isCompleteLocked)
}

// WaitDurable blocks until every block is verified and fsynced.
func (t *blockTable) WaitDurable(ctx context.Context) error {
	return t.waitUntil(ctx, t.isDurableLocked)
}

// getUnwrittenBytesLocked returns the size of the blocks that are neither in the disk's files nor in the log.
func (t *blockTable) getUnwrittenBytesLocked() int64 {
	return t.getMissingBytesLocked() + t.memory.unwrittenBytes
}

func (t *blockTable) getMissingBytesLocked() int64 { return t.manifest.TotalBytes() - t.verifiedBytes }

func (t *blockTable) isReadableLocked() bool {
	return t.presumedIntact || t.getMissingBytesLocked() == 0
}

func (t *blockTable) isCompleteLocked() bool {
	isStored := t.memory.phase == memoryActive || t.memory.phase == memoryAbsent && t.durability.isSynced()
	return isStored && t.getMissingBytesLocked() == 0 && !t.closed
}

func (t *blockTable) isDurableLocked() bool {
	return t.getUnwrittenBytesLocked() == 0 && t.log.byteCount == 0 && t.durability.isSynced() && !t.closed
}

// usesOnlyFiles reports whether no block is read from memory or the coded log.
func (t *blockTable) usesOnlyFiles() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.memory.phase == memoryAbsent && t.log.byteCount == 0
}

func (t *blockTable) isPending(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pending.Test(uint(index))
}

func (t *blockTable) getLossCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lossCount
}

func (t *blockTable) getSuspectBlocks() *bitset.BitSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.suspect.Clone()
}

func (t *blockTable) isLayoutSuspect() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.durability.isLayoutSuspect
}

// waitUntil blocks until condition, which runs under mutex, is true.
func (t *blockTable) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		t.mutex.Lock()
		closed, satisfied := t.closed, condition()
		if t.changed == nil {
			t.changed = make(chan struct{})
		}
		changed := t.changed
		t.mutex.Unlock()
		if closed {
			return ErrClosed
		}
		if satisfied {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updateState runs change under mutex. It wakes the waiters only when the
// version has all blocks, has given up its memory copy or log, or is closed, not for every block of a transfer.
func (t *blockTable) updateState(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	t.generation++
	t.log.hasCounted = t.log.hasCounted || t.isCompleteLocked()
	if t.changed != nil && (t.closed || t.isReadableLocked() || t.memory.phase == memoryAbandoned || t.log.isDiscarded) {
		close(t.changed)
		t.changed = nil
	}
}

func (t *blockTable) setPending(isPending func(index int) bool) {
	t.updateState(func() {
		for index := range t.manifest.BlockCount() {
			t.pending.SetTo(uint(index), isPending(index))
		}
	})
}

// resolveBlock makes a block verified or missing, if it is still pending.
func (t *blockTable) resolveBlock(index int, isCorrect bool) {
	t.updateState(func() {
		switch {
		case !t.pending.Test(uint(index)):
		case isCorrect:
			t.markVerifiedLocked(index)
		default:
			t.markMissingLocked(index)
		}
	})
}

// markVerified takes isDurable for a block that a failed fsync cannot lose, such as a linked one.
func (t *blockTable) markVerified(index int, isDurable bool) {
	t.updateState(func() {
		t.markVerifiedLocked(index)
		if isDurable {
			t.durability.removeBlock(index)
		}
	})
}

// markVerifiedLocked records a block that is in the disk's files.
func (t *blockTable) markVerifiedLocked(index int) {
	if t.addVerifiedLocked(index) {
		t.durability.addBlock(index, t.getUnwrittenBytesLocked())
	}
}

func (t *blockTable) addVerifiedLocked(index int) (hasChanged bool) {
	if t.verified.Test(uint(index)) {
		return false
	}
	if t.suspect.Test(uint(index)) {
		t.suspect.Clear(uint(index))
		t.repairs.addBlock(t.manifest.BlockDigest(index))
	}
	t.pending.Clear(uint(index))
	t.verified.Set(uint(index))
	t.verifiedBytes += int64(t.manifest.BlockLength(index))
	return true
}

func (t *blockTable) markMissingLocked(index int) (hasChanged bool) {
	if t.verified.Test(uint(index)) {
		t.verifiedBytes -= int64(t.manifest.BlockLength(index))
	} else if !t.pending.Test(uint(index)) {
		return false
	}
	t.verified.Clear(uint(index))
	t.pending.Clear(uint(index))
	if t.memory.blocks.Test(uint(index)) {
		t.memory.blocks.Clear(uint(index))
		t.setUnwrittenLocked(index, false)
		t.abandonMemoryLocked()
		t.memory.workReady.Notify()
	}
	t.removeFromLogLocked(index)
	t.presumedIntact = false
	t.lossCount++
	return true
}

// markCorrupt makes a block missing. It returns the count of corrupt blocks, or 0 if this one was missing already.
func (t *blockTable) markCorrupt(index int) (corruptBlockCount int) {
	t.updateState(func() {
		hasChanged := t.markMissingLocked(index)
		if hasChanged {
			t.durability.isLayoutSuspect = true
			t.corruptBlockCount++
			corruptBlockCount = t.corruptBlockCount
		}
	})
	t.markSuspect(index)
	return corruptBlockCount
}

// markSuspect has every local copy of a block's content checked, now and when
// the block is restored. Versions may share the storage that is corrupt.
func (t *blockTable) markSuspect(index int) {
	t.mutex.Lock()
	t.suspect.Set(uint(index))
	t.mutex.Unlock()
	t.repairs.addBlock(t.manifest.BlockDigest(index))
}
