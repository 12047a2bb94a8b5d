package dispatch

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/router/balance"
)

// chooseUpstreamLocked prefers a healthy worker, then a peer, then any worker
// that can serve the stream. It returns nil if all are full.
func (d *Dispatcher) chooseUpstreamLocked(stream *Stream) *upstream {
	now, digest := time.Now(), stream.label.Digest
	isReady := func(candidate *worker) bool { return candidate.isReady(digest) }
	if chosen := d.chooseHealthyWorkerLocked(stream, now); chosen != nil {
		return chosen
	}
	if chosen := d.choosePeerLocked(stream, now, stream.isPinned()); chosen != nil {
		return chosen
	}
	// New streams would keep a draining version loaded for as long as the site is full.
	mayUseDraining := !stream.request.GetIsMigration() && (stream.isPinned() || !slices.ContainsFunc(d.workers, isReady))
	return d.chooseWorkerLocked(stream, now, func(candidate *worker) bool {
		return isReady(candidate) || mayUseDraining && candidate.isDrainingVersion(digest)
	})
}

func (d *Dispatcher) chooseHealthyWorkerLocked(stream *Stream, now time.Time) *upstream {
	return d.chooseWorkerLocked(stream, now, func(candidate *worker) bool {
		return candidate.isReady(stream.label.Digest) && candidate.isHealthy(now)
	})
}

func (d *Dispatcher) chooseWorkerLocked(stream *Stream, now time.Time, isEligible func(*worker) bool) *upstream {
	d.candidates, d.workerCandidates = d.candidates[:0], d.workerCandidates[:0]
	for _, candidate := range d.workers {
		if isEligible(candidate) && candidate.canServe(stream.request, now) && !slices.Contains(stream.search.excluded, candidate.upstream) {
			d.candidates = append(d.candidates, candidate.upstream)
			d.workerCandidates = append(d.workerCandidates, balance.Worker{
				NameHash:  candidate.nameHash,
				Load:      candidate.getLoad(),
				SlotCount: candidate.getSlotCount(),
				Weight:    candidate.health.GetWeight(now),
			})
		}
	}
	if d.config.AffinityLoadFactor != 0 {
		if index, ok := balance.ChooseByAffinity(d.workerCandidates, stream.request.GetAffinityKey(), d.config.AffinityLoadFactor); ok {
			d.metrics.affinityMatches.Inc()
			return d.candidates[index]
		}
	}
	if index, ok := balance.ChooseByLoad(d.workerCandidates); ok {
		return d.candidates[index]
	}
	return nil
}

func (d *Dispatcher) choosePeerLocked(stream *Stream, now time.Time, mayUseDraining bool) *upstream {
	if stream.isFromPeer {
		return nil
	}
	hasWaited := stream.queueEntry != nil || len(stream.search.excluded) > 0
	isEligible := func(candidate *peerLink) bool {
		// A refusal must come back before the deadline, except from the first attempt.
		isTooFar := !stream.isPinned() && hasWaited && candidate.roundTrip > time.Until(stream.search.deadline)
		// A slow resumption is better than none, but only its first attempt joins a backlog. A migration can wait.
		isResumption := stream.isPinned() && stream.state == stateRouting
		ignoresCongestion := isResumption && (stream.search.spillDeadline.IsZero() || !candidate.isFull())
		return candidate.canServe(stream.request, now) && !isTooFar && (ignoresCongestion || !candidate.isCongested())
	}
	d.peerCandidates, d.linkCandidates = d.peerCandidates[:0], d.linkCandidates[:0]
	for _, candidate := range d.peers {
		spareSlotCount, _ := candidate.getSpareSlots(stream.label.Digest, mayUseDraining)
		// The routers of a site share their workers, and usually fail together.
		isExcluded := slices.ContainsFunc(stream.search.excluded, func(tried *upstream) bool { return tried.member.Site == candidate.member.Site })
		if isExcluded || spareSlotCount <= 0 {
			continue
		}
		if eligible := candidate.chooseLink(isEligible); eligible != nil {
			d.linkCandidates = append(d.linkCandidates, eligible)
			d.peerCandidates = append(d.peerCandidates, balance.Peer{SpareSlotCount: spareSlotCount, RoundTrip: eligible.roundTrip})
		}
	}
	index, ok := balance.ChoosePeer(d.peerCandidates)
	if !ok {
		return nil
	}
	d.linkCandidates[index].recordRequest(now, stream)
	return d.linkCandidates[index].upstream
}
