package dispatch

import (
	"errors"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
)

// search is the state of a stream's search for an upstream that serves it. A token resets it.
type search struct {
	// startedAt orders the streams of a queue.
	startedAt time.Time
	// deadline is zero while it is suspended.
	deadline      time.Time
	excluded      []*upstream
	failureCount  int
	countedLossAt time.Time
	// spillDeadline is zero until an attempt at a peer has failed.
	spillDeadline time.Time
	// engineError is the End of an attempt that a running engine failed, or nil.
	engineError *workerv1.End
}

func (s *search) hasExpired() bool { return !s.deadline.IsZero() && !time.Now().Before(s.deadline) }

// route starts an attempt, queues the stream, or fails it.
//
// A stream that is not pinned is admitted again for each attempt, because the client
// has seen nothing of the earlier admission. Resumption is not admission: a
// pinned stream keeps its label and needs no lease.
func (s *Stream) route() {
	if s.search.deadline.IsZero() {
		s.startSearchDeadline()
	}
	if isAdmitted := s.admit(); !isAdmitted {
		return
	}
	if mayRun := s.checkSuspicion(); !mayRun {
		return
	}
	key := s.getSlotQueue()
	s.startAttempt(key)
	switch {
	case s.state == stateStarting:
		return
	case s.search.engineError.GetStatus() != 0:
		s.dispatcher.dequeue(s)
		s.forwardEnd(s.search.engineError)
	case s.isFromPeer:
		// The ingress router has other sites to try, and its own queue.
		s.fail(failureNoCapacity)
	default:
		s.waitInQueue(key)
	}
	s.search.excluded = nil
}

// startAttempt leaves stateRouting if an upstream has a free slot, and no stream in the queue for key is older.
func (s *Stream) startAttempt(key queueKey) {
	for {
		assigned := s.dispatcher.assignUpstream(s, key)
		if assigned.upstream == nil {
			return
		}
		if err := s.sendRequest(assigned); err == nil {
			s.state, s.attempt, s.lastProgressAt = stateStarting, assigned, time.Now()
			s.loadEntry.SetVersion(s.label.Digest)
			s.sampleAttempt()
			return
		}
		s.search.excluded = append(s.search.excluded, assigned.upstream)
	}
}

func (s *Stream) getSlotQueue() queueKey {
	switch {
	case s.request.GetNeedsIsolation():
		return queueKey{reason: waitForIsolation, digest: s.label.Digest}
	case s.isPinned():
		return queueKey{reason: waitForResumption, digest: s.label.Digest}
	case s.search.failureCount > 0:
		return queueKey{reason: waitForRetry, digest: s.label.Digest}
	default:
		return queueKey{reason: waitForCapacity, digest: s.label.Digest}
	}
}

// waitInQueue fails the stream instead if its deadline has passed or the queue refuses it.
func (s *Stream) waitInQueue(key queueKey) {
	if s.search.hasExpired() {
		s.failSearch()
		return
	}
	if isQueued := s.dispatcher.enqueue(s, key); !isQueued {
		s.failSearch()
	}
}

// admit labels a stream that is not pinned. If it returns false, it has queued or
// failed the stream.
func (s *Stream) admit() bool {
	if s.isPinned() {
		return true
	}
	admission, err := s.dispatcher.lease.Admit(s.getCohort())
	switch minEpoch := core.Epoch(s.request.GetMinEpoch()); {
	case errors.Is(err, lease.ErrPaused):
		s.search.deadline = time.Time{}
		s.dispatcher.enqueue(s, queueKey{reason: waitForCutover, cohort: s.getCohort()})
	case errors.Is(err, lease.ErrNoEpoch) && !s.search.hasExpired():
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

func (s *Stream) startSearchDeadline() {
	now, timeout := time.Now(), s.dispatcher.getQueueTimeout()
	if s.isPinned() {
		timeout = s.dispatcher.config.ResumeTimeout
	} else if s.search.failureCount > 0 {
		timeout = max(timeout, s.dispatcher.config.ResumeTimeout)
	}
	if s.search.deadline = now.Add(timeout); s.search.startedAt.IsZero() {
		s.search.startedAt = now
	}
}

func (s *Stream) failSearch() {
	if s.isPinned() {
		s.fail(failureNoResumption)
	} else {
		s.fail(failureNoCapacity)
	}
}

// assignUpstream takes a slot for stream, whose queue is key. It returns the zero
// attempt if there is none, or if a queued stream has priority.
func (d *Dispatcher) assignUpstream(stream *Stream, key queueKey) attempt {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasPrecedingStreamLocked(stream, key) {
		return attempt{}
	}
	return d.reserveSlotLocked(stream, d.chooseUpstreamLocked(stream))
}

// reserveSlotLocked returns the zero attempt if chosen is nil.
func (d *Dispatcher) reserveSlotLocked(stream *Stream, chosen *upstream) attempt {
	if chosen == nil {
		return attempt{}
	}
	d.dequeueLocked(stream)
	d.lastStreamID++
	chosen.addStream(d.lastStreamID, stream)
	if stream.request.GetNeedsIsolation() {
		chosen.nextIsolationAt = time.Now().Add(isolationRetryInterval)
	}
	return attempt{id: d.lastStreamID, upstream: chosen}
}
