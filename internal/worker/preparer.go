package worker

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/hostmemory"
)

// preparationPollInterval is the time between retries, and between checks of the locked files.
const preparationPollInterval = time.Second

// preparation is the immutable result of the work that precedes a drain.
type preparation struct {
	engine.Inspection
	inspectedAt time.Time
	// failure is why the engine cannot run the version.
	failure error
	// isVerified means that the files were hashed for a swap.
	isVerified bool
	// locked is nil unless the hashed bytes are in host memory. lockProblem then says why not.
	locked      *lockedFiles
	lockProblem string
	// canBeLocked means that at most other versions keep this one out of host memory.
	canBeLocked bool
}

// lockedFiles is a verified version in host memory.
type lockedFiles struct {
	snapshot *store.Snapshot
	// memory is nil for the store's memory copy, and otherwise locks the disk's files in the page cache.
	memory     *hostmemory.Files
	isUnlocked atomic.Bool
}

// isIntact reports whether a reader of the files gets the bytes that were hashed.
func (f *lockedFiles) isIntact() bool {
	return f != nil && !f.isUnlocked.Load() && (f.memory == nil || f.memory.IsUnchanged()) && f.snapshot.CheckLoaded() == nil
}

// preparations has the versions that have been inspected.
type preparations map[core.Digest]*preparation

func (p preparations) getFailure(digest core.Digest) error {
	if p[digest] == nil {
		return nil
	}
	return p[digest].failure
}

// preparer does everything for a version that needs no engine, so that a worker gives
// up a loaded version only for one that it can load, and swaps without reading a disk.
type preparer struct {
	engine  engine.Engine
	stager  *stager
	changed wakeup.Signal
	memory  *memoryBudget

	// jobs is owned by the reconciler's goroutine.
	jobs  map[core.Digest]*preparationJob
	group sync.WaitGroup
}

type preparationJob struct {
	cancel context.CancelFunc
	// fitsInMemory means that the version's turn in host_memory_limit has come.
	fitsInMemory atomic.Bool
	fitChanged   wakeup.Signal
	result       atomic.Pointer[preparation]
}

func newPreparer(adapter engine.Engine, stager *stager, memoryLimit units.Bytes, changed wakeup.Signal) *preparer {
	return &preparer{
		engine: adapter, stager: stager, changed: changed, jobs: map[core.Digest]*preparationJob{},
		memory: newMemoryBudget(stager.versions, memoryLimit),
	}
}

// setVersions prepares exactly digests, until ctx ends. Earlier ones have precedence in host memory.
func (p *preparer) setVersions(ctx context.Context, digests []core.Digest, getSize func(core.Digest) int64) {
	jobs, fitting := map[core.Digest]*preparationJob{}, p.memory.selectVersions(digests, getSize)
	for _, digest := range digests {
		job, fits := p.jobs[digest], fitting[digest]
		if job == nil {
			job = p.startJob(ctx, digest, fits)
		} else if job.fitsInMemory.Load() != fits {
			job.fitsInMemory.Store(fits)
			job.fitChanged.Notify()
		}
		jobs[digest] = job
	}
	for digest, job := range p.jobs {
		if jobs[digest] == nil {
			job.cancel()
		}
	}
	p.jobs = jobs
}

// startJob repeats a failed inspection, because an operator may install the missing program.
func (p *preparer) startJob(ctx context.Context, digest core.Digest, fitsInMemory bool) *preparationJob {
	ctx, cancel := context.WithCancel(ctx)
	job := &preparationJob{cancel: cancel, fitChanged: wakeup.NewSignal()}
	job.fitsInMemory.Store(fitsInMemory)
	p.group.Go(func() {
		for ctx.Err() == nil {
			if err := p.prepareVersion(ctx, digest, job); err != nil {
				_ = backoff.Sleep(ctx, preparationPollInterval)
			}
		}
	})
	p.group.Go(func() {
		for backoff.Sleep(ctx, preparationPollInterval) == nil {
			_ = p.watchTarget(ctx, digest) // The store reports damage, and peers repair it.
		}
	})
	return job
}

// watchTarget makes the store check the files of a rollout's target once one is deleted or modified. The store
// would otherwise notice at a load or a scrub, and the commit gate would count the worker until then.
func (p *preparer) watchTarget(ctx context.Context, digest core.Digest) error {
	isTarget := func() bool {
		order := p.stager.order.Load()
		return order != nil && controlapi.GetDigest(order.desired.GetTarget()) == digest
	}
	weights, found := p.stager.versions.Lookup(digest)
	if !found || !isTarget() || !weights.GetStatus().Complete {
		return nil
	}
	snapshot, err := weights.PrepareLoad(ctx)
	for err == nil && isTarget() {
		if snapshot.CheckUnchanged() != nil {
			if snapshot, err = weights.PrepareLoad(ctx); err == nil {
				err = snapshot.Verify(ctx)
			}
		} else {
			err = backoff.Sleep(ctx, preparationPollInterval)
		}
	}
	return err
}

func (p *preparer) getResults() preparations {
	results := preparations{}
	for digest, job := range p.jobs {
		if result := job.result.Load(); result != nil {
			results[digest] = result
		}
	}
	return results
}

func (p *preparer) publishResult(job *preparationJob, result preparation) {
	job.result.Store(&result)
	p.changed.Notify()
}

// prepareVersion returns when its result is outdated, or ctx ends.
func (p *preparer) prepareVersion(ctx context.Context, digest core.Digest, job *preparationJob) error {
	weights, err := p.stager.waitForManifest(ctx, digest)
	if err != nil {
		return err
	}
	earlier := job.result.Load()
	// After a restart, the pass that locks the files also rehashes them.
	isReadBack := !job.fitsInMemory.Load() && (earlier == nil || !earlier.isVerified)
	if isReadBack {
		err = weights.ReadBack(ctx)
	} else {
		_, err = weights.PrepareLoad(ctx)
	}
	if err != nil {
		return err
	}
	result := preparation{inspectedAt: time.Now()}
	result.Inspection, result.failure = p.engine.Inspect(weights)
	if errors.Is(result.failure, store.ErrCorrupt) || errors.Is(result.failure, store.ErrMissing) {
		return result.failure // Peers repair the block.
	}
	if earlier == nil || earlier.failure != nil || result.failure != nil {
		p.publishResult(job, result)
	}
	switch {
	case result.failure != nil:
		return result.failure
	case result.NoSwapReason != "":
		weights.ReleaseMemory() // A start reads the files once, and the engine may need the memory.
		return p.lockDuringStarts(ctx, weights, job)
	default:
		return p.holdFiles(ctx, weights, job, result, isReadBack)
	}
}

// lockDuringStarts hashes the files while an engine starts, so that no hash follows the start. It returns when ctx ends.
func (p *preparer) lockDuringStarts(ctx context.Context, weights *store.Version, job *preparationJob) error {
	isStarting := func() bool { return weights.IsPinned() && job.fitsInMemory.Load() }
	for backoff.Sleep(ctx, preparationPollInterval) == nil {
		if !isStarting() {
			continue
		}
		startCtx, cancel := context.WithCancel(ctx)
		var lock sync.WaitGroup
		lock.Go(func() {
			// After an error, the engine's adapter hashes the files.
			if snapshot, err := weights.PrepareLoad(startCtx); err == nil && !snapshot.IsInMemory() {
				if _, unlock, err := p.lockFiles(startCtx, weights, snapshot); err == nil {
					<-startCtx.Done()
					unlock()
				}
			}
		})
		for ctx.Err() == nil && isStarting() {
			_ = backoff.Sleep(ctx, preparationPollInterval)
		}
		cancel()
		lock.Wait()
	}
	return nil
}

// holdFiles verifies weights, in host memory if they fit. It returns when they or their fit have changed.
func (p *preparer) holdFiles(ctx context.Context, weights *store.Version, job *preparationJob, result preparation, isReadBack bool) error {
	snapshot, err := weights.PrepareLoad(ctx)
	if err != nil {
		return err
	}
	fitsInMemory := job.fitsInMemory.Load()
	result.lockProblem = fmt.Sprintf("the version does not fit in host_memory_limit %v", p.memory.limit)
	result.canBeLocked = weights.Manifest().TotalBytes() <= int64(p.memory.limit)
	if snapshot.IsInMemory() {
		result.locked, result.lockProblem = &lockedFiles{snapshot: snapshot}, ""
	} else if fitsInMemory {
		locked, unlock, err := p.lockFiles(ctx, weights, snapshot)
		switch {
		case errors.Is(err, store.ErrCorrupt):
			return err
		case err != nil:
			result.lockProblem, result.canBeLocked = err.Error(), false
		default:
			defer unlock()
			result.locked, result.lockProblem = locked, ""
		}
	}
	// Files that are not locked are hashed again after each swap.
	if result.locked == nil && !isReadBack && !job.result.Load().isVerified {
		if err := weights.ReadBack(ctx); err != nil {
			return err
		}
	}
	if err := weights.WaitComplete(ctx); err != nil {
		return err
	}
	result.isVerified = true
	p.publishResult(job, result)
	for ctx.Err() == nil && job.fitsInMemory.Load() == fitsInMemory && (result.locked == nil || result.locked.isIntact()) {
		select {
		case <-ctx.Done():
		case <-job.fitChanged:
		case <-time.After(preparationPollInterval):
		}
	}
	return nil
}

// lockFiles locks and hashes the files in one pass. It waits for the memory that other versions are giving up.
func (p *preparer) lockFiles(ctx context.Context, weights *store.Version, snapshot *store.Snapshot) (_ *lockedFiles, unlock func(), _ error) {
	release, err := p.memory.reserveBytes(ctx, weights.Manifest().TotalBytes())
	if err != nil {
		return nil, nil, err
	}
	var paths []string
	for _, file := range weights.Files() {
		paths = append(paths, filepath.Join(weights.Directory(), file.Path))
	}
	memory, err := hostmemory.Map(paths)
	if err != nil {
		release()
		return nil, nil, err
	}
	locked := &lockedFiles{snapshot: snapshot, memory: memory}
	unlock = func() {
		locked.isUnlocked.Store(true)
		release() // Unlock takes seconds, which a new target must not wait for.
		memory.Unlock()
	}
	lockExtent := func(extent manifest.Extent) error {
		return memory.LockRange(extent.FileIndex, extent.Offset, extent.Length)
	}
	if err := snapshot.LockAndVerify(ctx, lockExtent); err != nil {
		unlock()
		return nil, nil, err
	}
	snapshot.MarkLocked(locked.isIntact)
	return locked, unlock, nil
}
