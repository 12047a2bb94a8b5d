package fake

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/gulmora/gulmora/internal/worker/engine/fake/batching"
)

const cacheBlockTokenCount = 16

// prefixCache models an engine's KV cache: a bounded set of prompt blocks, each
// keyed by the hash of the prompt up to its end. It affects timing only.
type prefixCache struct {
	// blocks is nil if the cache is disabled.
	blocks *lru.Cache[uint64, struct{}]
}

func newPrefixCache(tokenCapacity int) (*prefixCache, error) {
	if tokenCapacity < cacheBlockTokenCount {
		return &prefixCache{}, nil
	}
	blocks, err := lru.New[uint64, struct{}](tokenCapacity / cacheBlockTokenCount)
	if err != nil {
		return nil, fmt.Errorf("create prefix cache: %w", err)
	}
	return &prefixCache{blocks}, nil
}

// listCacheKeys returns the keys of prompt's whole blocks, in order.
func (i *instance) listCacheKeys(prompt []byte) []uint64 {
	blockSize := cacheBlockTokenCount * bytesPerPromptToken
	if i.batcher != nil {
		blockSize = batching.BlockTokenCount * bytesPerPromptToken
	} else if i.cache.blocks == nil {
		return nil
	}
	keys := make([]uint64, len(prompt)/blockSize)
	hash := xxhash.New()
	for index := range keys {
		_, _ = hash.Write(prompt[index*blockSize:][:blockSize])
		keys[index] = hash.Sum64()
	}
	return keys
}

// countCachedTokens returns the length of the cached prefix of the prompt that has keys.
func (c *prefixCache) countCachedTokens(keys []uint64) uint32 {
	hitCount := 0
	for hitCount < len(keys) && c.blocks.Contains(keys[hitCount]) {
		hitCount++
	}
	return uint32(hitCount * cacheBlockTokenCount)
}

func (c *prefixCache) insertBlocks(keys []uint64) {
	// A block is useless without its predecessors, so they are evicted after it.
	for _, key := range slices.Backward(keys) {
		c.blocks.Add(key, struct{}{})
	}
}
