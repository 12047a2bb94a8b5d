package simulation

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

// rehash is the scan of a node's disk after a start. As in the store, it passes
// over all versions together, in ascending order of blocks.
type rehash struct {
	startedAt, duration time.Duration
	// includesTarget is true if the target's manifest was on disk at startedAt.
	includesTarget bool
	// scannedCount is the number of scanned blocks that the scheduler was last told of.
	scannedCount int
}

func (r *rehash) countScannedBlocks(now time.Duration, blockCount int) int {
	if elapsed := now - r.startedAt; elapsed < r.duration {
		return int(float64(blockCount) * elapsed.Seconds() / r.duration.Seconds())
	}
	return blockCount
}

func (n *Node) advanceRehash(now time.Duration) {
	if n.rehash.scannedCount < n.fleet.model.BlockCount {
		n.reportInventories(now)
	}
}

// reportInventories tells the scheduler what the disk holds of each version.
func (n *Node) reportInventories(now time.Duration) {
	blockCount := n.fleet.model.BlockCount
	n.rehash.scannedCount, n.heldCount = n.rehash.countScannedBlocks(now, blockCount), int(n.Blocks.Count())
	n.scheduler.SetInventory(now, currentKey, n.buildInventory(bitset.New(uint(blockCount)).SetAll(), true))
	if n.HasManifest {
		n.scheduler.SetInventory(now, targetKey, n.buildInventory(n.Blocks, n.rehash.includesTarget))
	}
}

func (n *Node) buildInventory(stored *bitset.BitSet, isResumed bool) scheduler.Inventory {
	model := n.fleet.model
	pending := bitset.New(uint(model.BlockCount))
	if isResumed {
		pending.FlipRange(uint(n.rehash.scannedCount), uint(model.BlockCount))
	}
	return scheduler.Inventory{
		BlockCount: model.BlockCount, BlockBytes: model.BlockBytes,
		Held: stored.Difference(pending), Pending: pending, IsResumed: isResumed,
	}
}
