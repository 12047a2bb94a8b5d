package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// stallTimeout is the time without progress after which a download looks for more
// sources, and no longer keeps less urgent versions paused.
const stallTimeout = 3 * time.Second

// Inventory describes the local copy of a staged version.
type Inventory struct {
	// BlockCount is at least 1.
	BlockCount int
	// BlockBytes is the length of the longest block.
	BlockBytes int
	// Held has a bit for each verified block.
	Held *bitset.BitSet
	// Pending has a bit for each block that the store is copying from another
	// version or, if IsResumed, that it has yet to rehash.
	Pending *bitset.BitSet
	// IsResumed is true if the version was found on disk, so that pending blocks
	// may well turn out to be missing.
	IsResumed bool
}

// replica is the local copy of a version.
type replica struct {
	key         VersionKey
	hasManifest bool
	// blockCount and blockBytes are 0 until the version is staged.
	blockCount, blockBytes int
	isResumed              bool
	isPlainOnly            bool
	held, pending          blockSet
	// wireSizes has the size in which each held block arrived, and the last announced
	// size of each other block. It is nil while all are plain.
	wireSizes []WireSize
	// progressAt is when the replica was created, or last gained its manifest, its files or a block.
	progressAt time.Duration
}

func (r *replica) isStaged() bool { return r.blockCount > 0 }

func (r *replica) isComplete() bool { return r.isStaged() && r.held.countBlocks() == r.blockCount }

// countSecuredBlocks returns the blocks that need no transfer. Progress is compared by this
// count, so that the speed of copying from another version does not pass for that of the network.
func (r *replica) countSecuredBlocks() int {
	if r.isResumed {
		return r.held.countBlocks()
	}
	return r.held.countBlocks() + r.pending.countBlocks()
}

func (r *replica) isStalled(now time.Duration) bool { return now-r.progressAt >= stallTimeout }

func (r *replica) isRehashing() bool { return r.isResumed && r.pending.getStripes() != 0 }

func (r *replica) isMissing(block BlockIndex) bool {
	return !r.held.contains(block) && !r.pending.contains(block)
}

// listChanges returns the blocks whose state in inventory differs from that in r.
func (r *replica) listChanges(inventory Inventory) []BlockIndex {
	held, pending := blockSet{words: inventory.Held.Words()}, blockSet{words: inventory.Pending.Words()}
	changes := blockView{end: (r.blockCount + wordBitCount - 1) / wordBitCount, getWord: func(index int) uint64 {
		return (held.getWord(index) ^ r.held.getWord(index)) | (pending.getWord(index) ^ r.pending.getWord(index))
	}}
	return slices.Collect(changes.iterate(0))
}

func (r *replica) getWireSize(block BlockIndex) WireSize {
	if int(block) < len(r.wireSizes) {
		return r.wireSizes[block]
	}
	return 0
}

// listWireSizes returns nil if all blocks are plain.
func (r *replica) listWireSizes(blocks []BlockIndex) []WireSize {
	if r.wireSizes == nil {
		return nil
	}
	sizes := make([]WireSize, len(blocks))
	for index, block := range blocks {
		sizes[index] = r.getWireSize(block)
	}
	return sizes
}

func (r *replica) setWireSize(block BlockIndex, size WireSize) {
	if size != r.getWireSize(block) {
		r.wireSizes = append(r.wireSizes, make([]WireSize, max(int(block)+1-len(r.wireSizes), 0))...)
		r.wireSizes[block] = size
	}
}
