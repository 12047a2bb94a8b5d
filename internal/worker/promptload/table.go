package promptload

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// block is an entry of a blockTable. One without a reference is in the LRU list.
type block struct {
	key            uint64
	index          int
	referenceCount int
	digest         *core.Digest
	older, newer   *block
}

// blockTable models an engine's prefix cache: it has the blocks of the open prompts, and of the latest ones that have ended.
// A block has a reference, and leaves the table, no earlier than those that follow it in a prompt.
type blockTable struct {
	blocks map[uint64]*block
	// unreferenced is the sentinel of a circular list. Its newer is the next to be evicted.
	unreferenced      block
	unreferencedCount int
	// freeIndexes and the indexes of blocks are together all below their count.
	freeIndexes []int
	// changes is what the routers have yet to be sent.
	changes []streamlink.BlockChange
}

func newBlockTable() *blockTable {
	table := &blockTable{blocks: map[uint64]*block{}}
	table.unreferenced.older, table.unreferenced.newer = &table.unreferenced, &table.unreferenced
	return table
}

func (t *blockTable) countReferenced() int { return len(t.blocks) - t.unreferencedCount }

// acquireBlocks references the leading blocks of a prompt, as far as the table has room. The first cachedCount were in it before.
func (t *blockTable) acquireBlocks(digest *core.Digest, blockHashes []uint64) (acquired []*block, cachedCount int) {
	acquired = make([]*block, 0, len(blockHashes))
	for _, blockHash := range blockHashes {
		key := streamlink.GetBlockKey(*digest, blockHash)
		found := t.blocks[key]
		switch {
		case found == nil && t.countReferenced() == streamlink.MaxBlockCount:
			return acquired, cachedCount
		case found == nil:
			t.evictBlocks(streamlink.MaxBlockCount - 1)
			found = t.addBlock(key, digest)
		default:
			cachedCount++
			if found.referenceCount == 0 {
				t.unlinkBlock(found)
			}
		}
		found.referenceCount++
		acquired = append(acquired, found)
	}
	return acquired, cachedCount
}

func (t *blockTable) addBlock(key uint64, digest *core.Digest) *block {
	added := &block{key: key, index: len(t.blocks), digest: digest}
	if last := len(t.freeIndexes) - 1; last >= 0 {
		added.index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	}
	t.blocks[key], t.changes = added, append(t.changes, streamlink.BlockChange{Index: added.index, Key: key})
	return added
}

// releaseBlocks reverses acquireBlocks. Only the first computedCount blocks stay cached.
func (t *blockTable) releaseBlocks(acquired []*block, computedCount int) {
	for index, released := range slices.Backward(acquired) {
		switch released.referenceCount--; {
		case released.referenceCount > 0:
		case index >= computedCount:
			t.removeBlock(released)
		default:
			released.older, released.newer = t.unreferenced.older, &t.unreferenced
			released.older.newer, released.newer.older = released, released
			t.unreferencedCount++
		}
	}
}

func (t *blockTable) unlinkBlock(linked *block) {
	linked.older.newer, linked.newer.older = linked.newer, linked.older
	linked.older, linked.newer = nil, nil
	t.unreferencedCount--
}

// removeBlock requires that removed is not in the LRU list.
func (t *blockTable) removeBlock(removed *block) {
	delete(t.blocks, removed.key)
	t.freeIndexes, t.changes = append(t.freeIndexes, removed.index), append(t.changes, streamlink.BlockChange{Index: removed.index})
}

// evictBlocks reduces the table to blockLimit, as far as its blocks have no reference.
func (t *blockTable) evictBlocks(blockLimit int) {
	for len(t.blocks) > blockLimit && t.unreferencedCount > 0 {
		oldest := t.unreferenced.newer
		t.unlinkBlock(oldest)
		t.removeBlock(oldest)
	}
}

// removeVersion keeps a block that has a reference, which only a prompt of another version with a colliding key can hold.
func (t *blockTable) removeVersion(digest core.Digest) {
	for _, listed := range t.blocks {
		if *listed.digest == digest && listed.referenceCount == 0 {
			t.unlinkBlock(listed)
			t.removeBlock(listed)
		}
	}
}

// listBlocks returns the changes that turn an empty table into t.
func (t *blockTable) listBlocks() []streamlink.BlockChange {
	changes := make([]streamlink.BlockChange, 0, len(t.blocks))
	for key, listed := range t.blocks {
		changes = append(changes, streamlink.BlockChange{Index: listed.index, Key: key})
	}
	return changes
}
