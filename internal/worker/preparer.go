package worker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const preparationRetryInterval = time.Second

// preparation is the immutable result of the work that precedes a drain.
type preparation struct {
	// failure is why the engine cannot run the version.
	failure error
}

// preparations has the versions whose preparation has ended.
type preparations map[core.Digest]*preparation

func (p preparations) getFailure(digest core.Digest) error {
	if p[digest] == nil {
		return nil
	}
	return p[digest].failure
}

// preparer does everything for a version that needs no engine, so that a worker
// gives up a loaded version only for one that it can load.
type preparer struct {
	engine  engine.Engine
	stager  *stager
	changed wakeup.Signal

	// jobs is owned by the reconciler's goroutine.
	jobs  map[core.Digest]*preparationJob
	group sync.WaitGroup
}

type preparationJob struct {
	cancel context.CancelFunc
	result atomic.Pointer[preparation]
}

// setVersions prepares exactly digests, until ctx ends.
func (p *preparer) setVersions(ctx context.Context, digests []core.Digest) {
	for digest, job := range p.jobs {
		if !slices.Contains(digests, digest) {
			job.cancel()
			delete(p.jobs, digest)
		}
	}
	for _, digest := range digests {
		if p.jobs[digest] == nil {
			ctx, cancel := context.WithCancel(ctx)
			job := &preparationJob{cancel: cancel}
			p.jobs[digest] = job
			p.group.Go(func() { p.runJob(ctx, digest, job) })
		}
	}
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

// runJob repeats a failed inspection, because an operator may install the missing program.
func (p *preparer) runJob(ctx context.Context, digest core.Digest, job *preparationJob) {
	for ctx.Err() == nil {
		weights, err := p.stager.waitForManifest(ctx, digest)
		if err == nil {
			err = weights.WaitComplete(ctx)
		}
		if err == nil {
			err = p.engine.Inspect(weights)
			job.result.Store(&preparation{failure: err})
			p.changed.Notify()
		}
		if err == nil {
			return
		}
		_ = backoff.Sleep(ctx, preparationRetryInterval)
	}
}
