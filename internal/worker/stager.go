package worker

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
)

const manifestPollInterval = 50 * time.Millisecond

// stagingOrder tells the stager what the disk must hold.
type stagingOrder struct {
	desired *controlv1.DesiredState
	plan    plan
	// inUse has the digests whose files an engine may have open.
	inUse []core.Digest
}

// stager does the disk work of a desired state: it deletes old versions,
// directs the relay, and persists the epoch.
type stager struct {
	retainedCount int
	versions      *store.Store
	transfers     *relay.Service
	epochs        *epochFile
	logger        *slog.Logger

	order        atomic.Pointer[stagingOrder]
	orderChanged wakeup.Signal

	// The remaining fields are owned by run's goroutine.
	applied *controlv1.DesiredState
	members controlapi.MemberCache
	// appliedDigests is the last list that the relay got.
	appliedDigests []core.Digest
	// retained is the last list of digests to keep, most recently named first.
	retained []core.Digest
}

func (s *stager) setOrder(order stagingOrder) {
	if order.desired != nil {
		s.order.Store(&order)
		s.orderChanged.Notify()
	}
}

// run applies each order until ctx ends. The reconciler repeats its order
// periodically, which retries whatever failed.
func (s *stager) run(ctx context.Context) {
	var previousError error
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.orderChanged:
		}
		order := s.order.Load()
		// Deletion comes first, because a new target may need the space.
		err := s.removeOldVersions(order)
		s.directRelay(order)
		err = errors.Join(err, s.epochs.recordState(order.desired))
		if err != nil && previousError == nil {
			s.logger.Error("cannot update the data directory", "error", err)
		}
		previousError = err
	}
}

func (s *stager) directRelay(order *stagingOrder) {
	digests := s.listRelayedDigests(order.plan)
	if order.desired == s.applied && slices.Equal(digests, s.appliedDigests) {
		return
	}
	s.applied, s.appliedDigests = order.desired, digests
	s.transfers.SetDesiredState(relay.DesiredState{
		Upcoming:           listNewerDigests(order.desired),
		Members:            s.members.List(order.desired.Registry),
		RemovalsRevoke:     order.desired.GetClusterVersion() >= core.ClusterVersion6,
		Digests:            digests,
		ExpectedBytes:      controlapi.GetNewestVersion(order.desired).GetSizeBytes(),
		SiteBandwidthLimit: units.Bandwidth(order.desired.SiteBandwidthLimit),
	})
}

// listNewerDigests returns the versions that were registered after the current one, the newest first.
func listNewerDigests(desired *controlv1.DesiredState) (digests []core.Digest) {
	for _, version := range slices.Backward(desired.GetRegistry().GetVersions()) {
		if version.GetName() == desired.GetCurrent().GetName() {
			break
		}
		digests = append(digests, controlapi.GetDigest(version))
	}
	return digests
}

// listRelayedDigests returns the named versions, and then the other complete ones,
// from which an origin that lost its disk can refill.
func (s *stager) listRelayedDigests(current plan) []core.Digest {
	digests := current.listFetched()
	for _, digest := range s.retained {
		if s.isComplete(digest) && !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	return digests
}

func (s *stager) removeOldVersions(order *stagingOrder) error {
	// After a restart, a partitioned router may send a state that is older than
	// the disk. It must not delete the versions of a later epoch.
	if core.Epoch(order.desired.Epoch) < s.epochs.getHighest() {
		return nil
	}
	required := slices.Concat(order.plan.named, order.inUse)
	candidates := slices.Concat(order.plan.named, s.retained, order.inUse)
	for _, version := range s.versions.List() {
		candidates = append(candidates, version.Manifest().Digest())
	}
	needsSpace := s.needsSpace(order.plan)
	retainedLimit := s.retainedCount
	if s.canDeferDeletion(order) {
		retainedLimit++
	}
	var retained []core.Digest
	for _, digest := range candidates {
		_, isStored := s.versions.Lookup(digest)
		isSpare := isStored && !needsSpace && len(retained) < retainedLimit && !controlapi.IsVersionRemoved(order.desired.GetRegistry(), digest)
		if (isSpare || slices.Contains(required, digest)) && !slices.Contains(retained, digest) {
			retained = append(retained, digest)
		}
	}
	// The relay stages a deleted version again if its new digests arrive late.
	hasSurplus := slices.ContainsFunc(s.versions.List(), func(version *store.Version) bool {
		return !slices.Contains(retained, version.Manifest().Digest())
	})
	if slices.Equal(retained, s.retained) && !hasSurplus {
		return nil
	}
	if err := s.versions.RemoveExcept(retained...); err != nil {
		return err
	}
	s.retained = retained
	return nil
}

// needsSpace reports whether the transfer of a named version has found the disk full.
func (s *stager) needsSpace(current plan) bool {
	return slices.ContainsFunc(current.named, func(digest core.Digest) bool { return errors.Is(s.transfers.GetProgress(digest).Err, store.ErrNoSpace) })
}

// canDeferDeletion reports whether the target is incomplete and fits beside the version
// that it replaces on disk, which may be the best base for its coded blocks.
func (s *stager) canDeferDeletion(order *stagingOrder) bool {
	target := order.desired.GetTarget()
	if target == nil {
		return false
	}
	if version, found := s.versions.Lookup(controlapi.GetDigest(target)); found {
		return !version.GetStatus().Complete
	}
	// The factor of 2 leaves space for the cache of coded blocks.
	spareBytes, err := s.versions.GetSpareBytes()
	return err == nil && spareBytes >= 2*target.GetSizeBytes()
}

func (s *stager) isComplete(digest core.Digest) bool {
	version, found := s.versions.Lookup(digest)
	return found && version.GetStatus().Complete
}

func (s *stager) isRehashing(digest core.Digest) bool {
	version, found := s.versions.Lookup(digest)
	return found && version.GetStatus().PendingBlockCount > 0
}

// waitForManifest returns the version of digest as soon as its staging has begun.
func (s *stager) waitForManifest(ctx context.Context, digest core.Digest) (*store.Version, error) {
	for {
		if version, found := s.versions.Lookup(digest); found {
			return version, nil
		}
		if err := backoff.Sleep(ctx, manifestPollInterval); err != nil {
			return nil, err
		}
	}
}
