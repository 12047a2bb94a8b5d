package dispatch

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
)

// streamState is what a Stream waits for from its upstreams. After a failed
// attempt, each state but stateDone returns to stateRouting.
type streamState uint8

const (
	// stateRouting: the stream has no attempt. It is in a queue, or about to fail.
	stateRouting streamState = iota
	// stateStarting: the attempt has produced no token. An unstreamed request ends from here.
	stateStarting
	// stateStreaming: the attempt's output goes to the sink.
	stateStreaming
	// stateMigrating: the attempt's output is withheld while a second attempt starts.
	stateMigrating
	// stateDone is final.
	stateDone
)

// responsePhase is what a Stream's client has, and so what follows a failed attempt.
type responsePhase uint8

const (
	// phaseEmpty: the client has nothing. The request is admitted again, and restarts.
	phaseEmpty responsePhase = iota
	// phaseHeld: as phaseEmpty, but output waits until clients may see its epoch.
	phaseHeld
	// phaseResumable: the label is final, and the checkpoint covers all that the client has.
	phaseResumable
	// phaseUnresumable: the label is final, and the response ends with its attempt.
	phaseUnresumable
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
	phase   responsePhase
	// isFromPeer forbids a second hop.
	isFromPeer bool
	// isFlushPending is true while a flush list holds the stream.
	isFlushPending bool
	// tokenCount is the tokens in pending and in the sink.
	tokenCount uint32
	// lastProgressAt is the time of the last token, or of the attempt's start.
	lastProgressAt time.Time
	pending        pendingText
	sink           Sink
	// checkpoint is all text records that the sink has. It is kept only in phaseResumable.
	checkpoint checkpoint

	dispatcher *Dispatcher
	request    *workerv1.Request
	startedAt  time.Time
	loadEntry  loadmeter.Entry
	label      Label
	// needsHold means that this router admitted the stream before clients could see label.Epoch.
	needsHold bool
	// hold is not nil exactly in phaseHeld.
	hold             *hold
	promptTokenCount uint32
	lastKeepAliveAt  time.Time

	search    search
	migration migration
	trial     trial
	// queueEntry is nil outside a queue. A change also needs Dispatcher.mutex.
	queueEntry *queueEntry
}

// hold keeps a stream's events until clients may see its epoch.
type hold struct {
	cancel  context.CancelFunc
	outputs []openaiwire.Output
	end     *workerv1.End
}

// isPinned reports whether the client has seen the label.
func (s *Stream) isPinned() bool { return s.phase >= phaseResumable }

func (s *Stream) getCohort() core.Cohort { return core.SelectCohort(s.request.GetClientHash()) }

// Cancel ends the stream and frees its slot. It does nothing after the stream has ended.
func (s *Stream) Cancel() { s.abort(failureCanceled) }

func (s *Stream) abort(failure *Failure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != stateDone {
		s.fail(failure)
	}
}

func (s *Stream) start() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedAt = time.Now()
	s.dispatcher.mutex.Lock()
	s.dispatcher.streams[s] = struct{}{}
	s.dispatcher.mutex.Unlock()
	if s.dispatcher.isDraining.Load() {
		s.fail(failureShuttingDown)
		return
	}
	s.route()
}

// beginResponse leaves phaseEmpty, by beginning either the sink or a hold.
func (s *Stream) beginResponse() {
	if !s.needsHold {
		s.phase = phaseUnresumable
		s.sink.Begin(s.label)
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.phase, s.hold = phaseHeld, &hold{cancel: cancel}
	go s.releaseHold(ctx, s.getCohort(), s.label)
}

func (s *Stream) releaseHold(ctx context.Context, cohort core.Cohort, label Label) {
	heldAt := time.Now()
	if s.dispatcher.lease.WaitUntilVisible(ctx, cohort, label.Epoch) != nil {
		return
	}
	s.dispatcher.metrics.holdDuration.Observe(time.Since(heldAt).Seconds())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil {
		return
	}
	held := s.hold
	s.discardUnsentResponse()
	s.needsHold = false
	for _, output := range held.outputs {
		s.forwardOutput(output)
	}
	if held.end != nil {
		s.forwardEnd(held.end)
	} else {
		s.flush(false)
	}
}

// discardUnsentResponse returns a stream that is not pinned to phaseEmpty.
func (s *Stream) discardUnsentResponse() {
	if s.phase == phaseHeld {
		s.hold.cancel()
		s.phase, s.hold = phaseEmpty, nil
	}
}

// forwardEnd ends the response with the engine's success or the engine's error.
func (s *Stream) forwardEnd(end *workerv1.End) {
	if s.phase == phaseEmpty {
		s.beginResponse()
	}
	switch {
	case s.phase == phaseHeld:
		s.hold.end = end
	case end.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		s.finish(Result{End: end, Usage: Usage{end.GetPromptTokenCount(), end.GetCachedTokenCount(), cmp.Or(end.GetCompletionTokenCount(), s.tokenCount)}})
	default:
		s.failWithEnd(newEngineFailure(end), end)
	}
}

func (s *Stream) fail(failure *Failure) { s.failWithEnd(failure, nil) }

func (s *Stream) failWithEnd(failure *Failure, end *workerv1.End) {
	s.finish(Result{Failure: failure, End: end, Usage: Usage{PromptTokenCount: s.promptTokenCount, OutputTokenCount: s.tokenCount}})
}

// finish is the only way in which a stream ends.
func (s *Stream) finish(result Result) {
	s.cancelMigration()
	s.cancelAttempt()
	s.endTrial()
	s.discardUnsentResponse()
	s.movePendingToSink(false)
	s.sink.End(result)
	s.loadEntry.Close()
	s.checkpoint.release()
	s.state, s.request, s.search = stateDone, nil, search{}
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	s.dispatcher.dequeueLocked(s)
	delete(s.dispatcher.streams, s)
}
