package dispatch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/traffic"
)

const (
	upstreamCheckInterval = 100 * time.Millisecond
	// sweepInterval is the resolution of the streams' timeouts, and of ejections.
	sweepInterval     = 500 * time.Millisecond
	keepAliveInterval = 15 * time.Second

	// spillTimeout is the budget of a request that overloaded links delay or fail.
	spillTimeout = 20 * time.Second
	// backlogTimeout is the time in a link's send queue after which a request waits for any upstream
	// instead. A burst can queue minutes of prompts before any probe is late.
	backlogTimeout = 2 * time.Second
	// receiptTimeout detects a worker that sends heartbeats, but receives nothing.
	receiptTimeout = 3 * time.Second
	// answerTimeout detects a peer that sends heartbeats, but receives nothing.
	answerTimeout = spillTimeout / 2
)

// monitor checks the upstreams and the streams periodically, so that no stream needs a timer for its timeouts.
type monitor struct {
	*services
	spillServer *spillServer
	// stalledStreamCount is as of the latest sweep.
	stalledStreamCount atomic.Int64
}

func (m *monitor) run(ctx context.Context) {
	upstreamChecks, sweeps := time.Tick(upstreamCheckInterval), time.Tick(sweepInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-upstreamChecks:
			m.clock.Tick(upstreamCheckInterval)
			m.checkPeers(time.Now())
			m.spillServer.announceOffer(0)
		case <-m.scheduler.workersChanged:
			m.spillServer.announceOffer(0)
		case <-sweeps:
			now := time.Now()
			m.ejectSlowWorkers(now)
			m.recorder.Sweep()
			m.firstTokens.forgetOldWaits(now)
			m.responses.forgetOldWaits(now)
			m.sweepStreams(now)
		}
	}
}

// checkPeers retries the streamed requests of a silent peer that have no token yet. Others wait for the
// link's timeout: not every stream can resume, and an unstreamed request may have run for minutes.
func (m *monitor) checkPeers(now time.Time) {
	_, err := m.lease.Admit(core.DefaultCohort)
	for _, silent := range m.scheduler.checkUpstreams(now, err == nil || errors.Is(err, lease.ErrPaused)) {
		visitStreams(silent, func(stream *Stream) {
			if !stream.response.isPinned() && stream.request.GetIsStreamed() {
				stream.abandonAttempt(retryPeerSilent)
			}
		})
	}
}

func (m *monitor) ejectSlowWorkers(now time.Time) {
	for _, name := range callWithLock(m.scheduler, func() []core.NodeName { return m.scheduler.workers.ejectSlowWorkers(now) }) {
		m.metrics.ejections.Inc()
		m.logger.Warn("slow worker ejected", "upstream", name)
	}
}

func (m *monitor) sweepStreams(now time.Time) {
	var stalledCount int64
	desired, unmovableCounts := m.scheduler.getDesiredState(), map[*upstream]int{}
	for _, stream := range m.streams.listElements() {
		stream.mutex.Lock()
		if stream.state != stateDone {
			stream.trial.Renew(stream.getProgress(now))
			m.checkTimeouts(stream, desired, now)
		}
		if isStalled(stream) {
			stalledCount++
		}
		if source := stream.attempt.upstream; source != nil && stream.isUnmovable() && !isLowPriority(stream.request) {
			unmovableCounts[source]++
		}
		stream.mutex.Unlock()
	}
	m.stalledStreamCount.Store(stalledCount)
	m.scheduler.mutex.Lock()
	defer m.scheduler.mutex.Unlock()
	m.scheduler.workers.recordUnmovableStreams(unmovableCounts)
}

// isStalled is false for an attempt at a peer, which counts it itself.
func isStalled(stream *Stream) bool {
	source := stream.attempt.upstream
	return source != nil && stream.getIdleDuration() > traffic.StallThreshold && !source.isPeer() && (stream.request.GetIsStreamed() || stream.isOverdue(false))
}

func (m *monitor) checkTimeouts(stream *Stream, desired *controlv1.DesiredState, now time.Time) {
	idleDuration, client := stream.getIdleDuration(), &stream.response
	client.observeOutput(now)
	isDelayed := idleDuration > backlogTimeout && stream.isInTransit()
	switch {
	case now.Sub(stream.startedAt) > m.config.StreamTimeout:
		stream.fail(newFailure(CodeStreamTimeout, "the response took longer than the limit of %v", m.config.StreamTimeout))
	case idleDuration > m.config.FirstTokenTimeout && stream.state == stateStarting && stream.request.GetIsStreamed() && !stream.isFromPeer:
		stream.fail(newFailure(CodeWorkerFailed, "the engine sent no token within the limit of %v", m.config.FirstTokenTimeout))
	case isDelayed && stream.retry.budget.HasExpired(now) && stream.retry.budget.GetWaitDuration(now) > spillTimeout:
		stream.failWithoutSlot()
	case isDelayed && m.shouldLeavePeer(stream.attempt, idleDuration, now):
		stream.abandonAttempt(retryPeerBacklog)
	case stream.state == stateStarting && m.isUndelivered(stream.attempt, now):
		stream.abandonAttempt(retryConnectionLost)
	case stream.state == stateStreaming && client.phase == phaseResumable && idleDuration > m.config.TokenTimeout:
		stream.abandonAttempt(retryTokenTimeout)
	case idleDuration > traffic.StallThreshold && m.isHungOnReplacedVersion(stream, desired):
		stream.abandonAttempt(retryRolledBack)
	case m.isWithdrawn(stream):
		stream.restartWithdrawn()
	case client.isPinned() && now.Sub(client.lastOutputAt) > keepAliveInterval-sweepInterval:
		client.lastOutputAt = now
		client.sink.AppendKeepAlive()
		stream.flush(false)
	}
}

// isUndelivered is false for an attempt at a peer, whose congested link may delay a request for longer.
func (m *monitor) isUndelivered(started attempt, now time.Time) bool {
	client := started.upstream.client
	return !started.upstream.isPeer() && client.IsReceiptOverdue(now, receiptTimeout+m.config.SilenceMargin) && client.AwaitsReceipt(started.id)
}

// shouldLeavePeer requires an attempt that has been in transit for attemptAge, which exceeds backlogTimeout.
func (m *monitor) shouldLeavePeer(delayed attempt, attemptAge time.Duration, now time.Time) bool {
	return delayed.upstream.client.IsBacklogged(delayed.id) ||
		attemptAge > answerTimeout && !m.scheduler.hasPeerAnswered(delayed.upstream, now.Add(-answerTimeout))
}

// isHungOnReplacedVersion reports whether the first output of stream is overdue, and its cohort has
// left its version. A release that hangs would block the client, and its worker's reload,
// until the engine's idle_timeout.
func (m *monitor) isHungOnReplacedVersion(stream *Stream, desired *controlv1.DesiredState) bool {
	if stream.state != stateStarting || stream.response.phase != phaseEmpty || stream.attempt.upstream.isPeer() || !stream.isOverdue(isRolledBack(desired, stream.getDigest())) {
		return false
	}
	admission, err := m.lease.Admit(stream.getCohort())
	return err == nil && admission.Digest != stream.getDigest()
}

// isWithdrawn reports whether an attempt that has no output yet began during a pause that has been canceled. The hold notices that for the others.
func (m *monitor) isWithdrawn(stream *Stream) bool {
	if !stream.needsHold || stream.state != stateStarting || stream.response.phase != phaseEmpty {
		return false
	}
	admission, err := m.lease.Admit(stream.getCohort())
	return err == nil && admission.Epoch < stream.response.label.Epoch
}

func isRolledBack(desired *controlv1.DesiredState, digest core.Digest) bool {
	return slices.ContainsFunc(desired.GetRolledBackDigests(), func(listed []byte) bool { return bytes.Equal(listed, digest[:]) })
}
