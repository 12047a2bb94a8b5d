package streamlink

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

const (
	sessionCheckInterval = 10 * time.Second
	loadFlushDelay       = 25 * time.Millisecond
	// sessionFrameInterval lets the tokens of an engine that writes each stream
	// separately share frames (journal/engine-path.md).
	sessionFrameInterval = time.Millisecond
	// sessionSilenceTimeout is long, because closing only frees slots, whereas a
	// router that was merely paused can still finish its streams.
	sessionSilenceTimeout = 30 * time.Second

	// A frame's load has the stream count in its low bits, and the low-priority streams above them.
	loadBitCount       = 19
	maxLoad            = 1<<loadBitCount - 1
	maxPreemptibleLoad = 1<<(32-loadBitCount) - 1
)

// Handler handles what a Client sends.
type Handler interface {
	// HandleStart opens a stream, and owns request. Unless the stream is
	// cancelled, the handler must end it with SendEnd.
	HandleStart(streamID StreamID, request *workerv1.Request)
	// HandleCancel ends a stream, which may have ended already.
	HandleCancel(streamID StreamID)
	// HandleState receives an encoded message of the peer's SendState: at a
	// worker, a controlv1.DesiredState. An error closes the link.
	HandleState(encoded []byte) error
	// HandleSuspects receives the argument of the peer's SendSuspects.
	HandleSuspects(updates *workerv1.SuspectUpdates)
}

var endBodyNumber = findBodyNumber(&workerv1.End{})

// Session is the end of a link that serves streams. SendAccept, SendOutput and
// SendEnd only queue their events: call Flush after each batch of them.
type Session struct {
	*link
	loadFlushScheduled   atomic.Bool
	isPromptLoadDue      atomic.Bool
	hasPaceSubscriber    atomic.Bool
	unansweredProbeCount atomic.Int64
	hasReceivedClaim     atomic.Bool
	handleClaim          func(*workerv1.SlotClaim)
	// windows has the open streams that have one. link.mutex guards it.
	windows map[StreamID]*outputWindow
}

// NewSession wraps conn.
func NewSession(conn net.Conn) *Session {
	session := &Session{link: newLink(conn, liveness{checkInterval: sessionCheckInterval, silenceTimeout: sessionSilenceTimeout})}
	session.frameInterval, session.handleClaim = sessionFrameInterval, func(*workerv1.SlotClaim) {}
	session.windows = map[StreamID]*outputWindow{}
	return session
}

// SetLoad sets the stream count that every later frame carries to PeerLoad.
// If no frame is sent within loadFlushDelay, an empty one carries it, unless it
// has only grown by streams that the Client itself started.
func (s *Session) SetLoad(streamCount int) { s.SetLoads(streamCount, 0) }

// SetLoads is SetLoad with the part of the streams that has low priority, for PeerPreemptibleLoad.
func (s *Session) SetLoads(streamCount, preemptibleCount int) {
	s.localLoad.Store(uint32(min(preemptibleCount, maxPreemptibleLoad))<<loadBitCount | uint32(min(streamCount, maxLoad)))
	s.scheduleLoadFlush()
}

func (s *Session) scheduleLoadFlush() {
	needsTimer := s.loadFlushScheduled.CompareAndSwap(false, true)
	if needsTimer {
		time.AfterFunc(loadFlushDelay, s.flushLoad)
	}
}

// SendLoad sends a changed load without waiting for loadFlushDelay.
func (s *Session) SendLoad() { s.flushSignal.Notify() }

func (s *Session) flushLoad() {
	s.loadFlushScheduled.Store(false)
	if s.isPromptLoadDue.Swap(false) {
		s.Flush()
	}
	// The first load also changes the interval of heartbeats.
	if load, sentLoad := s.localLoad.Load(), s.sentLoad.Load(); load != sentLoad && (sentLoad == 0 || load != sentLoad+s.startCount.Load()) {
		s.flushSignal.Notify()
	}
}

// SendAccept queues the labels of a spilled stream.
func (s *Session) SendAccept(streamID StreamID, accept *workerv1.Accept) {
	s.enqueueMessage(eventAccept, streamID, accept)
}

// SendOutput queues a copy of the next part of a streamed response. It returns the stream's bytes that wait for its window.
func (s *Session) SendOutput(streamID StreamID, output openaiwire.Output) (heldSize int) {
	return s.sendInWindow(heldEvent{event: event{kind: eventOutput + eventKind(output.Kind), streamID: streamID, tokenCount: output.TokenCount, payload: output.Data}})
}

// SendEnd queues a stream's last event. It retains only end.Body, whose bytes must not change.
// A failure replaces the output that waits for the stream's window.
func (s *Session) SendEnd(streamID StreamID, end *workerv1.End) {
	last, err := newBodyEvent(eventEnd, streamID, nil, end, endBodyNumber, &end.Body)
	if err != nil {
		s.close(err)
		return
	}
	if end.GetErrorCode() != workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		s.closeWindow(streamID)
	}
	s.sendInWindow(heldEvent{event: last})
}

// NewFailure returns the End of a failed stream. message may hold any bytes.
func NewFailure(code workerv1.ErrorCode, message string) *workerv1.End {
	return &workerv1.End{ErrorCode: code, ErrorMessage: strings.ToValidUTF8(message, "\uFFFD")}
}

// Run serves the link until it fails or ctx ends. The error is never nil.
func (s *Session) Run(ctx context.Context, handler Handler) error {
	return s.run(ctx, func(e event) error {
		if e.kind == eventStart {
			s.startCount.Add(1)
		}
		return s.deliverToHandler(e, handler)
	}, func() {})
}

func (s *Session) deliverToHandler(e event, handler Handler) error {
	switch e.kind {
	case eventStart:
		request := &workerv1.Request{}
		if err := decodeBodyEvent(e, request, requestBodyNumber, &request.Body); err != nil {
			return err
		}
		if request.GetNeedsReceipt() {
			s.enqueue(event{kind: eventReceipt, streamID: e.streamID})
		}
		if request.GetOutputWindow() > 0 {
			s.openWindow(e.streamID, int(request.GetOutputWindow()))
		}
		handler.HandleStart(e.streamID, request)
		return nil
	case eventReceipt:
		s.sendsReceipts = true
		return nil
	case eventEndPart:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.queue.splitsEnds = true
		return nil
	case eventPace:
		s.hasPaceSubscriber.Store(true)
		return nil
	case eventClaim:
		s.hasReceivedClaim.Store(true)
		return deliverMessage(e, &workerv1.SlotClaim{}, func(_ StreamID, claim *workerv1.SlotClaim) { s.handleClaim(claim) })
	case eventCancel:
		handler.HandleCancel(e.streamID)
		s.closeWindow(e.streamID)
		return nil
	case eventLagProbe:
		s.unansweredProbeCount.Store(0)
		return nil
	case eventWindow:
		s.extendWindow(e.streamID, e.tokenCount)
		return nil
	case eventSuspects:
		return deliverMessage(e, &workerv1.SuspectUpdates{}, func(_ StreamID, updates *workerv1.SuspectUpdates) { handler.HandleSuspects(updates) })
	case eventState:
		return handler.HandleState(e.payload)
	default:
		return errMalformedBatch
	}
}
