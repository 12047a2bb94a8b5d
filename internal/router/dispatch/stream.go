package dispatch

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
	"github.com/gulmora/gulmora/internal/router/prefill"
	"github.com/gulmora/gulmora/internal/router/suspect"
	"github.com/gulmora/gulmora/internal/router/usage"
)

// streamState is what a Stream waits for from its upstreams. After a failed
// attempt, each state but stateDone returns to stateRouting.
type streamState uint8

const (
	// stateRouting: the stream has no attempt. It is in a queue, or about to fail.
	stateRouting streamState = iota
	// stateStarting: the attempt has produced no token. An unstreamed request ends from here.
	stateStarting
	// stateStreaming: the attempt has produced a token.
	stateStreaming
	// stateDone is final.
	stateDone
)

// Stream is one request, from its admission to its last event. mutex guards the
// fields that change. Unless they lock it, the methods require it, and that the
// state is not stateDone.
type Stream struct {
	// The fields that each token touches come first, to share cache lines.
	mutex sync.Mutex
	// attempt is the zero value in stateRouting and stateDone.
	attempt attempt
	state   streamState
	// isFromPeer forbids a second hop, unless mayRelay is set.
	isFromPeer bool
	// isFlushPending is true while a flush list holds the stream.
	isFlushPending bool
	// lastProgressAt is the time of the last token, or of the attempt's start.
	lastProgressAt time.Time
	// migration is nil unless the stream has begun to leave its attempt.
	migration *migration
	response  response

	services  *services
	request   *workerv1.Request
	startedAt time.Time
	loadEntry loadmeter.Entry
	// needsHold means that this router admitted the stream before clients could see its epoch.
	needsHold bool
	// mayRelay means that the stream's ingress router reaches no site with its version.
	mayRelay bool
	// isNeverResumable means that a worker has refused the stream because of onlyIfResumable.
	isNeverResumable bool
	// The response had firstTokenCount tokens at firstTokenAt, which is zero before an attempt's first token.
	firstTokenCount uint32
	firstTokenAt    time.Time
	// backlog and cachedSize are those of the attempt's worker at its start.
	backlog    prefill.Backlog
	cachedSize int
	retry      retryState
	// attempts is empty if isFromPeer.
	attempts usage.AttemptLog
	// trial is the zero value if isFromPeer.
	trial suspect.Trial
	// A change of queueEntry also needs scheduler.mutex.
	queueEntry queueEntry
}

func (s *Stream) getCohort() core.Cohort { return core.SelectCohort(s.request.GetClientHash()) }

func (s *Stream) getDigest() core.Digest { return s.response.label.Digest }

// getIdleDuration returns the time since lastProgressAt, less the router's own starvation.
// It is 0 while the upstream may be waiting for its window.
func (s *Stream) getIdleDuration() time.Duration {
	if s.attempt.pendingExtensionCount > 0 {
		return 0
	}
	return s.services.clock.Since(s.lastProgressAt)
}

func (s *Stream) getProgress(now time.Time) suspect.Progress {
	return suspect.Progress{Now: now, Digest: s.getDigest(), TokenCount: s.response.tokenCount}
}

// Cancel ends the stream and frees its slot. It does nothing after the stream has ended.
func (s *Stream) Cancel() { s.abort(failureCanceled) }

// abort locks the stream.
func (s *Stream) abort(failure *Failure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != stateDone {
		s.fail(failure)
	}
}

// start locks the stream.
func (s *Stream) start() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedAt = time.Now()
	s.services.streams.addElement(s)
	if s.services.isStopping.Load() {
		s.fail(failureShuttingDown)
	} else if failure := s.services.CheckRegion(s.getRegion()); failure != nil {
		s.fail(failure)
	} else {
		s.route()
	}
}

// beginResponse leaves phaseEmpty, by beginning either the sink or a hold.
func (s *Stream) beginResponse() {
	if s.needsHold {
		go s.releaseHold(s.response.startHold(), s.getCohort(), s.response.label.Epoch)
	} else {
		s.response.sendLabel()
	}
}

// releaseHold locks the stream.
func (s *Stream) releaseHold(ctx context.Context, cohort core.Cohort, epoch core.Epoch) {
	heldAt := time.Now()
	err := s.services.lease.WaitUntilVisible(ctx, cohort, epoch)
	if ctx.Err() != nil {
		return
	}
	s.services.metrics.holdDuration.Observe(time.Since(heldAt).Seconds())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil {
		return
	}
	if errors.Is(err, lease.ErrWithdrawn) {
		s.restartWithdrawn()
		return
	}
	if err != nil {
		s.fail(convertLeaseError(err))
		return
	}
	held := s.response.hold
	s.response.discardHold()
	s.needsHold = false
	for _, output := range held.outputs {
		s.forwardOutput(output, false)
	}
	if held.end != nil {
		s.forwardEnd(held.end)
	} else {
		s.flush(false)
	}
}

func (s *Stream) forwardOutput(output openaiwire.Output, mayMerge bool) {
	if s.response.phase == phaseEmpty {
		s.beginResponse()
	}
	s.response.appendOutput(output, mayMerge)
}

// flush can end the stream.
func (s *Stream) flush(mayMerge bool) {
	isAccepted := s.response.flush(mayMerge)
	if !isAccepted {
		s.fail(failureClientTooSlow)
	}
}

// forwardEnd ends the response with the engine's success or the engine's error.
func (s *Stream) forwardEnd(end *workerv1.End) {
	if s.response.phase == phaseEmpty {
		s.beginResponse()
	}
	switch {
	case s.response.phase == phaseHeld:
		s.response.hold.end = end
	case end.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		usage := Usage{end.GetPromptTokenCount(), cmp.Or(end.GetCompletionTokenCount(), s.response.tokenCount), end.CachedTokenCount}
		s.finish(Result{End: end, Usage: usage})
	default:
		s.finish(Result{Failure: newEngineFailure(end), End: end, Usage: s.response.getPartialUsage()})
	}
}

func (s *Stream) fail(failure *Failure) {
	result := Result{Failure: failure, Usage: s.response.getPartialUsage()}
	if worker := s.attempt.upstream; failure == failureCanceled && result.Usage.PromptTokenCount == 0 && worker != nil && !worker.isPeer() {
		result.Uncounted.Worker, result.Uncounted.Request = worker.member, s.request
	}
	s.finish(result)
}

// finish is the only way in which a stream ends.
func (s *Stream) finish(result Result) {
	if s.state == stateStarting {
		s.trial.Abandon()
	}
	s.migration.cancel()
	s.attempt.cancel()
	s.trial.End(s.getProgress(time.Now()))
	s.services.scheduler.dequeue(&s.queueEntry)
	result.QueueDuration, result.hasFailedAttempt, result.Attempts = s.queueEntry.GetWaitDuration(), s.retry.budget.HasFailed(), s.attempts
	s.recordDecoding(result.Usage)
	s.response.end(result)
	s.loadEntry.Close()
	s.state, s.request, s.retry = stateDone, nil, retryState{}
	s.services.streams.removeElement(s)
}
