package scheduler

import (
	"iter"
	"time"

	"github.com/bits-and-blooms/bitset"
)

const (
	// stallTimeout is the time without progress after which a download counts as
	// stalled, and no longer keeps less urgent versions paused.
	stallTimeout = 3 * time.Second
	// storeRetryDelay is the pause of a download after a failed write.
	storeRetryDelay = 2 * time.Second
	// corruptionPenalty is how long a node yields its duties after its disk lost a block.
	corruptionPenalty = 30 * time.Second
	// initialLocalLatency and initialRemoteLatency are the block latencies
	// assumed until responses arrive.
	initialLocalLatency  = 100 * time.Millisecond
	initialRemoteLatency = 1500 * time.Millisecond
)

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

// version is the transfer state of one desired version.
type version struct {
	key         VersionKey
	hasManifest bool
	// isStaged is true once blockCount, blockBytes and the block sets are valid.
	isStaged   bool
	blockCount int
	blockBytes int

	isResumed bool

	held    blockSet
	pending blockSet
	// needed holds the blocks that are neither held nor pending and have no request, late requests aside.
	needed blockSet
	// exported holds the blocks that another site is known to have, held or not.
	exported blockSet
	// unsent holds the held blocks that are not exported. It is
	// empty in a site without an origin.
	unsent blockSet
	// unsentCursor is where the search for the next unsent block begins.
	unsentCursor BlockIndex
	// withheld is in ascending order of dueAt.
	withheld []withheldBlock

	// subscriptions is empty while the version is complete.
	subscriptions []*subscription
	// nextSubscriptionIndex is where the round-robin order of requests continues.
	nextSubscriptionIndex int
	ownedStripes          StripeMask
	// fallbackStripes are fetched from the local workers that this node otherwise
	// only watches. It is empty until a stall suggests that failures split the ring.
	fallbackStripes StripeMask
	// isPlanStale is true if subscriptions must be planned again although no health changed.
	isPlanStale bool
	// plannedHealth is this node's health when subscriptions was planned.
	plannedHealth Health
	// latencies is the moving average of the time from request to response, by distance.
	latencies [distanceCount]time.Duration

	progressAt time.Duration
	isPaused   bool
	// isFailed is true from a store error until the next successful write.
	isFailed bool
	retryAt  time.Duration
	// unreliableUntil is the end of the penalty for the last lost block.
	unreliableUntil time.Duration
	// hasYielded is true once a Tick has found the health below HealthGood.
	hasYielded bool
	recovery   recovery

	// isRebalancing is true once one stripe is finished and another is far behind.
	isRebalancing bool
	arrivals      arrivalMeter
	lag           lagDetector
	manifestFetch manifestFetch
}

func newVersion(key VersionKey, now time.Duration) *version {
	return &version{
		key:        key,
		progressAt: now,
		recovery:   recovery{heardAt: now},
		latencies:  [distanceCount]time.Duration{initialLocalLatency, initialLocalLatency, initialRemoteLatency},
	}
}

func (v *version) isComplete() bool { return v.isStaged && v.held.countBlocks() == v.blockCount }

func (v *version) isStalled(now time.Duration) bool { return now-v.progressAt >= stallTimeout }

func (v *version) isRehashing() bool { return v.isResumed && v.pending.getStripes() != 0 }

func (v *version) getHealth(now time.Duration) Health {
	switch {
	case v.isFailed && !v.isComplete(), now < v.unreliableUntil:
		return HealthFailed
	case now < v.lag.laggingUntil, v.isRehashing(), v.recovery.isActive && !v.isComplete(), v.hasManifest && !v.isStaged && v.isStalled(now):
		return HealthLagging
	default:
		return HealthGood
	}
}

// SetManifestAvailable reports that the caller holds the verified manifest of
// key, and can serve it.
func (s *Scheduler) SetManifestAvailable(now time.Duration, key VersionKey) {
	s.now = now
	if v := s.findVersion(key); v != nil {
		v.hasManifest, v.progressAt = true, now
		s.flushDueFeeds()
	}
}

// SetStoreFailed reports that key could not be staged. The node yields its
// stripes until the version is staged or a block is stored.
func (s *Scheduler) SetStoreFailed(now time.Duration, key VersionKey) {
	if v := s.findVersion(key); v != nil {
		v.recordStoreFailure(now)
	}
}

func (v *version) recordStoreFailure(now time.Duration) {
	v.isFailed, v.isPaused, v.retryAt = true, true, now+storeRetryDelay
	for _, sub := range v.subscriptions {
		sub.window.productBlockCount = 0
	}
}

// SetInventory reports which blocks of key the store holds. The next Tick acts on it.
func (s *Scheduler) SetInventory(now time.Duration, key VersionKey, inventory Inventory) {
	s.now = now
	v := s.findVersion(key)
	if v == nil {
		return
	}
	if !v.isStaged {
		s.stageVersion(v, inventory)
	}
	held, pending := convertBitSet(inventory.Held, v.blockCount), convertBitSet(inventory.Pending, v.blockCount)
	changed := newBlockSet(v.blockCount)
	changed.assignWords(func(index int) uint64 {
		return (held.words[index] ^ v.held.words[index]) | (pending.words[index] ^ v.pending.words[index])
	})
	v.pending, v.isResumed = pending, inventory.IsResumed
	hasLostBlock := false
	for block := range changed.iterate(AllStripes) {
		if held.contains(block) {
			s.addHeldBlock(v, block, distanceLocalWorker)
			continue
		}
		hasLostBlock = hasLostBlock || v.held.contains(block)
		v.held.remove(block)
		v.unsent.remove(block)
		v.claimBlock(block)
		v.releaseBlock(block)
	}
	if hasLostBlock {
		v.recordLostBlock(now)
	}
}

// recordLostBlock keeps a disk that corrupts what is written to it from holding
// back its site, and from fetching the same blocks again without pause.
func (v *version) recordLostBlock(now time.Duration) {
	if now < v.unreliableUntil && now >= v.retryAt {
		v.retryAt = now + storeRetryDelay
	}
	v.unreliableUntil, v.isPlanStale = now+corruptionPenalty, true
}

func (s *Scheduler) stageVersion(v *version, inventory Inventory) {
	v.hasManifest, v.isStaged, v.isPlanStale, v.isFailed = true, true, true, false
	v.blockCount, v.blockBytes, v.progressAt = inventory.BlockCount, inventory.BlockBytes, s.now
	v.held, v.pending = newBlockSet(v.blockCount), newBlockSet(v.blockCount)
	v.exported = newBlockSet(v.blockCount)
	v.needed, v.unsent = newBlockSet(v.blockCount), newBlockSet(v.blockCount)
	for block := range BlockIndex(v.blockCount) {
		v.needed.add(block)
	}
	for _, sub := range v.subscriptions {
		sub.allocateBlockSets(v.blockCount)
	}
	// Ascending order lets receivers read and flush their files during the
	// transfer. Any sender that may run beside the default one starts elsewhere,
	// so that the two do not send the same blocks.
	if rank := s.topology.rank; !s.topology.isFirstOriginSite || rank < 0 || rank >= s.topology.local.countOwners() {
		v.unsentCursor = BlockIndex(s.random.IntN(v.blockCount))
	}
}

// addHeldBlock records a block that arrived from a source at the distance from.
func (s *Scheduler) addHeldBlock(v *version, block BlockIndex, from distance) {
	if v.held.contains(block) {
		return
	}
	v.held.add(block)
	v.claimBlock(block)
	v.progressAt = s.now
	if from != distanceRemote && len(s.topology.local.origins) > 0 && !v.exported.contains(block) {
		v.unsent.add(block)
	}
	s.announceBlock(v, block)
	if v.isComplete() {
		s.removeSubscriptions(v, func(*subscription) bool { return true })
	}
}

// IterateUnavailableBlocks yields the missing blocks of key that no responsive
// source has announced. It yields none while the download progresses.
func (s *Scheduler) IterateUnavailableBlocks(key VersionKey) iter.Seq[BlockIndex] {
	return func(yield func(BlockIndex) bool) {
		v := s.findVersion(key)
		if v == nil || !v.isStalled(s.now) {
			return
		}
		for block := range v.needed.iterate(AllStripes) {
			if v.findNearestDistance(block) == distanceCount && !yield(block) {
				return
			}
		}
	}
}
