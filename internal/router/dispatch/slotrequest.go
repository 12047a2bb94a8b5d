package dispatch

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/prefill"
	"github.com/gulmora/gulmora/internal/router/spill"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

// slotRequest is what the pools need to know to choose an upstream for one attempt.
type slotRequest struct {
	// stream is only passed on to the chosen upstream.
	stream      *Stream
	now         time.Time
	purpose     spill.Purpose
	digest      core.Digest
	keyHash     uint64
	promptHash  uint64
	blockHashes []uint64
	// promptSize includes the response so far.
	promptSize int
	// prefillByteCount is promptSize, or 0 unless a first token will show the end of the prefill.
	prefillByteCount int
	byteCount        int
	excluded         []*upstream
	// maxBacklog limits the prefill that may precede a migration.
	maxBacklog time.Duration
	// maxRoundTrip limits the distance of a peer.
	maxRoundTrip time.Duration
	// peerRefusedAt is zero unless a peer has refused the request.
	peerRefusedAt time.Time
	// region is that of the API key. awaitedRegion, unless empty, is that of a queued request that precedes this one,
	// which then gets only the upstreams that the other may not use.
	region, awaitedRegion core.RegionName
	// rank selects the credits that the request may use.
	rank waitqueue.Rank

	needsIsolation, mayUsePeer, mayUseRelay, isRetry, hasFailedAtPeer, avoidsDraining bool
	// isMigration is also set with spill.PurposeLowPriority. isPeerMigration means that another site has sent it.
	isMigration, isPeerMigration bool
	// isPaused permits only a healthy worker that is not saturated. A peer may not know of the pause yet, and the request can use one after it.
	isPaused bool
	// precedesQueue means that a migration may take a slot for which new requests wait.
	precedesQueue bool
	// Of a new stream, at most one is set. mayBeUnmovable means that only an engine can tell.
	isUnmovable, mayBeUnmovable bool
	// waitsForPrefill means that the request queues at the router, not behind an engine's backlog.
	// It can then take a worker that is yet to finish loading, or one of another site.
	waitsForPrefill bool
	// lacksMemory is a result: an upstream was left out because it has no memory for this key's body.
	lacksMemory bool
	// backlog is a result: what precedes the prompt on the chosen worker.
	backlog prefill.Backlog
	// cachedSize is a result: the part of the prompt that the chosen worker has.
	cachedSize int
}

func (r *slotRequest) setMigration(mayUsePeer bool, excluded []*upstream, maxBacklog time.Duration) {
	r.isMigration, r.mayUsePeer, r.needsIsolation, r.excluded, r.maxBacklog = true, mayUsePeer, false, excluded, maxBacklog
	r.rank = waitqueue.RankUnclaimed
	if r.purpose != spill.PurposeLowPriority {
		r.purpose = spill.PurposeMigration
	}
}

// placement is the pools' answer to a slotRequest. upstream is nil if there is no slot.
type placement struct {
	upstream *upstream
	// isBusy means that a healthy worker has a slot, but too long a backlog.
	isBusy bool
	// isSaturated means that upstream is a worker with a slot, to which an idle one of another site is preferable. lacksKVMemory is one cause.
	isSaturated, lacksKVMemory bool
	// cachedSize is the part of the prompt that the worker has. backlogCount prompts of backlogSize precede it there, and another router last added one at backlogGrewAt.
	cachedSize, backlogCount, backlogSize int
	backlogGrewAt                         time.Time
	// These become the fields of the attempt.
	onlyIfResumable, isTransfer, isRelayed bool
}

// acceptsUpstream requires scheduler.mutex. It excludes a peer's whole site, whose
// routers share their workers and usually fail together.
func (r *slotRequest) acceptsUpstream(candidate *upstream) bool {
	if !candidate.mayReceive(r.region) || r.awaitedRegion != "" && candidate.mayReceive(r.awaitedRegion) {
		return false
	}
	isExcluded := slices.ContainsFunc(r.excluded, func(tried *upstream) bool {
		return tried == candidate || candidate.isPeer() && tried.member.Site == candidate.member.Site
	})
	lacksMemory := candidate.memoryLimits.excludesRequest(r)
	r.lacksMemory = r.lacksMemory || lacksMemory
	return !isExcluded && !lacksMemory && (!r.needsIsolation || !r.now.Before(candidate.nextIsolationAt))
}
