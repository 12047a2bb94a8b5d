package store

import "github.com/bits-and-blooms/bitset"

// logState records what a version's coded log holds. It does no I/O. The blockTable's mutex guards it.
type logState struct {
	// blocks has the verified blocks that are read from the log. One leaves it only once its file is fsynced, so a
	// version stays complete throughout the write-back.
	blocks    bitset.BitSet
	byteCount int64
	// hasCounted means that the version may have been reported as complete. From then on the log accepts no
	// block, and it and its base stay until the files are durable.
	hasCounted bool
	// isDiscarded means that the log has failed, or has lost its base, before it counted.
	isDiscarded bool
}

func (l *logState) acceptsBlocks() bool { return !l.hasCounted && !l.isDiscarded }

// IsLogged reports whether each read of a block, or of a part of it, decodes the whole block.
func (t *blockTable) IsLogged(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.log.blocks.Test(uint(index))
}

func (t *blockTable) canLogBlock(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.log.acceptsBlocks() && !t.verified.Test(uint(index))
}

// markLogged makes a block verified, unless the log has ceased to accept blocks.
func (t *blockTable) markLogged(index int) (isAccepted bool) {
	t.updateState(func() {
		if isAccepted = t.log.acceptsBlocks(); isAccepted && !t.verified.Test(uint(index)) {
			t.markVerifiedLocked(index)
			t.log.blocks.Set(uint(index))
			t.log.byteCount += int64(t.manifest.BlockLength(index))
		}
	})
	return isAccepted
}

func (t *blockTable) removeFromLogLocked(index int) {
	if t.log.blocks.Test(uint(index)) {
		t.log.blocks.Clear(uint(index))
		t.log.byteCount -= int64(t.manifest.BlockLength(index))
	}
}

// discardLog makes the log's blocks missing, so that they are sent again. It reports false if the log is still needed.
func (t *blockTable) discardLog() (isUnused bool) {
	t.updateState(func() { isUnused = t.discardLogLocked() })
	return isUnused
}

func (t *blockTable) discardLogLocked() (isUnused bool) {
	if t.log.hasCounted {
		return t.isDurableLocked()
	}
	t.log.isDiscarded = true
	for index := range t.log.blocks.Clone().EachSet() {
		t.markMissingLocked(int(index))
	}
	return true
}
