package fake

import "github.com/gulmora/gulmora/internal/worker/engine"

// GetCapacity implements engine.CapacityReporter.
func (i *instance) GetCapacity() engine.Capacity {
	config := i.engine.config
	if config.Timing == TimingBatched {
		return engine.Capacity{KVTokenCount: config.Batched.KVTokenCount, CacheTokenCount: config.Batched.KVTokenCount}
	}
	return engine.Capacity{CacheTokenCount: int(config.PrefixCacheTokens)}
}
