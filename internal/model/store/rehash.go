package store

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// scanBatchBytes is the length of the sequential reads of a rehash or copy.
const scanBatchBytes = 2 * manifest.MaxBlockSize

// scanBudget is the memory that the rehashes and copies of all versions share.
type scanBudget struct {
	bufferBytes *semaphore.Weighted
	buffers     bufferpool.Pool
}

// Reverify rehashes every verified block, and recreates deleted files. Corrupt
// blocks become missing, which is not an error: call WaitComplete afterward.
// Correct blocks stay readable throughout.
func (v *Version) Reverify(ctx context.Context) error {
	return cmp.Or(v.repairLayout(ctx), v.verifyAllBlocks(ctx))
}

func (v *Version) verifyAllBlocks(ctx context.Context) error {
	return v.scanBlocks(ctx, func(blocks manifest.BlockRange, buffer []byte) error {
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

// resolvePendingBlocks makes each pending block verified or missing, by
// rehashing the existing files and by copying from other versions.
func (v *Version) resolvePendingBlocks(ctx context.Context, hasFiles bool, plan reusePlan) {
	if !hasFiles && plan == nil {
		return
	}
	if hasFiles {
		if err := v.repairLayout(ctx); err != nil && ctx.Err() == nil {
			v.logger.Error("cannot restore the files of a stored version", "error", err)
		}
	}
	defer v.plannedSharedBytes.Store(0)
	zeroBlockDigest := v.manifest.Algorithm().Sum(make([]byte, v.manifest.BlockSize()))
	// The scan fails only when the version is closed.
	_ = v.scanBlocks(ctx, func(blocks manifest.BlockRange, buffer []byte) error {
		plan.cloneBlocks(v.files, blocks)
		for index := blocks.Start; index < blocks.End; index++ {
			if hasFiles && v.isBlockOnDisk(index, buffer, zeroBlockDigest) {
				v.markVerified(index)
			} else if !plan.reuseBlock(v, index, buffer) {
				v.updateState(func() { v.pending.Clear(uint(index)) })
			}
		}
		return nil
	})
}

// isBlockOnDisk hashes a block. It skips a hole unless the block may consist of
// zeros, which a file system or a backup tool can store as a hole.
func (v *Version) isBlockOnDisk(index int, buffer []byte, zeroBlockDigest core.Digest) bool {
	extent := v.manifest.LocateBlock(index)
	mayBeZero := extent.Length < v.manifest.BlockSize() || v.manifest.BlockDigest(index) == zeroBlockDigest
	return (mayBeZero || v.files.mayHaveData(extent)) && v.files.readExtent(extent, buffer) == nil &&
		v.manifest.MatchesBlock(index, buffer[:extent.Length])
}

// scanBlocks calls visit concurrently for consecutive batches that cover all
// blocks, each with a buffer of one block.
func (v *Version) scanBlocks(ctx context.Context, visit func(blocks manifest.BlockRange, buffer []byte) error) error {
	blockCount, batchLength := v.manifest.BlockCount(), scanBatchBytes/v.manifest.BlockSize()
	shareBytes := int64(maxReadBufferBytes / getReadConcurrency(v.manifest.BlockSize()))
	defer v.scans.buffers.Clear()
	group, groupCtx := errgroup.WithContext(ctx)
	for start := 0; start < blockCount && v.scans.bufferBytes.Acquire(groupCtx, shareBytes) == nil; start += batchLength {
		group.Go(func() error {
			defer v.scans.bufferBytes.Release(shareBytes)
			return v.scans.buffers.UseBuffer(v.manifest.BlockSize(), func(buffer []byte) error {
				return visit(manifest.BlockRange{Start: start, End: min(start+batchLength, blockCount)}, buffer)
			})
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
