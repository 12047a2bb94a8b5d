package store

import (
	"context"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// pendingResolver makes a version's pending blocks verified or missing, from local data alone.
type pendingResolver struct {
	*blockWriter
	scanner     *blockScanner
	reservation *spaceReservation
	plan        reusePlan
}

// rehashFiles makes each pending block verified or missing, by hashing the existing
// files and by reusing the blocks of other versions.
func (r pendingResolver) rehashFiles(ctx context.Context) {
	if err := r.layout.repair(ctx); err != nil && ctx.Err() == nil {
		r.faults.logger.Error("cannot restore the files of a stored version", "error", err)
	}
	zeroBlockDigest := r.manifest.Algorithm().Sum(zeros[:r.manifest.BlockSize()])
	hasHoles := false
	for index := 0; index < r.manifest.BlockCount() && !hasHoles && ctx.Err() == nil; index++ {
		hasHoles = !r.mayBeOnDisk(index, zeroBlockDigest)
	}
	r.table.updateState(func() { r.table.presumedIntact = !hasHoles && r.plan == nil && r.table.lossCount == 0 })
	r.resolvePendingBlocks(ctx, func(index int, buffer []byte) bool {
		r.scanner.budget.yieldToForegroundReads(ctx)
		isCorrect := r.table.HasBlock(index) || r.mayBeOnDisk(index, zeroBlockDigest) && r.files.hasCorrectBlock(index, buffer)
		if !isCorrect && !hasHoles {
			r.table.markSuspect(index)
		}
		return isCorrect
	})
}

// zeros is never written, so it occupies no memory.
var zeros [manifest.MaxBlockSize]byte

// mayBeOnDisk is false for a hole, unless the block may consist of zeros, which a
// file system or a backup tool can store as a hole.
func (r pendingResolver) mayBeOnDisk(index int, zeroBlockDigest core.Digest) bool {
	extent := r.manifest.LocateBlock(index)
	if extent.Length < r.manifest.BlockSize() {
		zeroBlockDigest = r.manifest.Algorithm().Sum(zeros[:extent.Length])
	}
	return r.manifest.BlockDigest(index) == zeroBlockDigest || r.files.mayHaveData(extent)
}

func (r pendingResolver) reuseBlocks(ctx context.Context) {
	if r.plan != nil {
		r.resolvePendingBlocks(ctx, func(int, []byte) bool { return false })
	}
}

func (r pendingResolver) resolvePendingBlocks(ctx context.Context, isOnDisk func(index int, buffer []byte) bool) {
	defer r.reservation.plannedSharedBytes.Store(0)
	// The scan fails only when the version is closed.
	_ = r.scanner.scanBlocks(ctx, r.scanner.budget.backgroundBytes, func(blocks manifest.BlockRange, buffer []byte) error {
		r.plan.cloneBlocks(r.files, blocks)
		for index := blocks.Start; index < blocks.End && ctx.Err() == nil; index++ {
			if isOnDisk(index, buffer) {
				r.table.resolveBlock(index, true)
			} else if r.table.isPending(index) {
				r.table.resolveBlock(index, r.reuseBlock(index, buffer))
			}
		}
		return nil
	})
}

// reuseBlock verifies a shared block or copies it, and reports whether it is now
// stored. A source that is corrupt, different or removed is not an error: the
// block is then fetched from a peer.
func (r pendingResolver) reuseBlock(index int, buffer []byte) bool {
	if !r.plan.hasSource(index) {
		return false
	}
	source := r.plan[index]
	// A memory copy needs the bytes of a shared block too. Its write-back checks the shared one.
	if r.plan.isShared(index) && r.table.getMemoryPhase() != memoryActive && r.files.hasCorrectBlock(index, buffer) {
		r.table.markVerified(index, source.method == reuseByLink)
	} else if err := r.copyBlock(index, buffer); err != nil {
		if haveComparableDigests(r.manifest, source.version.manifest) {
			r.table.markSuspect(index)
		}
		return false
	}
	r.faults.counters.reusedBytes.Add(float64(r.manifest.BlockLength(index)))
	return true
}

// copyBlock reads a block's source into buffer, and stores it.
func (r pendingResolver) copyBlock(index int, buffer []byte) error {
	source := r.plan[index]
	extent := manifest.Extent{FileIndex: int(source.fileIndex), Offset: source.offset, Length: r.manifest.BlockLength(index)}
	if err := source.version.readStoredExtent(extent, buffer); err != nil {
		return err
	}
	return r.WriteBlock(index, buffer[:extent.Length])
}
