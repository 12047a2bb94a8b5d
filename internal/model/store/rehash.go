package store

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// scanBatchBytes is the length of the sequential reads of a rehash or copy.
const scanBatchBytes = 2 * manifest.MaxBlockSize

// loadPollInterval is how often a background scan checks whether the loads have ended.
const loadPollInterval = 20 * time.Millisecond

// scanBudget divides memory and the disk among the scans of all versions.
type scanBudget struct {
	backgroundBytes *semaphore.Weighted
	loadBytes       *semaphore.Weighted
	buffers         bufferpool.Pool
	// loadCount is the number of engine loads that are reading a whole version.
	loadCount atomic.Int32
}

func newScanBudget() *scanBudget {
	return &scanBudget{backgroundBytes: semaphore.NewWeighted(maxReadBufferBytes), loadBytes: semaphore.NewWeighted(maxReadBufferBytes)}
}

// beginLoad pauses the rehashes that follow Open.
func (b *scanBudget) beginLoad() (endLoad func()) {
	b.loadCount.Add(1)
	return func() { b.loadCount.Add(-1) }
}

func (b *scanBudget) yieldToLoads(ctx context.Context) {
	for b.loadCount.Load() > 0 && ctx.Err() == nil {
		_ = backoff.Sleep(ctx, loadPollInterval)
	}
}

// Reverify rehashes every verified block, and recreates deleted files. Corrupt
// blocks become missing, which is not an error: call WaitComplete afterward.
// Correct blocks stay readable throughout.
func (v *Version) Reverify(ctx context.Context) error {
	return cmp.Or(v.repairLayout(ctx), v.verifyAllBlocks(ctx, v.scans.backgroundBytes))
}

func (v *Version) verifyAllBlocks(ctx context.Context, bufferBytes *semaphore.Weighted) error {
	return v.scanBlocks(ctx, bufferBytes, func(blocks manifest.BlockRange, buffer []byte) error {
		for index := blocks.Start; index < blocks.End; index++ {
			if err := v.readVerifiedBlock(index, buffer); err != nil && !needsFetch(err) {
				return err
			}
		}
		return nil
	})
}

// repairLayout restores the manifest and the files' existence and sizes, and
// removes everything else. Blocks that were in a deleted file, or past the end of
// a truncated one, become missing.
func (v *Version) repairLayout(ctx context.Context) error {
	v.layoutMutex.Lock()
	defer v.layoutMutex.Unlock()
	if v.closed {
		return ErrClosed
	}
	return v.files.handles.useTransientSlot(func() error { return v.repairLayoutLocked(ctx) })
}

func (v *Version) repairLayoutLocked(ctx context.Context) error {
	removalErr := v.removeForeignEntries()
	lostRanges, isIntact := v.files.findLostBlocks()
	var err error
	if !isIntact {
		for _, blocks := range lostRanges {
			v.markRangeLost(blocks)
		}
		err = v.files.createAll(ctx)
	}
	v.files.evictHandles()
	if err != nil {
		return v.recordWriteError(err)
	}
	v.updateState(func() {
		v.layoutSuspect = false
		if !isIntact {
			v.layoutDirty = true
			v.requestSyncIfDueLocked()
		}
	})
	return removalErr
}

func (v *Version) markRangeLost(blocks manifest.BlockRange) {
	cause := errors.New("the file was deleted or truncated")
	for index := blocks.Start; index < blocks.End; index++ {
		if v.HasBlock(index) {
			_ = v.markCorrupt(index, cause)
		}
	}
}

// rehashFiles makes each pending block verified or missing, by hashing the existing
// files and by reusing the blocks of other versions.
func (v *Version) rehashFiles(ctx context.Context, plan reusePlan) {
	if err := v.repairLayout(ctx); err != nil && ctx.Err() == nil {
		v.logger.Error("cannot restore the files of a stored version", "error", err)
	}
	zeroBlockDigest := v.manifest.Algorithm().Sum(zeros[:v.manifest.BlockSize()])
	hasHoles := false
	for index := 0; index < v.manifest.BlockCount() && !hasHoles && ctx.Err() == nil; index++ {
		hasHoles = !v.mayBeOnDisk(index, zeroBlockDigest)
	}
	v.updateState(func() { v.presumedIntact = !hasHoles && plan == nil && v.lossCount == 0 })
	v.resolvePendingBlocks(ctx, plan, func(index int, buffer []byte) bool {
		v.scans.yieldToLoads(ctx)
		isCorrect := v.HasBlock(index) || v.mayBeOnDisk(index, zeroBlockDigest) && v.files.hasCorrectBlock(index, buffer)
		if !isCorrect && !hasHoles {
			v.markSuspect(index)
		}
		return isCorrect
	})
}

// zeros is never written, so it occupies no memory.
var zeros [manifest.MaxBlockSize]byte

// mayBeOnDisk is false for a hole, unless the block may consist of zeros, which a
// file system or a backup tool can store as a hole.
func (v *Version) mayBeOnDisk(index int, zeroBlockDigest core.Digest) bool {
	extent := v.manifest.LocateBlock(index)
	if extent.Length < v.manifest.BlockSize() {
		zeroBlockDigest = v.manifest.Algorithm().Sum(zeros[:extent.Length])
	}
	return v.manifest.BlockDigest(index) == zeroBlockDigest || v.files.mayHaveData(extent)
}

func (v *Version) reuseBlocks(ctx context.Context, plan reusePlan) {
	if plan != nil {
		v.resolvePendingBlocks(ctx, plan, func(int, []byte) bool { return false })
	}
}

func (v *Version) resolvePendingBlocks(ctx context.Context, plan reusePlan, isOnDisk func(index int, buffer []byte) bool) {
	defer v.plannedSharedBytes.Store(0)
	// The scan fails only when the version is closed.
	_ = v.scanBlocks(ctx, v.scans.backgroundBytes, func(blocks manifest.BlockRange, buffer []byte) error {
		plan.cloneBlocks(v.files, blocks)
		for index := blocks.Start; index < blocks.End && ctx.Err() == nil; index++ {
			if isOnDisk(index, buffer) {
				v.resolveBlock(index, true)
			} else if v.isPending(index) && !plan.reuseBlock(v, index, buffer) {
				v.resolveBlock(index, false)
			}
		}
		return nil
	})
}

// scanBlocks calls visit concurrently for consecutive batches that cover all
// blocks, each with a buffer of one block.
func (v *Version) scanBlocks(ctx context.Context, bufferBytes *semaphore.Weighted, visit func(blocks manifest.BlockRange, buffer []byte) error) error {
	blockCount, batchLength := v.manifest.BlockCount(), scanBatchBytes/v.manifest.BlockSize()
	shareBytes := int64(maxReadBufferBytes / getReadConcurrency(v.manifest.BlockSize()))
	defer v.scans.buffers.Clear()
	group, groupCtx := errgroup.WithContext(ctx)
	for start := 0; start < blockCount && bufferBytes.Acquire(groupCtx, shareBytes) == nil; start += batchLength {
		group.Go(func() error {
			defer bufferBytes.Release(shareBytes)
			return v.scans.buffers.UseBuffer(v.manifest.BlockSize(), func(buffer []byte) error {
				return visit(manifest.BlockRange{Start: start, End: min(start+batchLength, blockCount)}, buffer)
			})
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
