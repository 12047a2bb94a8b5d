// Package prefixindex finds how much of a prompt each worker of a site has cached. It copies the tables that
// the workers send (package promptload), so all routers have the same index, of at most streamlink.MaxBlockCount blocks for each worker.
package prefixindex

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

const groupSize = 64

// group is up to groupSize workers, each of which has one bit of a mask.
type group struct {
	memberMask uint64
	// ownerMasks has each block of any member, and no mask of 0.
	ownerMasks map[uint64]uint64
}

// Index is safe for concurrent use. The zero value is empty.
type Index struct {
	mutex  sync.Mutex
	groups []*group
}

// Table is one worker's part of an Index.
type Table struct {
	index *Index
	group *group
	// position is that of the worker in Matches.
	position int
	keys     []uint64
}

// AddWorker returns an empty Table.
func (i *Index) AddWorker() *Table {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	groupIndex := slices.IndexFunc(i.groups, func(listed *group) bool { return listed.memberMask != math.MaxUint64 })
	if groupIndex < 0 {
		groupIndex, i.groups = len(i.groups), append(i.groups, &group{ownerMasks: map[uint64]uint64{}})
	}
	added := &Table{index: i, group: i.groups[groupIndex]}
	added.position = groupIndex*groupSize + bits.TrailingZeros64(^added.group.memberMask)
	added.group.memberMask |= added.getMask()
	return added
}

func (t *Table) getMask() uint64 { return 1 << (t.position % groupSize) }

// ApplyChanges takes changes in the order in which the worker has sent them.
func (t *Table) ApplyChanges(changes []streamlink.BlockChange) {
	if len(changes) == 0 {
		return
	}
	t.index.mutex.Lock()
	defer t.index.mutex.Unlock()
	for _, change := range changes {
		if missingCount := change.Index + 1 - len(t.keys); missingCount > 0 {
			t.keys = append(t.keys, make([]uint64, missingCount)...)
		}
		t.removeKeyLocked(t.keys[change.Index])
		if t.keys[change.Index] = change.Key; change.Key != 0 {
			t.group.ownerMasks[change.Key] |= t.getMask()
		}
	}
}

func (t *Table) removeKeyLocked(key uint64) {
	if key == 0 {
		return
	}
	if remaining := t.group.ownerMasks[key] &^ t.getMask(); remaining != 0 {
		t.group.ownerMasks[key] = remaining
	} else {
		delete(t.group.ownerMasks, key)
	}
}

// Close removes the worker and its blocks. It must be the last call.
func (t *Table) Close() {
	t.index.mutex.Lock()
	defer t.index.mutex.Unlock()
	for _, key := range t.keys {
		t.removeKeyLocked(key)
	}
	t.keys, t.group.memberMask = nil, t.group.memberMask&^t.getMask()
}

// Matches has the number of a prompt's leading blocks that each worker has.
type Matches []int32

// CountBlocks returns 0 for a worker that was added after the search.
func (m Matches) CountBlocks(worker *Table) int {
	if worker.position >= len(m) {
		return 0
	}
	return int(m[worker.position])
}

// MatchPrompt searches the caches of the version with digest. It overwrites buffer, which may be nil.
func (i *Index) MatchPrompt(digest core.Digest, blockHashes []uint64, buffer Matches) Matches {
	if len(blockHashes) == 0 {
		return buffer[:0]
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	matches := append(buffer[:0], make(Matches, len(i.groups)*groupSize)...)
	for groupIndex, listed := range i.groups {
		search := prefixSearch{listed, digest, blockHashes, matches[groupIndex*groupSize:]}
		search.bisectLengths(search.getOwners(1), 1, len(blockHashes))
	}
	return matches
}

// prefixSearch relies on each worker having all predecessors of its blocks.
type prefixSearch struct {
	group       *group
	digest      core.Digest
	blockHashes []uint64
	matches     Matches
}

// getOwners returns the workers that have the first blockCount blocks.
func (s *prefixSearch) getOwners(blockCount int) uint64 {
	return s.group.ownerMasks[streamlink.GetBlockKey(s.digest, s.blockHashes[blockCount-1])]
}

// bisectLengths sets the matches of workerMask, which are from minCount to maxCount.
func (s *prefixSearch) bisectLengths(workerMask uint64, minCount, maxCount int) {
	for workerMask != 0 && minCount < maxCount {
		middleCount := (minCount + maxCount + 1) / 2
		longerMask := workerMask & s.getOwners(middleCount)
		s.bisectLengths(longerMask, middleCount, maxCount)
		workerMask, maxCount = workerMask&^longerMask, middleCount-1
	}
	for ; workerMask != 0; workerMask &= workerMask - 1 {
		s.matches[bits.TrailingZeros64(workerMask)] = int32(minCount)
	}
}
