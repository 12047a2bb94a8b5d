package fake

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

func newPrefillSlots(concurrency int) *semaphore.Weighted {
	if concurrency == 0 {
		concurrency = math.MaxInt
	}
	return semaphore.NewWeighted(int64(concurrency))
}

// prefillSequence waits for a prefill slot, and occupies it for next's uncached prompt
// tokens and resumed tokens. A canceled sequence leaves the queue or its slot, and caches nothing.
func (i *instance) prefillSequence(ctx context.Context, next *sequence) error {
	if err := i.engine.prefillSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer i.engine.prefillSlots.Release(1)
	for _, keys := range next.cacheKeys {
		*next.usage.CachedTokenCount += i.cache.countCachedTokens(keys)
	}
	if rate := i.engine.config.PrefillRate; rate > 0 {
		tokenCount := next.usage.PromptTokenCount - next.usage.GetCachedTokenCount() + next.tokenIndex
		if err := backoff.Sleep(ctx, i.scaleDuration(time.Duration(float64(tokenCount)/rate*float64(time.Second)))); err != nil {
			return err
		}
	}
	for _, keys := range next.cacheKeys {
		i.cache.insertBlocks(keys)
	}
	next.cacheKeys = nil
	return nil
}

func (i *instance) scaleDuration(duration time.Duration) time.Duration {
	return i.defect.scaleDuration(i.engine.scaleDuration(duration))
}
