package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/traffic"
)

// announcementMargin is added to the longest round trip to a peer, to give the
// time within which every router has a suspect's update.
const announcementMargin = 100 * time.Millisecond

// handleEnd applies the last event of the current attempt.
func (s *Stream) handleEnd(end *workerv1.End) {
	s.migration.cancel()
	source, hadTokens, onlyIfResumable := s.attempt.upstream, s.state == stateStreaming, s.attempt.onlyIfResumable
	s.attempt.sample.ObserveResponse(int(end.GetPromptTokenCount())-int(end.GetCachedTokenCount()), int(end.GetCompletionTokenCount()))
	s.attempt.sample.End(classifyEnd(end))
	s.attempt.release()
	s.state = stateRouting
	switch end.GetErrorCode() {
	case workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED, workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST:
		if !s.isFromPeer {
			s.trial.RecordAnswer(s.getProgress(time.Now()))
		}
		s.forwardEnd(end)
	case workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE:
		if onlyIfResumable && s.response.phase == phaseEmpty {
			s.isNeverResumable = true
			s.route()
		} else {
			s.fail(newUnresumableFailure(s.response.tokenCount))
		}
	case workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED:
		s.services.logger.Warn("engine failed", "request_id", s.request.GetRequestId(), "upstream", source.member.Name, "error", end.GetErrorMessage())
		if end.GetHasCrashed() {
			s.handleCrash(source, end, hadTokens)
		} else {
			s.handleEngineError(source, end)
		}
	case workerv1.ErrorCode_ERROR_CODE_PREEMPTED:
		s.handlePreemption(source)
	case workerv1.ErrorCode_ERROR_CODE_NO_MEMORY:
		s.services.scheduler.recordMemoryRefusal(source, s.request.GetKeyHash(), len(s.request.GetBody()))
		s.handleRefusal(source)
	default:
		if end.GetNeedsRetry() {
			s.retryAfterFailure(source, retryConnectionLost, true)
		} else {
			s.handleRefusal(source)
		}
	}
}

// handleCrash applies the End of an attempt on source whose engine has died.
func (s *Stream) handleCrash(source *upstream, end *workerv1.End, hadTokens bool) {
	if end.GetSuspectedCrashId() != 0 && s.isFromPeer {
		s.finish(Result{Failure: newEngineFailure(end), End: end})
		return
	}
	evidence := s.trial.RecordCrash(s.getProgress(time.Now()), end, hadTokens)
	switch {
	case evidence.IsQuarantined:
		s.failAfterAnnouncement(newQuarantineFailure(s.trial.GetFingerprint(s.getDigest())))
	case evidence.CrashCount > 0 && s.response.phase == phaseUnresumable:
		s.failAfterAnnouncement(newUnresumableFailure(s.response.tokenCount))
	default:
		s.retryAfterFailure(source, retryEngineCrashed, true)
	}
}

// failAfterAnnouncement delays failure, so that the client's next request cannot
// reach another router before the latest update does.
func (s *Stream) failAfterAnnouncement(failure *Failure) {
	time.AfterFunc(s.services.scheduler.getLongestRoundTrip()+announcementMargin, func() { s.abort(failure) })
}

// handleEngineError asks one more engine. If that fails too, the request is the cause.
func (s *Stream) handleEngineError(source *upstream, end *workerv1.End) {
	hasResponse := end.GetStatus() != 0
	hasPeerRetried := source.isPeer() && !end.GetNeedsRetry()
	isFinal := s.retry.engineError != nil || hasResponse && (hasPeerRetried || s.response.phase == phaseUnresumable)
	switch {
	case !isFinal:
		s.retry.engineError = &engineError{end: end, label: s.response.label, needsHold: s.needsHold}
		s.retryAfterFailure(source, retryEngineFailed, true)
	case hasResponse:
		s.forwardEnd(end)
	default:
		s.fail(newFailure(CodeWorkerFailed, "2 consecutive attempts failed, the last because %s", end.GetErrorMessage()))
	}
}

// handleRefusal counts a late refusal as a failure, which renews the budget. A worker that was frozen
// may have used it up, and so may a peer whose own attempt has failed or was evicted.
func (s *Stream) handleRefusal(source *upstream) {
	if source.isPeer() {
		s.retry.peerRefusedAt = time.Now()
	}
	attemptAge := time.Since(s.lastProgressAt)
	if attemptAge > traffic.StallThreshold || !s.response.isPinned() && !source.isPeer() && attemptAge > unresponsiveTimeout {
		s.retryAfterFailure(source, retryRefused, true)
	} else {
		s.retryElsewhere(source, retryRefused)
	}
}

// abandonAttempt cancels the current attempt and starts another.
func (s *Stream) abandonAttempt(reason retryReason) {
	source, wasDelivered := s.attempt.upstream, !s.isInTransit()
	s.attempt.sample.End(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED)
	isReplaced := s.migration.replaceFailedSource()
	if isReplaced {
		return
	}
	s.migration.cancel()
	s.attempt.cancel()
	s.state = stateRouting
	s.retryAfterFailure(source, reason, wasDelivered)
}

// isInTransit reports whether the attempt is at a peer, and neither a receipt nor a probe has confirmed that the peer has its request.
func (s *Stream) isInTransit() bool {
	target := s.attempt.upstream
	return s.state == stateStarting && target.isPeer() && !target.client.HasReceipt(s.attempt.id) && !s.services.scheduler.hasDelivered(target, s.lastProgressAt)
}

// retryAfterFailure charges the failed attempt's time to the budget only if its request was not delivered.
func (s *Stream) retryAfterFailure(source *upstream, reason retryReason, wasDelivered bool) {
	now, budget := time.Now(), &s.retry.budget
	budget.RecordFailure(now, reason.getCause())
	if wasDelivered {
		budget.Renew(now)
		budget.RaiseTimeout(now, s.getSlotTimeout(now))
	} else {
		budget.RaiseTimeout(now, spillTimeout)
	}
	s.retry.hasFailedAtPeer = s.retry.hasFailedAtPeer || source.isPeer()
	if budget.IsExhausted() {
		s.fail(newFailure(CodeWorkerFailed, "consecutive attempts failed without a token, the last with %s", reason))
	} else {
		s.retryElsewhere(source, reason)
	}
}

func (s *Stream) retryElsewhere(source *upstream, reason retryReason) {
	if s.response.phase == phaseUnresumable {
		s.fail(newUnresumableFailure(s.response.tokenCount))
		return
	}
	s.services.metrics.retries.WithLabelValues(string(reason)).Inc()
	s.services.logger.Debug("retrying request", "request_id", s.request.GetRequestId(), "upstream", source.member.Name,
		"reason", reason, "token_count", s.response.tokenCount)
	s.response.discardHold()
	s.retry.excluded = append(s.retry.excluded, source)
	now := time.Now()
	s.retry.budget.RaiseTimeout(now, s.getSlotTimeout(now))
	if s.retry.budget.HasExpired(now) {
		s.failWithoutSlot()
	} else {
		s.route()
	}
}
