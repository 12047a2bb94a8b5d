package store

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// Version is one stored version, complete or not. It is safe for concurrent use.
type Version struct {
	manifest *manifest.Manifest
	files    *fileSet
	logger   *slog.Logger
	scans    *scanBudget
	repairs  *repairQueue
	counters counters

	// plannedSharedBytes is the size of the blocks to link or clone, until that is done.
	plannedSharedBytes atomic.Int64
	// unreservedBytes is the space that reserveSpace has yet to allocate.
	unreservedBytes atomic.Int64
	needsScrub      atomic.Bool

	cancel       context.CancelFunc
	background   sync.WaitGroup
	syncRequests wakeup.Signal
	// layoutMutex serializes repairLayout with itself and with close. It is
	// acquired before mutex.
	layoutMutex sync.Mutex

	// mutex guards the fields below, and is never held during I/O.
	mutex sync.Mutex
	// verified has the blocks whose correct content was written or read.
	verified      *bitset.BitSet
	verifiedBytes int64
	// pending has the blocks that a local rehash or copy may still supply. It is
	// disjoint from verified.
	pending *bitset.BitSet
	// presumedIntact means that the files were found without holes, and no block has
	// been lost since. Any reader may then read a pending block.
	presumedIntact bool
	// lossCount increases whenever a verified or pending block becomes missing.
	lossCount int
	// suspect has the blocks that were found corrupt, until they are verified again.
	suspect bitset.BitSet
	// dirty has the blocks that were verified after the last fsync started.
	dirty      *bitset.BitSet
	dirtyBytes int64
	// A block that is verified after syncDeadline starts an fsync. The first block
	// after each fsync sets it.
	syncDeadline time.Time
	// layoutDirty is set while the manifest or a directory may need an fsync.
	layoutDirty bool
	// layoutSuspect is set when a file may be absent or have the wrong size.
	layoutSuspect     bool
	syncing           bool
	closed            bool
	corruptBlockCount int
	lastErr           error
	generation        uint64
	// changed is closed at the next state change, and is nil with no waiter.
	changed chan struct{}
}

// BlockState is a snapshot of a version's blocks. A block in neither set must
// be fetched.
type BlockState struct {
	Verified *bitset.BitSet
	// Pending has the blocks that are being rehashed or copied locally.
	Pending *bitset.BitSet
}

// Status summarizes a version.
type Status struct {
	TotalBytes        int64
	VerifiedBytes     int64
	PendingBlockCount int
	// CorruptBlockCount counts the verified blocks that were later found corrupt.
	CorruptBlockCount int
	// Complete means that every block is verified and fsynced. It becomes false
	// again when a block is found corrupt.
	Complete bool
	// Err is the last write or fsync error, until a later fsync succeeds.
	Err error
}

func newVersion(s *Store, m *manifest.Manifest) *Version {
	blockCount := uint(m.BlockCount())
	return &Version{
		manifest: m,
		files: &fileSet{
			fs: s.options.FS, directory: s.getVersionDirectory(m.Digest()), manifest: m, handles: s.handles,
		},
		logger:       s.options.Logger.With("digest", m.Digest()),
		scans:        s.scans,
		repairs:      s.repairs,
		counters:     s.counters,
		syncRequests: wakeup.NewSignal(),
		verified:     bitset.New(blockCount),
		pending:      bitset.New(blockCount),
		dirty:        bitset.New(blockCount),
		layoutDirty:  true,
	}
}

// start launches the background work, before any other goroutine has v.
func (v *Version) start(hasFiles bool, plan reusePlan) {
	for index := range v.manifest.BlockCount() {
		v.pending.SetTo(uint(index), hasFiles || plan.hasSource(index))
	}
	ctx, cancel := context.WithCancel(context.Background())
	v.cancel = cancel
	v.background.Go(func() { v.runSyncLoop(ctx) })
	if hasFiles {
		v.background.Go(func() {
			v.rehashFiles(ctx, plan)
			v.reserveSpace(ctx, plan)
		})
		return
	}
	v.background.Go(func() { v.reuseBlocks(ctx, plan) })
	v.background.Go(func() { v.reserveSpace(ctx, plan) })
}

func (v *Version) close() {
	v.cancel()
	v.layoutMutex.Lock()
	v.updateState(func() { v.closed = true })
	v.layoutMutex.Unlock()
	v.background.Wait()
	v.files.close()
}

// Manifest returns the version's manifest.
func (v *Version) Manifest() *manifest.Manifest { return v.manifest }

// Directory returns the directory of the model's files.
func (v *Version) Directory() string { return filepath.Join(v.files.directory, filesDirectoryName) }

// HasBlock reports whether a block is verified.
func (v *Version) HasBlock(index int) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.verified.Test(uint(index))
}

// GetBlockState returns a copy of the block sets.
func (v *Version) GetBlockState() BlockState {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return BlockState{Verified: v.verified.Clone(), Pending: v.pending.Clone()}
}

// GetGeneration returns a counter that increases whenever the result of
// GetBlockState or GetStatus may have changed.
func (v *Version) GetGeneration() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.generation
}

// GetVerifiedBytes is a faster form of GetStatus().VerifiedBytes.
func (v *Version) GetVerifiedBytes() int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.verifiedBytes
}

// GetStatus returns the version's progress.
func (v *Version) GetStatus() Status {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return Status{
		TotalBytes:        v.manifest.TotalBytes(),
		VerifiedBytes:     v.verifiedBytes,
		PendingBlockCount: int(v.pending.Count()),
		CorruptBlockCount: v.corruptBlockCount,
		Complete:          v.isCompleteLocked(),
		Err:               v.lastErr,
	}
}

func (v *Version) hasAllBlocksLocked() bool { return v.verifiedBytes == v.manifest.TotalBytes() }

func (v *Version) isCompleteLocked() bool {
	return v.hasAllBlocksLocked() && v.dirtyBytes == 0 && !v.layoutDirty && !v.syncing && !v.closed
}

// IsReadable reports whether every block is verified, or awaits only the rehash
// that follows Open.
func (v *Version) IsReadable() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return (v.presumedIntact || v.hasAllBlocksLocked()) && !v.closed
}

// WaitComplete blocks until every block is verified and fsynced.
func (v *Version) WaitComplete(ctx context.Context) error {
	return v.waitUntil(ctx, v.isCompleteLocked)
}

// waitUntil blocks until condition, which runs under mutex, is true.
func (v *Version) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		v.mutex.Lock()
		closed, satisfied := v.closed, condition()
		if v.changed == nil {
			v.changed = make(chan struct{})
		}
		changed := v.changed
		v.mutex.Unlock()
		if closed {
			return ErrClosed
		}
		if satisfied {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updateState runs change under mutex. It wakes the waiters only when the
// version has all blocks or is closed, not for every block of a transfer.
func (v *Version) updateState(change func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change()
	v.generation++
	if v.changed != nil && (v.closed || v.presumedIntact || v.hasAllBlocksLocked()) {
		close(v.changed)
		v.changed = nil
	}
}

// describeBlockError adds a block's position to err.
func (v *Version) describeBlockError(index int, err error) error {
	extent := v.manifest.LocateBlock(index)
	return fmt.Errorf("version %s, chunk %d, block %d (%q at offset %d): %w", v.manifest.Digest().Short(),
		v.manifest.ChunkOfBlock(index), index, v.manifest.Files()[extent.FileIndex].Path, extent.Offset, err)
}
