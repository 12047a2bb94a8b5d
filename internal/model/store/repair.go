package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
)

// repairInterval batches the reports of corruption, because each repair searches all manifests.
const repairInterval = 200 * time.Millisecond

// repairQueue collects the work of runRepairLoop.
type repairQueue struct {
	ready wakeup.Signal

	mutex sync.Mutex
	// blockDigests identifies content of which a copy was found corrupt, or was restored.
	blockDigests map[core.Digest]bool
}

func (q *repairQueue) addBlock(digest core.Digest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.blockDigests == nil {
		q.blockDigests = map[core.Digest]bool{}
	}
	q.blockDigests[digest] = true
	q.ready.Notify()
}

func (q *repairQueue) takeBlocks() (digests map[core.Digest]bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	digests, q.blockDigests = q.blockDigests, nil
	return digests
}

// RunScrubLoop calls Scrub after each interval, which finds corruption in
// versions that nothing reads before a rollback needs them. It also extends the
// repair of a block to every version that has it. It returns nil when ctx ends.
func (s *Store) RunScrubLoop(ctx context.Context, interval time.Duration) error {
	var group errgroup.Group
	group.Go(func() error { return s.runRepairLoop(ctx) })
	for backoff.Sleep(ctx, backoff.Jitter(interval)) == nil {
		s.logScrubError(ctx, s.Scrub(ctx))
	}
	return group.Wait()
}

func (s *Store) logScrubError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrClosed) {
		s.options.Logger.Error("scrub failed", "error", err)
	}
}

// Scrub calls Reverify on every version, one at a time.
func (s *Store) Scrub(ctx context.Context) error {
	var failures error
	for _, version := range s.List() {
		if err := version.Reverify(ctx); !errors.Is(err, ErrClosed) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (s *Store) runRepairLoop(ctx context.Context) error {
	for backoff.Sleep(ctx, repairInterval) == nil {
		select {
		case <-ctx.Done():
		case <-s.repairs.ready:
		}
		for _, copies := range s.findBlockCopies(s.repairs.takeBlocks()) {
			if ctx.Err() == nil && len(copies) > 1 {
				repairCopies(copies)
			}
		}
		for _, version := range s.List() {
			if version.needsScrub.Load() {
				s.logScrubError(ctx, version.Reverify(ctx))
				version.needsScrub.Store(false)
			}
		}
	}
	return nil
}

type blockCopy struct {
	version *Version
	index   int
}

func (s *Store) findBlockCopies(digests map[core.Digest]bool) map[core.Digest][]blockCopy {
	copies := map[core.Digest][]blockCopy{}
	for _, version := range s.List() {
		for index := range version.manifest.BlockCount() {
			if digest := version.manifest.BlockDigest(index); digests[digest] {
				copies[digest] = append(copies[digest], blockCopy{version: version, index: index})
			}
		}
	}
	return copies
}

// repairCopies verifies blocks of equal content, and restores all from an intact one.
func repairCopies(copies []blockCopy) {
	var intact []byte
	for _, c := range copies {
		data := make([]byte, c.version.manifest.BlockLength(c.index))
		if err := c.version.readVerifiedBlock(c.index, data); err == nil {
			intact = data
		}
	}
	for _, c := range copies {
		if intact != nil && !c.version.HasBlock(c.index) {
			_ = c.version.WriteBlock(c.index, intact) // A failure is in Status.Err.
		}
	}
}
