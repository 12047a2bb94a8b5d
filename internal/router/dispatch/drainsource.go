package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/spill"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

// drainSource is an upstream whose streams should leave.
type drainSource struct {
	upstream *upstream
	// digests is the versions whose streams should leave, or nil for all.
	digests []core.Digest
	// evictedIDs is the only streams that should leave a peer.
	evictedIDs []uint64
	// streamCount includes the streams of other routers.
	streamCount int
	// cost is proportional to the time that the drain needs, and equal at all routers.
	cost int64
	age  time.Duration
	// isBlockingLoad means that the worker serves nothing new until these streams have left.
	isBlockingLoad bool
	// precedesQueue means that the worker is the result of findLeadingDrain.
	precedesQueue bool
	// takesFirstDrain means that the worker is a target of the site's first drain.
	takesFirstDrain bool
}

func (w *worker) newDrainSource(siteWorkerCount int) drainSource {
	return drainSource{upstream: w.upstream, streamCount: w.getLoad(), cost: estimateDrainCost(w, siteWorkerCount)}
}

func compareDrainSources(a, b drainSource) int {
	return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.streamCount, b.streamCount), cmp.Compare(b.upstream.member.Name, a.upstream.member.Name))
}

func (s drainSource) includesStream(stream *Stream) bool {
	if s.upstream.isPeer() {
		return slices.Contains(s.evictedIDs, uint64(stream.attempt.id))
	}
	return s.digests == nil || slices.Contains(s.digests, stream.getDigest())
}

// migrationTargets is the slots to which the streams of one version can move.
type migrationTargets struct {
	localSlotCount, remoteSlotCount int
	// regionalSlotCount is the part of remoteSlotCount that is in this router's region.
	regionalSlotCount int
	// unclaimedSlotCount is the part of localSlotCount that no router's queue needs.
	unclaimedSlotCount int
	// workerCount is the workers that have the local slots.
	workerCount int
	// spareSlotCount is localSlotCount less what this site's drains need.
	spareSlotCount   int
	longestRoundTrip time.Duration
	// isSlotAwaited means that the site's queued streams need these slots. longestWait is the age of this router's oldest.
	isSlotAwaited bool
	longestWait   time.Duration
	// hasLeadingDrain means that findLeadingDrain has a result.
	hasLeadingDrain bool
}

// listDrainSources puts the workers first that can be empty soonest. If free slots are scarce, they then empty whole workers.
func (s *scheduler) listDrainSources(now time.Time) (sources []drainSource) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connected := range s.workers.members {
		source := connected.newDrainSource(len(s.workers.members))
		if !connected.isLeaving(now) {
			source.digests = connected.status.drainingDigests
			if len(source.digests) == 0 {
				connected.drainStartedAt = time.Time{}
				continue
			}
		}
		connected.drainStartedAt = cmp.Or(connected.drainStartedAt, now)
		source.age, source.isBlockingLoad = now.Sub(connected.drainStartedAt), len(connected.status.readyDigests) == 0
		source.precedesQueue = slices.ContainsFunc(source.digests, func(digest core.Digest) bool { return s.workers.findLeadingDrain(digest).upstream == source.upstream })
		source.takesFirstDrain = !source.precedesQueue && !connected.isLeaving(now) && slices.ContainsFunc(source.digests, s.workers.isFirstDrainRunning)
		sources = append(sources, source)
	}
	for _, listed := range s.peers.members {
		for _, connected := range listed.path.ListLinks() {
			if evictedIDs := connected.ListEvictedStreams(); len(evictedIDs) > 0 {
				sources = append(sources, drainSource{upstream: connected.Connection, evictedIDs: evictedIDs, streamCount: len(evictedIDs)})
			}
		}
	}
	slices.SortFunc(sources, compareDrainSources)
	s.isDrainingStreams = slices.ContainsFunc(sources, func(source drainSource) bool { return source.upstream.CountStreams() > 0 })
	return sources
}

// estimateDrainCost is in bytes of prefill. The site's workers share the prompts, but none can share the longest.
func estimateDrainCost(source *worker, workerCount int) int64 {
	if source.unmovableCount > 0 {
		return math.MaxInt64
	}
	return source.status.GetOpenPromptBytes()/int64(workerCount) + source.status.GetLongestPromptBytes()
}

// findLeadingDrain returns the worker that a rollout can empty of digest soonest, or the zero value. Its streams precede
// new requests. In a site with a queue, it would otherwise keep all of its slots unused until its longest stream has ended.
func (p *workerPool) findLeadingDrain(digest core.Digest) (leading drainSource) {
	if !p.areDrainsAssigned {
		return leading
	}
	for _, listed := range p.members {
		if !listed.isDrainingVersion(digest) || len(listed.status.readyDigests) > 0 || listed.unmovableCount > 0 || listed.getLoad() == 0 {
			continue
		}
		if source := listed.newDrainSource(len(p.members)); leading.upstream == nil || compareDrainSources(source, leading) < 0 {
			leading = source
		}
	}
	return leading
}

// isFirstDrainRunning reports whether no worker has given up digest yet. A cutover waits for the first of each site. That drain also
// uses the engines of the later ones, which are idle. Those streams move twice, but the ready workers prefill each only once.
func (p *workerPool) isFirstDrainRunning(digest core.Digest) bool {
	return p.areDrainsAssigned && !slices.ContainsFunc(p.members, func(listed *worker) bool {
		isEmptying := listed.isDrainingVersion(digest) && listed.getLoad() > 0
		return !listed.isReady(digest) && !isEmptying && listed.status.GetReport().GetReference() == nil
	})
}

// countPeerMigrationSlots returns the slots for the migrations of other sites. During the site's first drain those are of first
// drains too, for which a cutover also waits. They then precede the site's later drains and its queue, which waits for prefill.
func (p *workerPool) countPeerMigrationSlots(digest core.Digest, now time.Time) (slotCount int, precedesQueue bool) {
	targets := p.surveyMigrationTargets(digest, now)
	if leading := p.findLeadingDrain(digest); leading.upstream != nil && p.isFirstDrainRunning(digest) {
		return targets.localSlotCount - leading.streamCount, true
	}
	return targets.spareSlotCount, false
}

// areFreeSlotsClaimed reports whether the leading drain needs all free slots for digest.
func (p *workerPool) areFreeSlotsClaimed(digest core.Digest, now time.Time) bool {
	claimedCount := p.findLeadingDrain(digest).streamCount
	return claimedCount > 0 && p.surveyMigrationTargets(digest, now).localSlotCount <= claimedCount
}

func (s *scheduler) surveyMigrationTargets(digest core.Digest, now time.Time) (targets migrationTargets) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	targets = s.workers.surveyMigrationTargets(digest, now)
	targets.hasLeadingDrain = s.workers.findLeadingDrain(digest).upstream != nil
	targets.isSlotAwaited, targets.longestWait = s.queue.IsSlotAwaited(digest) || targets.localSlotCount > 0 && targets.unclaimedSlotCount == 0, s.queue.GetLongestWait(digest, now)
	for _, listed := range s.peers.members {
		if slotCount, _ := listed.path.GetSpareSlots(now, digest, spill.PurposeMigration); slotCount > 0 {
			targets.remoteSlotCount += slotCount
			if listed.mayReceive(s.region.getRegion()) {
				targets.regionalSlotCount += slotCount
			}
			targets.longestRoundTrip = max(targets.longestRoundTrip, listed.path.ListLinks()[0].GetRoundTrip())
		}
	}
	return targets
}

func (p *workerPool) surveyMigrationTargets(digest core.Digest, now time.Time) (targets migrationTargets) {
	for _, listed := range p.members {
		freeSlotCount := listed.getSlotCount() - listed.getOccupiedSlotCount(viewPreemptible)
		switch {
		case listed.isDrainingVersion(digest) || listed.isLeaving(now) && (listed.status.GetShuttingDown() || slices.Contains(listed.status.readyDigests, digest)):
			targets.spareSlotCount -= listed.estimateMovableLoad()
		case listed.isReady(digest) && listed.isHealthy(now) && freeSlotCount > 0:
			targets.localSlotCount, targets.workerCount = targets.localSlotCount+freeSlotCount, targets.workerCount+1
			targets.spareSlotCount += freeSlotCount
			targets.unclaimedSlotCount += listed.countUsableSlots(viewPreemptible, waitqueue.RankUnclaimed)
		}
	}
	return targets
}
