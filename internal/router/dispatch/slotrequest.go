package dispatch

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/spill"
)

// slotRequest is what the pools need to know to choose an upstream for one attempt.
type slotRequest struct {
	// stream is only passed on to the chosen upstream.
	stream      *Stream
	now         time.Time
	purpose     spill.Purpose
	digest      core.Digest
	affinityKey uint64
	byteCount   int
	excluded    []*upstream
	// maxRoundTrip limits the distance of a peer.
	maxRoundTrip time.Duration

	needsIsolation, mayUsePeer, isRetry, hasFailedAtPeer, avoidsDraining bool
}

// acceptsUpstream requires scheduler.mutex. It excludes a peer's whole site, whose
// routers share their workers and usually fail together.
func (r *slotRequest) acceptsUpstream(candidate *upstream) bool {
	isExcluded := slices.ContainsFunc(r.excluded, func(tried *upstream) bool {
		return tried == candidate || candidate.isPeer() && tried.member.Site == candidate.member.Site
	})
	return !isExcluded && !candidate.memoryLimit.excludesRequest(r) && (!r.needsIsolation || !r.now.Before(candidate.nextIsolationAt))
}
