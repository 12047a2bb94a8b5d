package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// maxFailureCount bounds consecutive attempts that fail without a token.
const maxFailureCount = 4

// attempt is one run of a request on one upstream. It occupies a slot there.
type attempt struct {
	id       streamlink.StreamID
	upstream *upstream
	// sample is nil unless the attempt is sampled for a bake.
	sample *bake.Attempt
	// samplesTokens is sample.NeedsTokens(). The copy saves each token a cache miss.
	samplesTokens bool
}

// sendRequest starts assigned, an attempt that has a slot. If it fails, the slot is free again.
func (s *Stream) sendRequest(assigned attempt) error {
	request, target := s.request, assigned.upstream
	request.Epoch, request.Digest = uint64(s.label.Epoch), s.label.Digest[:]
	if target.isPeer() && !s.isPinned() {
		// The peer admits the stream, holds its first token, and sends its label.
		request.Epoch, request.Digest = 0, nil
	}
	s.movePendingToSink(false)
	request.IsResumption, request.ResumeTokenCount, request.Checkpoint = s.isPinned(), s.tokenCount, s.checkpoint.joinRecords()
	s.dispatcher.metrics.countAttempt(target.isPeer(), s.isPinned())
	err := target.client.Start(assigned.id, request)
	if request.Checkpoint = nil; err != nil {
		assigned.release()
	}
	return err
}

// release frees the slot of an attempt that has ended.
func (a *attempt) release() {
	a.sample.End(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED)
	a.upstream.removeStream(a.id)
	*a = attempt{}
}

// cancel ends the attempt, if there is one.
func (a *attempt) cancel() {
	if a.upstream != nil {
		a.sample.Cancel()
		a.upstream.client.Cancel(a.id)
		a.release()
	}
}

func (s *Stream) cancelAttempt() {
	s.attempt.cancel()
	s.state = stateRouting
}

// handleEnd applies the last event of the current attempt.
func (s *Stream) handleEnd(end *workerv1.End) {
	s.cancelMigration()
	source, hadTokens := s.attempt.upstream, s.state == stateStreaming
	s.attempt.sample.End(classifyEnd(end))
	s.attempt.release()
	s.state = stateRouting
	switch end.GetErrorCode() {
	case workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED, workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST:
		s.recordAnswer()
		s.forwardEnd(end)
	case workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE:
		s.fail(s.newUnresumableFailure())
	case workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED:
		s.dispatcher.logger.Warn("engine failed", "request_id", s.request.GetRequestId(), "upstream", source.member.Name, "error", end.GetErrorMessage())
		if end.GetHasCrashed() {
			s.handleCrash(source, end, hadTokens)
		} else {
			s.handleEngineError(source, end)
		}
	default:
		s.retryAfterRefusal(source)
	}
}

// handleEngineError asks one more engine. If that fails too, the request is the cause.
func (s *Stream) handleEngineError(source *upstream, end *workerv1.End) {
	hasPeerRetried := source.isPeer() && end.GetStatus() != 0
	if s.search.engineError != nil || hasPeerRetried || s.phase == phaseUnresumable && end.GetStatus() != 0 {
		s.failWithEngineError(end)
		return
	}
	s.search.engineError = end
	s.retryAfterFailure(source, retryEngineFailed)
}

func (s *Stream) failWithEngineError(end *workerv1.End) {
	if end.GetStatus() != 0 {
		s.forwardEnd(end)
	} else {
		s.fail(newFailure(CodeWorkerFailed, "2 consecutive attempts failed, the last because %s", end.GetErrorMessage()))
	}
}

// retryAfterRefusal counts a worker's late refusal of a new request as a failure,
// because a worker that was frozen may have used up the time to find a slot.
func (s *Stream) retryAfterRefusal(source *upstream) {
	if !s.isPinned() && !source.isPeer() && time.Since(s.lastProgressAt) > suspicionTimeout {
		s.retryAfterFailure(source, retryRefused)
	} else {
		s.retry(source, retryRefused)
	}
}

// abandonAttempt cancels the current attempt and starts another.
func (s *Stream) abandonAttempt(reason retryReason) {
	source := s.attempt.upstream
	s.attempt.sample.End(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED)
	s.cancelMigration()
	s.cancelAttempt()
	s.retryAfterFailure(source, reason)
}

func (s *Stream) retryAfterFailure(source *upstream, reason retryReason) {
	// When a rack or a site fails, a stream can try each of its nodes before the
	// router notices. Such losses say nothing about the request, and count as one.
	isLoss := reason == retryConnectionLost || reason == retryPeerSilent || reason == retryPeerBacklog || reason == retryEngineCrashed
	switch {
	case !isLoss:
		s.search.failureCount++
	case time.Since(s.search.countedLossAt) > s.dispatcher.config.ResumeTimeout:
		s.search.failureCount, s.search.countedLossAt = s.search.failureCount+1, time.Now()
	}
	if source.isPeer() {
		s.startSpillDeadline()
	}
	if s.search.failureCount == maxFailureCount || source.isPeer() && s.search.isPastSpillDeadline(time.Now()) {
		s.fail(newFailure(CodeWorkerFailed, "consecutive attempts failed without a token, the last with %s", reason))
		return
	}
	s.search.deadline = time.Time{}
	if reason == retryPeerBacklog {
		// A peer has a slot, and the request waits only for bandwidth.
		s.search.deadline = s.search.spillDeadline
	}
	s.retry(source, reason)
}

func (s *Stream) retry(source *upstream, reason retryReason) {
	if s.phase == phaseUnresumable {
		s.fail(s.newUnresumableFailure())
		return
	}
	s.dispatcher.metrics.retries.WithLabelValues(string(reason)).Inc()
	s.dispatcher.logger.Debug("retrying request", "request_id", s.request.GetRequestId(), "upstream", source.member.Name,
		"reason", reason, "token_count", s.tokenCount)
	s.discardUnsentResponse()
	s.search.excluded = append(s.search.excluded, source)
	if s.search.hasExpired() {
		s.failSearch()
	} else {
		s.route()
	}
}

func (s *Stream) newUnresumableFailure() *Failure {
	return newFailure(CodeNotResumable, "the worker failed after %d tokens, and no engine can continue this response exactly", s.tokenCount)
}
