package batching

import (
	"math"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// BlockTokenCount is the unit in which prompts are shared and cached.
const BlockTokenCount = 128

// pool is the KV memory. A computed block of a prompt is shared by the sequences that refer to it, and then cached until its room is needed.
type pool struct {
	referenceCounts map[uint64]int
	// cached has the blocks without a reference.
	cached *simplelru.LRU[uint64, struct{}]
}

func newPool() pool {
	cached, _ := simplelru.NewLRU[uint64, struct{}](math.MaxInt, nil) // It fails only for a size below 1.
	return pool{referenceCounts: map[uint64]int{}, cached: cached}
}

// matchPrefix returns the number of leading keys that are present, and the number of those that have a reference.
func (p pool) matchPrefix(keys []uint64) (presentCount, referencedCount int) {
	for _, key := range keys {
		if p.referenceCounts[key] > 0 {
			referencedCount++
		} else if !p.cached.Contains(key) {
			break
		}
		presentCount++
	}
	return presentCount, referencedCount
}

func (p pool) addReferences(keys []uint64) {
	for _, key := range keys {
		p.referenceCounts[key]++
		p.cached.Remove(key)
	}
}

// removeReferences caches the last of keys first, because a block is useless without its predecessors.
func (p pool) removeReferences(keys []uint64) {
	for _, key := range slices.Backward(keys) {
		if p.referenceCounts[key]--; p.referenceCounts[key] == 0 {
			delete(p.referenceCounts, key)
			p.cached.Add(key, struct{}{})
		}
	}
}

// trimCache evicts blocks until the cache fits into freeTokenCount.
func (p pool) trimCache(freeTokenCount int) {
	for p.cached.Len() > max(freeTokenCount, 0)/BlockTokenCount {
		p.cached.RemoveOldest()
	}
}
