package origin

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/store"
)

// collector deletes an unregistered version if it was removed after its last
// push, or if its push was abandoned. It keeps a complete version that the
// registry merely lacks: the control group may have been restored from a backup
// that is older than a confirmed push.
type collector struct {
	store       *store.Store
	idleTimeout time.Duration

	// mutex makes the decision to delete a version atomic with respect to the
	// start of a push.
	mutex  sync.Mutex
	pushes *pushLog
	// incomplete has the unregistered versions that lack blocks.
	incomplete map[core.Digest]activity
}

// activity is when a version was first seen at a generation.
type activity struct {
	generation uint64
	time       time.Time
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

// stagePush stages a version, and protects it from tombstones up to logIndex.
func (c *collector) stagePush(ctx context.Context, digest core.Digest, encodedManifest []byte, logIndex uint64) (*store.Version, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	version, err := c.store.Stage(ctx, digest, encodedManifest)
	if err != nil {
		return nil, err
	}
	delete(c.incomplete, digest)
	return version, c.pushes.recordPush(digest, logIndex, c.store)
}

// collectGarbage deletes nothing if registry is nil.
func (c *collector) collectGarbage(registry *controlv1.Registry, now time.Time) error {
	if registry == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	registered, previous := collectRegisteredDigests(registry), c.incomplete
	c.incomplete = map[core.Digest]activity{}
	digests, err := c.store.ListDigests()
	for _, digest := range digests {
		if registered[digest] {
			continue
		}
		if isRemoved := push.FindRemovalIndex(registry, digest) > c.pushes.logIndexes[digest]; isRemoved {
			err = errors.Join(err, c.store.Remove(digest))
		} else if idleTime := c.trackIdleTime(digest, previous[digest], now); idleTime > c.idleTimeout {
			err = errors.Join(err, c.store.Remove(digest))
		}
	}
	return err
}

// trackIdleTime returns for how long a version has lacked blocks with no change.
func (c *collector) trackIdleTime(digest core.Digest, last activity, now time.Time) time.Duration {
	var generation uint64
	if version, found := c.store.Lookup(digest); found {
		if status := version.GetStatus(); status.VerifiedBytes == status.TotalBytes || status.PendingBlockCount > 0 {
			return 0
		}
		generation = version.GetGeneration()
	}
	if last.time.IsZero() || last.generation != generation {
		last = activity{generation: generation, time: now}
	}
	c.incomplete[digest] = last
	return now.Sub(last.time)
}
