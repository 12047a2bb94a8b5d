package store

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// memoryPhase is the phase of a version's memory copy. It only advances, and ends as memoryAbsent.
type memoryPhase uint8

const (
	// memoryAbsent means that the version uses only the disk.
	memoryAbsent memoryPhase = iota
	// memoryActive means that every verified block is in memory, and was verified there.
	memoryActive
	// memoryAbandoned means that the copy is damaged or cannot grow. New blocks go to the disk,
	// no engine gets the copy, and it is released once the disk has its blocks.
	memoryAbandoned
)

// memoryState records what a version's memory copy holds. It does no I/O. The blockTable's mutex guards it.
type memoryState struct {
	phase              memoryPhase
	isReleaseRequested bool
	// pinCount is the number of loads that are reading the version's directory.
	pinCount int
	// wasPinned means that an engine may have resolved the link to the copy.
	wasPinned bool
	// blocks has the verified blocks that are read from memory.
	blocks bitset.BitSet
	// unwritten is the subset of blocks that the disk's files lack.
	unwritten      bitset.BitSet
	unwrittenBytes int64
	// workReady wakes the write-back loop.
	workReady wakeup.Signal
}

// PinDirectory keeps the files of Directory in place until unpin is called. An engine's load needs that.
func (t *blockTable) PinDirectory() (unpin func()) {
	t.updateMemory(func() { t.memory.pinCount, t.memory.wasPinned = t.memory.pinCount+1, true })
	return func() { t.updateMemory(func() { t.memory.pinCount-- }) }
}

// IsPinned reports whether an engine is loading the version.
func (t *blockTable) IsPinned() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.memory.pinCount > 0
}

// ReleaseMemory frees the memory copy, if there is one, as soon as it is on the disk and not pinned.
func (t *blockTable) ReleaseMemory() {
	if t.getMemoryPhase() != memoryActive {
		return
	}
	t.updateMemory(func() {
		if t.memory.isReleaseRequested = true; t.getMissingBytesLocked() > 0 {
			t.abandonMemoryLocked()
		}
	})
}

func (t *blockTable) updateMemory(change func()) {
	t.updateState(change)
	t.memory.workReady.Notify()
}

func (t *blockTable) getMemoryPhase() memoryPhase {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.memory.phase
}

// isMemoryLoadable reports whether an engine gets the memory copy.
func (t *blockTable) isMemoryLoadable() bool { return t.getMemoryPhase() == memoryActive }

func (t *blockTable) wasPinned() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.memory.wasPinned
}

func (t *blockTable) isInMemory(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.memory.blocks.Test(uint(index))
}

// isWritten reports whether the disk's files have a verified block, fsynced or not.
func (t *blockTable) isWritten(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.verified.Test(uint(index)) && !t.memory.unwritten.Test(uint(index)) && !t.log.blocks.Test(uint(index))
}

// isRangeWritten is isWritten for all of blocks, in a version without a coded log.
func (t *blockTable) isRangeWritten(blocks manifest.BlockRange) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start, end := uint(blocks.Start), uint(blocks.End)
	return t.verified.OnesBetween(start, end) == end-start && t.memory.unwritten.OnesBetween(start, end) == 0
}

func (t *blockTable) abandonMemoryLocked() (hasChanged bool) {
	if t.memory.phase != memoryActive {
		return false
	}
	t.memory.phase = memoryAbandoned
	t.durability.syncRequests.Notify()
	t.memory.workReady.Notify()
	return true
}

// markInMemory makes a block verified, unless the copy has ceased to accept blocks.
func (t *blockTable) markInMemory(index int) (isAccepted bool) {
	t.updateMemory(func() {
		if isAccepted = t.memory.phase == memoryActive; isAccepted && t.addVerifiedLocked(index) {
			t.memory.blocks.Set(uint(index))
			t.setUnwrittenLocked(index, true)
		}
	})
	return isAccepted
}

func (t *blockTable) setUnwrittenLocked(index int, isUnwritten bool) (hasChanged bool) {
	if t.memory.unwritten.Test(uint(index)) == isUnwritten {
		return false
	}
	t.memory.unwritten.SetTo(uint(index), isUnwritten)
	if length := int64(t.manifest.BlockLength(index)); isUnwritten {
		t.memory.unwrittenBytes += length
	} else {
		t.memory.unwrittenBytes -= length
	}
	return true
}

// markWritten records the write-back of a block, which then awaits an fsync.
func (t *blockTable) markWritten(index int) {
	t.updateState(func() {
		if t.setUnwrittenLocked(index, false) {
			t.durability.addBlock(index, t.getUnwrittenBytesLocked())
		}
	})
}

// repeatWriteBack reports whether memory has a block that the disk has lost, and has it written again.
func (t *blockTable) repeatWriteBack(index int) (isInMemory bool) {
	t.updateState(func() { isInMemory = t.repeatWriteBackLocked(index) })
	return isInMemory
}

func (t *blockTable) repeatWriteBackLocked(index int) (isInMemory bool) {
	if !t.memory.blocks.Test(uint(index)) {
		return false
	}
	t.setUnwrittenLocked(index, true)
	t.memory.workReady.Notify()
	return true
}

// canReleaseMemoryLocked reports whether the memory copy is no longer needed, and the disk has all of its blocks.
func (t *blockTable) canReleaseMemoryLocked() bool {
	m := &t.memory
	isUnused := m.phase == memoryAbandoned || m.isReleaseRequested && m.pinCount == 0 && t.getMissingBytesLocked() == 0
	return isUnused && m.unwrittenBytes == 0 && t.durability.isSynced()
}
