package scheduler

import (
	"cmp"

	"github.com/bits-and-blooms/bitset"
)

// version connects the parts that act on one replica, and keeps them consistent with it.
type version struct {
	*environment
	replica
	health    healthMonitor
	exporter  exporter
	announcer *announcer
	// download is nil while the replica is complete, and until the first Tick.
	download *download
}

func newVersion(key VersionKey, announcer *announcer, isRecovering bool) *version {
	v := &version{
		environment: announcer.environment,
		replica:     replica{key: key, progressAt: announcer.now},
		health:      healthMonitor{isRecovering: isRecovering},
		announcer:   announcer,
	}
	v.exporter = exporter{environment: announcer.environment, replica: &v.replica}
	announcer.setVersion(key, v)
	return v
}

// close ends the transfers of a version that is no longer desired.
func (v *version) close() {
	v.endDownload()
	v.exporter.answerRequests(0)
	v.announcer.setVersion(v.key, nil)
}

func (v *version) endDownload() {
	if v.download != nil {
		v.download.removeSubscriptions(func(*subscription) bool { return true })
		v.download = nil
	}
}

func (v *version) getHealth() Health { return v.health.getHealth(v.now, v.download) }

// getIncomingStripes returns the stripes in which local origins are supplying more unsent
// blocks. An exported block does not count, because it answers no deferred request.
func (v *version) getIncomingStripes() StripeMask {
	if v.download == nil || !v.download.subscriptions.isReadingOrigin(&v.exporter.exported) {
		return 0
	}
	return v.download.plan.ownedStripes
}

func (v *version) getStatus() Status {
	unsent, incoming := v.exporter.unsent.getStripes(), v.getIncomingStripes()
	return Status{
		Health: v.getHealth(), HasManifest: v.hasManifest, HasYielded: v.health.hasYielded,
		UnsentStripes: unsent | incoming, IsAwaitingOrigin: incoming != 0 && unsent&incoming == 0,
	}
}

// flushUploads sends the responses and the announcements that are due.
func (v *version) flushUploads() {
	v.exporter.answerRequests(v.getIncomingStripes())
	v.announcer.flushDueFeeds(v)
}

func (v *version) applyInventory(inventory Inventory) {
	now := v.now
	inventory.Held, inventory.Pending = cmp.Or(inventory.Held, &bitset.BitSet{}), cmp.Or(inventory.Pending, &bitset.BitSet{})
	wasStaged := v.isStaged()
	v.blockCount, v.blockBytes, v.isResumed = inventory.BlockCount, inventory.BlockBytes, inventory.IsResumed
	hasLostBlock := false
	for _, block := range v.listChanges(inventory) {
		v.pending.remove(block)
		if inventory.Held.Test(uint(block)) {
			v.addHeldBlock(block, distanceLocalWorker)
			continue
		}
		hasLostBlock = hasLostBlock || v.held.contains(block)
		v.held.remove(block)
		v.exporter.unsent.remove(block)
		if inventory.Pending.Test(uint(block)) {
			v.pending.add(block)
		}
		if v.download != nil {
			v.download.updateNeeded(block)
		}
	}
	if hasLostBlock {
		v.health.recordLostBlock(now)
	}
	if !wasStaged {
		v.hasManifest, v.progressAt, v.health.isStoreFailed = true, now, false
		if v.download != nil {
			v.download.addMissingBlocks()
		}
	}
}

// addHeldBlock records a block that arrived from a source at the distance from.
func (v *version) addHeldBlock(block BlockIndex, from distance) {
	if v.held.contains(block) {
		return
	}
	v.held.add(block)
	v.pending.remove(block)
	v.progressAt = v.now
	v.exporter.addBlock(block, from)
	v.announcer.announceBlock(v, block)
	if v.isComplete() {
		v.health.isRecovering = false
		v.endDownload()
	} else if v.download != nil {
		v.download.updateNeeded(block)
	}
}

func (v *version) handleBlock(source *peer, receipt BlockReceipt) {
	switch receipt.Outcome {
	case BlockStored:
		v.health.isStoreFailed = false
		v.setWireSize(receipt.Block, newWireSize(receipt.ByteCount, v.blockBytes))
		if source.distance != distanceLocalWorker {
			v.wideAreaBlockAt = v.now
		}
		v.addHeldBlock(receipt.Block, source.distance)
		// A held block is offered too, because SetInventory may have reported it first.
		if source.distance != distanceLocalWorker {
			v.announcer.offerBlock(v, receipt.Block)
		}
	case BlockCorrupt:
		v.sendToSource(source, Reject{Version: v.key, Block: receipt.Block})
	case BlockWriteFailed:
		v.recordStoreFailure()
	case BlockUndecodable:
	}
	if v.download != nil {
		v.download.handleBlock(source, receipt)
	}
	v.flushUploads()
}

func (v *version) recordStoreFailure() {
	v.health.recordStoreFailure(v.now)
	if v.download != nil {
		v.download.pauseAndCloseWindows()
	}
}
