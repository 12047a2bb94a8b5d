package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
)

// collector deletes an unregistered version if it was removed after its last
// push or registration, or if its push was abandoned. It keeps a complete version that the
// registry merely lacks: the control group may have been restored from a backup
// that is older than a confirmed push.
type collector struct {
	store       *store.Store
	pushes      *pushLog
	idleTimeout time.Duration
	// state is nil until a control node has sent one.
	state atomic.Pointer[controlv1.DesiredState]

	// mutex makes the decision to delete a version atomic with respect to the
	// start of a push.
	mutex sync.Mutex
	// incomplete has the unregistered versions that lack blocks.
	incomplete map[core.Digest]activity
}

// activity is when a version was first seen with verifiedBytes.
type activity struct {
	verifiedBytes int64
	time          time.Time
}

func newCollector(versions *store.Store, pushes *pushLog, idleTimeout time.Duration) *collector {
	return &collector{store: versions, pushes: pushes, idleTimeout: idleTimeout}
}

func collectRegisteredDigests(registry *controlv1.Registry) map[core.Digest]bool {
	digests := map[core.Digest]bool{}
	for _, version := range registry.GetVersions() {
		digests[controlapi.GetDigest(version)] = true
	}
	return digests
}

// setState protects the registered versions from every earlier tombstone. Calls must not be concurrent.
func (c *collector) setState(state *controlv1.DesiredState) {
	previous, position := c.state.Swap(state), getPushPosition(state)
	if previous.GetRegistry().GetLogIndex() != state.GetRegistry().GetLogIndex() || getPushPosition(previous).GroupID != position.GroupID {
		for digest := range collectRegisteredDigests(state.GetRegistry()) {
			c.pushes.recordPosition(digest, position)
		}
	}
}

// stagePush stages a version, and protects it from tombstones up to position.
func (c *collector) stagePush(ctx context.Context, digest core.Digest, encodedManifest []byte, position pushPosition) (*store.Version, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	version, err := c.store.Stage(ctx, digest, encodedManifest)
	if err != nil {
		return nil, err
	}
	delete(c.incomplete, digest)
	c.pushes.recordPosition(digest, position)
	return version, c.pushes.flush()
}

// discardCopy deletes a version that is provably unregistered. Its errors have a Connect code.
func (c *collector) discardCopy(digest core.Digest) (existed bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.state.Load()
	if state == nil {
		return false, connect.NewError(connect.CodeUnavailable, errNoRegistry)
	}
	if c.pushes.isAheadOf(digest, state) {
		return false, connect.NewError(connect.CodeUnavailable, fmt.Errorf("this origin's registry is older than the last push of version %s", digest.Short()))
	}
	if err := controlapi.CheckUnregistered(state.GetRegistry(), digest); err != nil {
		return false, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	_, existed = c.store.Lookup(digest)
	if err := c.store.Remove(digest); err != nil {
		return existed, connect.NewError(connect.CodeInternal, err)
	}
	return existed, nil
}

// collectGarbage deletes nothing before the first state.
func (c *collector) collectGarbage(now time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, unreadable := c.state.Load(), c.store.RetryUnreadable()
	if state == nil {
		return nil
	}
	registered, previous := collectRegisteredDigests(state.GetRegistry()), c.incomplete
	c.incomplete = map[core.Digest]activity{}
	digests, err := c.store.ListDigests()
	for _, digest := range digests {
		// A rollout's target is not registered during its upload.
		if registered[digest] || digest == controlapi.GetDigest(state.GetTarget()) {
			continue
		}
		if c.pushes.isRemoved(digest, state) {
			err = errors.Join(err, c.removeUnlessInUse(digest))
		} else if !slices.Contains(unreadable, digest) && c.trackIdleTime(digest, previous[digest], now) > c.idleTimeout {
			err = errors.Join(err, c.removeUnlessInUse(digest))
		}
	}
	c.pushes.dropEntries(func(digest core.Digest, position pushPosition) bool {
		// A later state may have registered the version, and an orphan may not be staged yet.
		mayBeOrphan := position.LogIndex < state.GetLineage().GetRecoveryIndex()
		return err == nil && c.state.Load() == state && !mayBeOrphan && !registered[digest] && !slices.Contains(digests, digest)
	})
	return errors.Join(err, c.pushes.flush())
}

// removeUnlessInUse leaves the base of a version that is still being written to a later collection.
func (c *collector) removeUnlessInUse(digest core.Digest) error {
	if err := c.store.Remove(digest); !errors.Is(err, store.ErrInUse) {
		return err
	}
	return nil
}

// trackIdleTime returns for how long a version has lacked blocks with no change.
func (c *collector) trackIdleTime(digest core.Digest, last activity, now time.Time) time.Duration {
	var status store.Status
	if version, found := c.store.Lookup(digest); found {
		if status = version.GetStatus(); status.VerifiedBytes == status.TotalBytes || status.PendingBlockCount > 0 {
			return 0
		}
	}
	if last.time.IsZero() || last.verifiedBytes != status.VerifiedBytes {
		last = activity{verifiedBytes: status.VerifiedBytes, time: now}
	}
	c.incomplete[digest] = last
	return now.Sub(last.time)
}
