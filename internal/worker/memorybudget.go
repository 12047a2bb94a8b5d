package worker

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// displacementTimeout is how long a new version waits for the memory of one that it displaces. That
// one keeps its memory for longer only during its write-back or a load, and the new one then uses the disk.
const displacementTimeout = 2 * time.Second

// memoryBudget divides host_memory_limit among the engines' copies, the store's memory copies and the files that are locked in the page cache.
type memoryBudget struct {
	versions *store.Store
	// bytes has the capacity limit.
	limit units.Bytes
	bytes *semaphore.Weighted
	// engineBytes is what sleeping and woken engines hold, which has precedence. It is owned by the reconciler's goroutine.
	engineBytes int64
	// fitting is the last result of selectVersions.
	fitting atomic.Pointer[map[core.Digest]bool]
}

func newMemoryBudget(versions *store.Store, limit units.Bytes) *memoryBudget {
	b := &memoryBudget{versions: versions, limit: limit, bytes: semaphore.NewWeighted(int64(limit))}
	b.fitting.Store(new(map[core.Digest]bool))
	versions.EnableMemory(store.MemoryOptions{Owner: core.RoleWorker, Reserve: b.reserveVersion})
	return b
}

// selectVersions returns the set of digests that fit, where earlier ones have precedence. It releases the memory copies of all other versions.
func (b *memoryBudget) selectVersions(digests []core.Digest, getSize func(core.Digest) int64) map[core.Digest]bool {
	fitting, spareBytes := map[core.Digest]bool{}, int64(b.limit)-b.engineBytes
	for _, digest := range digests {
		if sizeBytes := getSize(digest); sizeBytes <= spareBytes {
			fitting[digest], spareBytes = true, spareBytes-sizeBytes
		}
	}
	b.fitting.Store(&fitting)
	for _, version := range b.versions.List() {
		if !fitting[version.Manifest().Digest()] {
			version.ReleaseMemory()
		}
	}
	return fitting
}

func (b *memoryBudget) reserveVersion(ctx context.Context, m *manifest.Manifest) (release func()) {
	if !(*b.fitting.Load())[m.Digest()] {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, displacementTimeout)
	defer cancel()
	release, _ = b.reserveBytes(ctx, m.TotalBytes())
	return release
}

// reserveBytes waits for the memory that other versions are giving up.
func (b *memoryBudget) reserveBytes(ctx context.Context, sizeBytes int64) (release func(), _ error) {
	if err := b.bytes.Acquire(ctx, sizeBytes); err != nil {
		return nil, err
	}
	return func() { b.bytes.Release(sizeBytes) }, nil
}
