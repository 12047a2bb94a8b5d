package store

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// scanBatchBytes is the length of the sequential reads of a rehash or copy.
const scanBatchBytes = 2 * manifest.MaxBlockSize

// yieldPollInterval is how often background work checks whether the foreground reads have ended.
const yieldPollInterval = 20 * time.Millisecond

// scanBudget divides memory and the disk among the scans of all versions.
type scanBudget struct {
	backgroundBytes *semaphore.Weighted
	loadBytes       *semaphore.Weighted
	buffers         bufferpool.Pool
	// foregroundReadCount counts the reads that a rollout waits for: an engine's load of a version, and a decoder's read of its base.
	foregroundReadCount atomic.Int32
}

func newScanBudget() *scanBudget {
	return &scanBudget{backgroundBytes: semaphore.NewWeighted(maxReadBufferBytes), loadBytes: semaphore.NewWeighted(maxReadBufferBytes)}
}

// beginForegroundRead pauses the write-backs of memory copies, and the rehashes that follow Open.
func (b *scanBudget) beginForegroundRead() (endRead func()) {
	b.foregroundReadCount.Add(1)
	return func() { b.foregroundReadCount.Add(-1) }
}

func (b *scanBudget) yieldToForegroundReads(ctx context.Context) {
	for b.foregroundReadCount.Load() > 0 && ctx.Err() == nil {
		_ = backoff.Sleep(ctx, yieldPollInterval)
	}
}

// blockScanner passes over all blocks of a version within the store's budget.
type blockScanner struct {
	manifest *manifest.Manifest
	budget   *scanBudget
}

func (s *blockScanner) verifyAllBlocks(ctx context.Context, bufferBytes *semaphore.Weighted, reader *blockReader) error {
	return s.scanBlocks(ctx, bufferBytes, func(blocks manifest.BlockRange, buffer []byte) error {
		for index := blocks.Start; index < blocks.End; index++ {
			if err := reader.readVerifiedBlock(index, buffer); err != nil && !needsFetch(err) {
				return err
			}
		}
		return nil
	})
}

// scanBlocks calls visit concurrently for consecutive batches that cover all
// blocks, each with a buffer of one block.
func (s *blockScanner) scanBlocks(ctx context.Context, bufferBytes *semaphore.Weighted, visit func(blocks manifest.BlockRange, buffer []byte) error) error {
	blockCount, batchLength := s.manifest.BlockCount(), scanBatchBytes/s.manifest.BlockSize()
	shareBytes := int64(maxReadBufferBytes / getReadConcurrency(s.manifest.BlockSize()))
	defer s.budget.buffers.Clear()
	group, groupCtx := errgroup.WithContext(ctx)
	for start := 0; start < blockCount; start += batchLength {
		if err := bufferBytes.Acquire(groupCtx, shareBytes); err != nil {
			break
		}
		group.Go(func() error {
			defer bufferBytes.Release(shareBytes)
			return s.budget.buffers.UseBuffer(s.manifest.BlockSize(), func(buffer []byte) error {
				return visit(manifest.BlockRange{Start: start, End: min(start+batchLength, blockCount)}, buffer)
			})
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
