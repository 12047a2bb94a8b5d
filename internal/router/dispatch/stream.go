package dispatch

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
)

// maxFailureCount bounds consecutive attempts that fail without a token, so that
// a request that crashes engines cannot reach every worker.
const maxFailureCount = 4

// minTimeoutForTokenDelay is the least Config.TokenTimeout at which the delay that
// two links can add to an unstreamed response's tokens is a small part of it.
const minTimeoutForTokenDelay = 8 * streamlink.MaxTokenDelay

// Stream is one request, from its admission to its last event. mutex guards the
// fields that change, except queuedAt.
type Stream struct {
	// The fields that each token touches come first, to share cache lines.
	mutex sync.Mutex
	// id identifies the current attempt, and is 0 between attempts.
	id               streamlink.StreamID
	attemptHasTokens bool
	// isFromPeer forbids a second hop.
	isFromPeer bool
	isDone     bool
	// isFlushPending is true while a flush list holds the stream.
	isFlushPending bool
	tokenCount     int
	// lastProgressAt is the time of the last token, or of the attempt's start.
	lastProgressAt time.Time
	hold           *hold
	pending        pendingTokens
	isStreamed     bool
	sink           Sink

	dispatcher *Dispatcher
	// queuedAt is guarded by Dispatcher.mutex.
	queuedAt  time.Time
	request   *workerv1.Request
	startedAt time.Time
	loadEntry loadmeter.Entry
	// label changes with each attempt until isPinned, and never afterward.
	label    Label
	isPinned bool
	hasBegun bool // sink.Begin was called.
	// needsHold means that this router admitted the stream before clients could
	// see its epoch.
	needsHold       bool
	lastKeepAliveAt time.Time
	// upstream is nil between attempts.
	upstream *upstream

	// The search for an upstream. A token resets the first three fields.
	excluded      []*upstream
	failureCount  int
	routeDeadline time.Time
	countedLossAt time.Time
	queueKey      queueKey
	queueElement  *list.Element
}

// hold keeps a stream's events until clients may see its epoch.
type hold struct {
	cancel context.CancelFunc
	tokens []heldTokens
	end    *workerv1.End
}

type heldTokens struct {
	text  []byte
	count int
}

// Cancel ends the stream and frees its slot. It does nothing after the stream has ended.
func (s *Stream) Cancel() { s.abort(failureCanceled) }

func (s *Stream) abort(failure *Failure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDone {
		s.fail(failure)
	}
}

func (s *Stream) start() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedAt = time.Now()
	if s.dispatcher.config.TokenTimeout < minTimeoutForTokenDelay {
		s.request.AllowsTokenDelay = false
	}
	s.dispatcher.mutex.Lock()
	s.dispatcher.streams[s] = struct{}{}
	s.dispatcher.mutex.Unlock()
	if s.dispatcher.isDraining.Load() {
		s.fail(failureShuttingDown)
		return
	}
	s.route()
}

func (s *Stream) releaseHold(ctx context.Context, cohort core.Cohort, label Label) {
	heldAt := time.Now()
	if s.dispatcher.lease.WaitUntilVisible(ctx, cohort, label.Epoch) != nil {
		return
	}
	s.dispatcher.metrics.holdDuration.Observe(time.Since(heldAt).Seconds())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDone {
		return
	}
	held := s.hold
	held.cancel()
	s.hold, s.needsHold = nil, false
	s.beginResponse()
	for _, tokens := range held.tokens {
		s.sink.AppendTokens(tokens.text, tokens.count)
	}
	if held.end != nil {
		s.finish(held.end)
	} else {
		s.flush()
	}
}

// The remaining methods require s.mutex, and that the stream is not done.

// beginResponse pins the label, and then begins either the sink or a hold.
func (s *Stream) beginResponse() {
	s.isPinned = true
	s.loadEntry.SetVersion(s.label.Digest)
	switch {
	case s.hasBegun || s.hold != nil:
	case s.needsHold:
		ctx, cancel := context.WithCancel(context.Background())
		s.hold = &hold{cancel: cancel}
		go s.releaseHold(ctx, core.SelectCohort(s.request.GetClientHash()), s.label)
	default:
		s.hasBegun = true
		s.sink.Begin(s.label)
	}
}

// handleEnd applies the last event of the current attempt.
func (s *Stream) handleEnd(end *workerv1.End) {
	source := s.upstream
	s.detachUpstream()
	switch end.GetErrorCode() {
	case workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		if s.beginResponse(); s.hold != nil {
			s.hold.end = end
		} else {
			s.finish(end)
		}
	case workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST:
		s.fail(&Failure{CodeInvalidRequest, end.GetErrorMessage()})
	case workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE:
		s.fail(newFailure(CodeNotResumable, "the worker failed after %d tokens, and the engine cannot resume a response exactly", s.tokenCount))
	case workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED:
		s.dispatcher.logger.Warn("engine failed", "request_id", s.request.GetRequestId(), "upstream", source.member.Name, "error", end.GetErrorMessage())
		s.retryAfterFailure(source, retryEngineFailed)
	default:
		s.retryAfterRefusal(source)
	}
}

// retryAfterRefusal counts a worker's late refusal of a new request as a failure,
// because a worker that was frozen may have used up the time to find a slot.
func (s *Stream) retryAfterRefusal(source *upstream) {
	if !s.isPinned && !source.isPeer() && time.Since(s.lastProgressAt) > suspicionTimeout {
		s.retryAfterFailure(source, retryRefused)
	} else {
		s.retry(source, retryRefused)
	}
}

// abandonAttempt cancels the current attempt and starts another.
func (s *Stream) abandonAttempt(reason retryReason) {
	source := s.upstream
	s.cancelAttempt()
	s.retryAfterFailure(source, reason)
}

func (s *Stream) retryAfterFailure(source *upstream, reason retryReason) {
	// When a rack or a site fails, a stream can try each of its nodes before the
	// router notices. Such losses say nothing about the request, and count as one.
	if reason != retryConnectionLost && reason != retryPeerSilent {
		s.failureCount++
	} else if time.Since(s.countedLossAt) > s.dispatcher.config.ResumeTimeout {
		s.failureCount, s.countedLossAt = s.failureCount+1, time.Now()
	}
	if s.failureCount == maxFailureCount {
		s.fail(newFailure(CodeWorkerFailed, "%d consecutive attempts failed, the last with %s", s.failureCount, reason))
		return
	}
	s.routeDeadline = time.Time{}
	s.retry(source, reason)
}

func (s *Stream) retry(source *upstream, reason retryReason) {
	s.dispatcher.metrics.retries.WithLabelValues(string(reason)).Inc()
	s.dispatcher.logger.Debug("retrying request", "request_id", s.request.GetRequestId(), "upstream", source.member.Name,
		"reason", reason, "token_count", s.tokenCount)
	s.excluded = append(s.excluded, source)
	if s.checkRouteDeadline() {
		s.route()
	}
}

func (s *Stream) cancelAttempt() {
	s.upstream.client.Cancel(s.id)
	s.detachUpstream()
}

func (s *Stream) detachUpstream() {
	s.upstream.removeStream(s.id)
	s.upstream, s.id = nil, 0
}

func (s *Stream) finish(end *workerv1.End) {
	s.movePendingToSink()
	s.sink.Finish(end)
	s.releaseResources()
}

func (s *Stream) fail(failure *Failure) {
	s.movePendingToSink()
	s.sink.Fail(failure)
	s.releaseResources()
}

// releaseResources is the only way in which a stream ends.
func (s *Stream) releaseResources() {
	s.isDone = true
	s.loadEntry.Close()
	s.request, s.excluded = nil, nil
	if s.upstream != nil {
		s.cancelAttempt()
	}
	if s.hold != nil {
		s.hold.cancel()
	}
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	s.dispatcher.dequeueLocked(s)
	delete(s.dispatcher.streams, s)
}
