package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// spillTimeout bounds a client's wait for a token while overloaded links delay or fail its attempts.
	// Each attempt and each queue has its own timeout, but those add up to a minute.
	spillTimeout = 20 * time.Second
	// backlogTimeout is the time in a link's send queue after which a request waits for any upstream
	// instead. A burst can queue minutes of prompts before any probe is late.
	backlogTimeout = 2 * time.Second
	// answerTimeout detects a peer that sends heartbeats, but receives nothing.
	answerTimeout = spillTimeout / 2
)

func (s *Stream) isStartingAtPeer() bool {
	return s.state == stateStarting && s.attempt.upstream.isPeer()
}

// shouldLeavePeer reports whether an attempt of age attemptAge has exceeded backlogTimeout or answerTimeout.
func (s *Stream) shouldLeavePeer(attemptAge time.Duration) bool {
	target := s.attempt.upstream
	if attemptAge > backlogTimeout && target.client.IsBacklogged(s.attempt.id) {
		return true
	}
	return attemptAge > answerTimeout && s.isDelayedBySpill() && !s.dispatcher.hasPeerAnswered(target.member)
}

func (d *Dispatcher) hasPeerAnswered(member core.Member) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	target := d.findPeerLocked(member)
	return target != nil && time.Since(target.answeredAt) <= answerTimeout
}

// startSpillDeadline runs after each failed attempt at a peer, and acts on the first of a search.
// It leaves at least ResumeTimeout, because the attempt may have been a long prefill.
func (s *Stream) startSpillDeadline() {
	if s.search.spillDeadline.IsZero() {
		waitDuration := time.Since(cmp.Or(s.search.startedAt, s.lastProgressAt))
		s.search.spillDeadline = time.Now().Add(max(spillTimeout-waitDuration, s.dispatcher.config.ResumeTimeout))
	}
}

func (s *search) isPastSpillDeadline(now time.Time) bool {
	return !s.spillDeadline.IsZero() && now.After(s.spillDeadline)
}

// isDelayedBySpill reports whether the stream is in a queue, or no probe has confirmed that a peer
// has its request. A prefill does not count, because it can take minutes.
func (s *Stream) isDelayedBySpill() bool {
	if s.state != stateStarting {
		return s.state == stateRouting
	}
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	target := s.dispatcher.findPeerLocked(s.attempt.upstream.member)
	return target != nil && slices.ContainsFunc(target.links, func(connected *peerLink) bool {
		return connected.upstream == s.attempt.upstream && !connected.answeredProbeSentAt.After(s.lastProgressAt)
	})
}
