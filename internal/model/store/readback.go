package store

import (
	"context"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/bufferpool"
)

// ReadBack returns when the version is complete, and each block has been hashed where an engine will read it. It follows
// a transfer closely, so the page cache still has the blocks. It relies on a memory copy, and on the rehash after Open.
func (v *Version) ReadBack(ctx context.Context) error {
	var buffers bufferpool.Pool
	hashed := new(bitset.BitSet)
	if v.isReopened {
		hashed = v.GetBlockState().Pending
	}
	for {
		generation := v.GetGeneration()
		state, isComplete := v.GetBlockState(), v.GetStatus().Complete
		hashed.InPlaceIntersection(state.Verified.Union(state.Pending))
		unread := state.Verified.Difference(hashed)
		if v.getMemoryPhase() != memoryAbsent {
			unread.ClearAll()
		}
		if isComplete && unread.None() && v.GetGeneration() == generation {
			return nil
		}
		var group errgroup.Group
		group.SetLimit(getReadConcurrency(v.manifest.BlockSize()))
		for index, found := unread.NextSet(0); found && ctx.Err() == nil; index, found = unread.NextSet(index + 1) {
			group.Go(func() error {
				return buffers.UseBuffer(v.manifest.BlockSize(), func(buffer []byte) error { return v.readVerifiedBlock(int(index), buffer) })
			})
		}
		if err := group.Wait(); err != nil && !needsFetch(err) {
			return err
		}
		hashed.InPlaceUnion(unread.Intersection(v.GetBlockState().Verified))
		if !isComplete {
			if err := v.waitForChange(ctx, generation); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}
