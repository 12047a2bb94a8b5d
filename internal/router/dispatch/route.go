package dispatch

import (
	"errors"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/router/balance"
)

// route starts an attempt, queues the stream, or fails it. It requires s.mutex.
//
// A stream without a token is admitted again for each attempt, because the client
// has seen nothing of the earlier admission. Resumption is not admission: a
// pinned stream keeps its label and needs no lease.
func (s *Stream) route() {
	if s.routeDeadline.IsZero() {
		s.startRouteDeadline()
	}
	if !s.isPinned && !s.admit() {
		return
	}
	for s.dispatcher.assignUpstream(s) {
		if s.sendRequest() == nil {
			return
		}
		s.excluded = append(s.excluded, s.upstream)
		s.detachUpstream()
	}
	switch {
	case s.isFromPeer:
		// The ingress router has other sites to try, and its own queue.
		s.fail(failureNoCapacity)
	case !s.checkRouteDeadline():
	case s.isPinned:
		s.dispatcher.enqueue(s, queueKey{reason: waitForResumption, digest: s.label.Digest})
	case !s.dispatcher.enqueue(s, capacityQueue):
		s.fail(failureNoCapacity)
	}
	s.excluded = nil
}

// admit labels the stream from the lease. If it returns false, it has queued or
// failed the stream.
func (s *Stream) admit() bool {
	admission, err := s.dispatcher.lease.Admit(core.SelectCohort(s.request.GetClientHash()))
	switch minEpoch := core.Epoch(s.request.GetMinEpoch()); {
	case errors.Is(err, lease.ErrPaused):
		s.routeDeadline = time.Time{}
		s.dispatcher.enqueue(s, cutoverQueue)
	case errors.Is(err, lease.ErrNoEpoch) && time.Now().Before(s.routeDeadline):
		// The operator can learn of the first epoch before this router does.
		s.dispatcher.enqueue(s, queueKey{reason: waitForFirstEpoch})
	case err != nil:
		s.fail(convertLeaseError(err))
	case admission.Epoch < minEpoch:
		// The message omits admission.Epoch, which may still be held.
		s.fail(newFailure(CodeEpochNotReached, "the current epoch is below the requested minimum of %d", minEpoch))
	default:
		s.label = Label{Epoch: admission.Epoch, Version: admission.Version, Digest: admission.Digest, Site: s.dispatcher.site}
		s.needsHold = admission.IsHeld
		return true
	}
	return false
}

func convertLeaseError(err error) *Failure {
	if errors.Is(err, lease.ErrNoEpoch) {
		return &Failure{CodeNoVersion, err.Error()}
	}
	return &Failure{CodeNoLease, err.Error()}
}

func (s *Stream) startRouteDeadline() {
	timeout := s.dispatcher.config.QueueTimeout
	if s.isPinned {
		timeout = s.dispatcher.config.ResumeTimeout
	}
	s.routeDeadline = time.Now().Add(timeout)
}

// checkRouteDeadline fails the stream and returns false once the deadline has passed.
func (s *Stream) checkRouteDeadline() bool {
	switch {
	case s.routeDeadline.IsZero() || time.Now().Before(s.routeDeadline):
		return true
	case s.isPinned:
		s.fail(failureNoResumption)
	default:
		s.fail(failureNoCapacity)
	}
	return false
}

func (s *Stream) sendRequest() error {
	s.attemptHasTokens, s.lastProgressAt = false, time.Now()
	if s.upstream.isPeer() && !s.isPinned {
		// The peer admits the stream, holds its first token, and sends its label.
		s.label, s.needsHold = Label{}, false
	}
	s.request.Epoch, s.request.Digest = uint64(s.label.Epoch), s.label.Digest[:]
	s.request.ResumeTokenCount = uint32(s.tokenCount)
	s.dispatcher.metrics.countAttempt(s.upstream.isPeer(), s.isPinned)
	return s.upstream.client.Start(s.id, s.request)
}

// assignUpstream takes a slot for stream, and reports whether there was one.
func (d *Dispatcher) assignUpstream(stream *Stream) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if first := d.peekQueueLocked(capacityQueue); first != nil && first != stream && !stream.isPinned {
		return false
	}
	chosen := d.chooseUpstreamLocked(stream)
	if chosen == nil {
		return false
	}
	d.dequeueLocked(stream)
	d.lastStreamID++
	stream.upstream, stream.id = chosen, d.lastStreamID
	chosen.addStream(stream)
	return true
}

// chooseUpstreamLocked prefers a healthy worker, then a peer, then any worker
// that can serve the stream. It returns nil if all are full.
func (d *Dispatcher) chooseUpstreamLocked(stream *Stream) *upstream {
	now, digest := time.Now(), stream.label.Digest
	isReady := func(candidate *worker) bool { return candidate.isReady(digest) }
	if chosen := d.chooseWorkerLocked(stream, now, func(candidate *worker) bool {
		return isReady(candidate) && candidate.isHealthy(now)
	}); chosen != nil {
		return chosen
	}
	if chosen := d.choosePeerLocked(stream); chosen != nil {
		return chosen
	}
	// New streams would keep a draining version loaded for as long as the site is full.
	mayUseDraining := stream.isPinned || !slices.ContainsFunc(d.workers, isReady)
	return d.chooseWorkerLocked(stream, now, func(candidate *worker) bool {
		return isReady(candidate) || mayUseDraining && candidate.isDrainingVersion(digest)
	})
}

func (d *Dispatcher) chooseWorkerLocked(stream *Stream, now time.Time, isEligible func(*worker) bool) *upstream {
	d.candidates, d.workerCandidates = d.candidates[:0], d.workerCandidates[:0]
	for _, candidate := range d.workers {
		if isEligible(candidate) && !slices.Contains(stream.excluded, candidate.upstream) {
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

func (d *Dispatcher) choosePeerLocked(stream *Stream) *upstream {
	if stream.isFromPeer {
		return nil
	}
	hasWaited := stream.queueElement != nil || len(stream.excluded) > 0
	d.peerCandidates = d.peerCandidates[:0]
	for _, candidate := range d.peers {
		spareSlotCount, _ := candidate.getSpareSlots(stream.label.Digest)
		// The routers of a site share their workers, and usually fail together.
		isExcluded := slices.ContainsFunc(stream.excluded, func(tried *upstream) bool { return tried.member.Site == candidate.member.Site })
		// A refusal must come back before the deadline, except from the first attempt.
		isTooFar := hasWaited && candidate.roundTrip > time.Until(stream.routeDeadline)
		// A slow resumption is better than none.
		if isExcluded || !stream.isPinned && (isTooFar || candidate.isCongested()) {
			spareSlotCount = 0
		}
		d.peerCandidates = append(d.peerCandidates, balance.Peer{SpareSlotCount: spareSlotCount, RoundTrip: candidate.roundTrip})
	}
	index, ok := balance.ChoosePeer(d.peerCandidates)
	if !ok {
		return nil
	}
	chosen := d.peers[index]
	if chosen.streamCount.Load() == 0 {
		chosen.sendProbe()
	}
	return chosen.upstream
}

// CheckReadiness returns the reason for which a new request would be refused, or nil.
func (d *Dispatcher) CheckReadiness() error {
	admissions, err := d.lease.ListAdmissions()
	switch {
	case d.isDraining.Load():
		return failureShuttingDown
	case err != nil:
		return convertLeaseError(err)
	case len(admissions) == 0:
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isOverloadedLocked() || !slices.ContainsFunc(admissions, func(admission lease.Admission) bool { return d.hasUpstreamLocked(admission.Digest) }) {
		return failureNoCapacity
	}
	return nil
}

// hasUpstreamLocked reports whether any upstream, full or not, can serve digest.
func (d *Dispatcher) hasUpstreamLocked(digest core.Digest) bool {
	return slices.ContainsFunc(d.workers, func(candidate *worker) bool {
		return candidate.isReady(digest) || candidate.isDrainingVersion(digest)
	}) || slices.ContainsFunc(d.peers, func(candidate *peer) bool {
		_, isReady := candidate.getSpareSlots(digest)
		return isReady
	})
}
