package relay

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/model/store"
)

const (
	// stageRetryDelay is the time between attempts to stage a version on a full or failing disk.
	stageRetryDelay = time.Second
	// stagingOrderTimeout is the time without progress after which more urgent versions no longer defer a version's staging.
	stagingOrderTimeout = 10 * time.Second
	// resumptionTimeout is the time that more urgent versions get to progress again after a source has returned.
	// It is shorter than an origin's visit to a worker, when it searches them for a version.
	resumptionTimeout = 2 * time.Second
	// reportedChunkLimit is the length limit of Progress.UnavailableChunks.
	reportedChunkLimit = 8
)

// Progress is the state of one version's download.
type Progress struct {
	HasManifest   bool
	TotalBytes    int64
	VerifiedBytes int64
	// WireBytes is the coded size of the blocks received from origins and other sites.
	WireBytes int64
	// UnavailableChunks lists the first chunks with a block that no reachable peer
	// has. It is empty while the download progresses.
	UnavailableChunks []int
	// LossLimitedSource is a peer that cannot use BBR on a path with random packet loss, or empty.
	LossLimitedSource core.NodeName
	// Err is the store error that blocks the download, if any.
	Err error
}

// version is a desired version. The service's mutex guards it.
type version struct {
	digest core.Digest
	// manifest is nil until it is fetched or found in the store.
	manifest *manifest.Manifest
	// stored is nil while the store does not have the version.
	stored *store.Version
	// generation is that of stored when the scheduler last got its inventory.
	generation uint64
	// status is that of stored at generation.
	status store.Status
	// progressAt is when the version became desired, or last gained its manifest or a block.
	progressAt time.Duration
	// isStagingDeferred is true from the arrival of the manifest until stageInOrder starts the staging.
	isStagingDeferred bool
	// sourceMissingAt is the last time at which an origin had no source for the deferred version.
	sourceMissingAt time.Duration
	// cancelStaging is nil if this service never had to stage the version.
	cancelStaging context.CancelFunc
	stageErr      error
	wireBytes     int64
}

// GetProgress returns the progress of a desired version, and the zero value for any other.
func (s *Service) GetProgress(digest core.Digest) Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := scheduler.NewVersionKey(digest)
	v := s.versions[key]
	if v == nil || v.manifest == nil {
		return Progress{}
	}
	progress := Progress{HasManifest: true, TotalBytes: v.manifest.TotalBytes(), WireBytes: v.wireBytes, Err: v.stageErr}
	if v.stored != nil {
		status := v.stored.GetStatus()
		progress.VerifiedBytes, progress.Err = status.VerifiedBytes, status.Err
	}
	for name, src := range s.sources {
		if src.isLossLimited() {
			progress.LossLimitedSource = max(progress.LossLimitedSource, name)
		}
	}
	for block := range s.scheduler.IterateUnavailableBlocks(key) {
		progress.UnavailableChunks = slices.Compact(append(progress.UnavailableChunks, v.manifest.ChunkOfBlock(int(block))))
		if len(progress.UnavailableChunks) == reportedChunkLimit {
			break
		}
	}
	return progress
}

// getVersion returns a copy of a desired version, and the zero value for any other.
func (s *Service) getVersion(key scheduler.VersionKey) version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v := s.versions[key]; v != nil {
		return *v
	}
	return version{}
}

// replaceVersions makes digests the desired versions, and returns their keys.
func (s *Service) replaceVersions(now time.Duration, digests []core.Digest) []scheduler.VersionKey {
	var keys []scheduler.VersionKey
	for _, digest := range digests {
		key := scheduler.NewVersionKey(digest)
		if digest.IsZero() || slices.Contains(keys, key) {
			continue
		}
		keys = append(keys, key)
		if s.versions[key] == nil {
			s.versions[key] = &version{digest: digest, progressAt: now}
		}
	}
	for key, v := range s.versions {
		if !slices.Contains(keys, key) {
			v.stopStaging()
			delete(s.versions, key)
		}
	}
	return keys
}

func (v *version) stopStaging() {
	if v.cancelStaging != nil {
		v.cancelStaging()
	}
}

// pollStore tells the scheduler of blocks that were pushed, reused, rehashed or lost.
func (s *Service) pollStore(now time.Duration, v *version) {
	stored, isStored := s.store.Lookup(v.digest)
	var state store.BlockState
	switch {
	case isStored && (stored != v.stored || stored.GetGeneration() != v.generation):
		v.stored, v.manifest, v.generation = stored, stored.Manifest(), stored.GetGeneration()
		state = stored.GetBlockState()
		status := stored.GetStatus()
		if status.VerifiedBytes > v.status.VerifiedBytes && status.Err == nil {
			v.progressAt = now
		}
		v.status, v.isStagingDeferred = status, false
	case !isStored && v.stored != nil:
		v.stored, v.status = nil, store.Status{}
		// The owner of the store removes a version just before it ceases to desire it.
		s.startStaging(v, stageRetryDelay)
	default:
		return
	}
	s.scheduler.SetInventory(now, scheduler.NewVersionKey(v.digest), scheduler.Inventory{
		BlockCount: v.manifest.BlockCount(),
		BlockBytes: v.manifest.BlockSize(),
		Held:       state.Verified,
		Pending:    state.Pending,
		IsResumed:  v.cancelStaging == nil,
	})
	if !isStored {
		s.scheduler.SetStoreFailed(now, scheduler.NewVersionKey(v.digest))
	}
}

// acceptManifest verifies the manifest that a peer sent. The next tick may stage its version.
func (s *Service) acceptManifest(digest core.Digest, encoded []byte) error {
	decoded, err := manifest.Decode(encoded, digest)
	if err != nil {
		return fmt.Errorf("decode manifest %s: %w", digest.Short(), err)
	}
	s.update(func(now time.Duration) { s.setManifest(now, decoded) })
	return nil
}

func (s *Service) setManifest(now time.Duration, m *manifest.Manifest) {
	key := scheduler.NewVersionKey(m.Digest())
	if v := s.versions[key]; v != nil && v.manifest == nil {
		v.manifest, v.progressAt, v.isStagingDeferred = m, now, true
		s.scheduler.SetManifestAvailable(now, key)
		s.tickRequested.Notify()
	}
}

// stageInOrder stages a version once the more urgent ones are complete or stalled. They
// then have their disk space, and it can share their files.
func (s *Service) stageInOrder(now time.Duration) {
	var hasIncomplete, hasProgress bool
	for _, digest := range s.digests {
		v := s.versions[scheduler.NewVersionKey(digest)]
		if v == nil {
			continue
		}
		// A cut link stalls every version, and an origin must not stage the others before they can share files.
		if v.isStagingDeferred && s.role == core.RoleOrigin && !s.scheduler.HasSource(scheduler.NewVersionKey(digest)) {
			v.sourceMissingAt = now
		}
		if v.isStagingDeferred && (!hasIncomplete || !hasProgress && now-v.sourceMissingAt > resumptionTimeout) {
			v.isStagingDeferred, v.progressAt = false, now
			s.startStaging(v, 0)
		}
		hasIncomplete, hasProgress = hasIncomplete || !v.status.Complete, hasProgress || v.stageErr == nil && now-v.progressAt < stagingOrderTimeout
	}
}

// startStaging creates the files of v after delay, and retries until it succeeds.
func (s *Service) startStaging(v *version, delay time.Duration) {
	v.stopStaging()
	encoded := v.manifest.Bytes()
	v.cancelStaging = s.startTask(func(ctx context.Context) {
		for ; backoff.Sleep(ctx, delay) == nil; delay = stageRetryDelay {
			_, err := s.store.Stage(ctx, v.digest, encoded)
			if ctx.Err() != nil {
				return
			}
			s.update(func(now time.Duration) { s.recordStageResult(now, v, err) })
			if err == nil {
				return
			}
		}
	})
}

func (s *Service) recordStageResult(now time.Duration, v *version, err error) {
	if err != nil {
		s.scheduler.SetStoreFailed(now, scheduler.NewVersionKey(v.digest))
	}
	v.stageErr = err
	s.tickRequested.Notify()
}
