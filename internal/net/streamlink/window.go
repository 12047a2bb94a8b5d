package streamlink

import (
	"bytes"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// outputOverhead bytes are added to the size of each output, so that empty ones also use a window.
const outputOverhead = 16

// GetOutputSize returns the bytes of its stream's window that output uses.
func GetOutputSize(output openaiwire.Output) int { return len(output.Data) + outputOverhead }

// outputWindow is the flow control of a stream whose request has an output_window.
type outputWindow struct {
	// remainingSize is negative after an output that exceeded it. held is empty while it is positive.
	remainingSize int
	held          []heldEvent
	heldSize      int
}

// heldEvent is an output, an End, or else the callback of CallAfterWrite.
type heldEvent struct {
	event
	callback func()
}

func (e event) isOutput() bool { return e.kind > eventOutput && e.kind <= lastOutputKind }

func (e event) getOutputSize() int { return GetOutputSize(openaiwire.Output{Data: e.payload}) }

// ExtendWindow lets the peer send byteCount more bytes of a stream whose request had an output_window.
func (c *Client) ExtendWindow(streamID StreamID, byteCount int) {
	c.enqueue(event{kind: eventWindow, streamID: streamID, tokenCount: byteCount})
	c.Flush()
}

// PermitBacklog raises the limit on unsent output from 64 MiB to 2 GiB. It is for a caller that
// bounds each stream's part with CallAfterWrite, and must precede Run.
func (s *Session) PermitBacklog() { s.queue.sealsOutput = true }

// CallAfterWrite calls callback on the link's writing goroutine, once the socket has the stream's output so far.
// It may never do so if the stream is canceled, or fails.
func (s *Session) CallAfterWrite(streamID StreamID, callback func()) {
	s.sendInWindow(heldEvent{event: event{streamID: streamID}, callback: callback})
	s.flushSignal.Notify()
}

// sendInWindow queues next, or holds it while its stream's window is closed. It returns the stream's held bytes.
func (s *Session) sendInWindow(next heldEvent) (heldSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	window := s.windows[next.streamID]
	if window == nil || len(window.held) == 0 && (window.remainingSize > 0 || !next.isOutput()) {
		s.pushLocked(next, window)
		return 0
	}
	next.payload = bytes.Clone(next.payload)
	window.held, window.heldSize = append(window.held, next), window.heldSize+next.getOutputSize()
	return window.heldSize
}

// pushLocked queues next. window is nil for a stream without one.
func (s *Session) pushLocked(next heldEvent, window *outputWindow) {
	if next.callback != nil {
		s.queue.callbacks = append(s.queue.callbacks, next.callback)
		return
	}
	if err := s.tryEnqueueLocked(next.event, batchLimit); err != nil {
		s.closeLocked(err)
	}
	switch {
	case window == nil:
	case next.isOutput():
		window.remainingSize -= next.getOutputSize()
	default:
		delete(s.windows, next.streamID)
	}
}

func (s *Session) openWindow(streamID StreamID, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.windows[streamID] = &outputWindow{remainingSize: byteCount}
}

// closeWindow discards what the stream holds.
func (s *Session) closeWindow(streamID StreamID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.windows, streamID)
}

func (s *Session) extendWindow(streamID StreamID, byteCount int) {
	defer s.flushSignal.Notify()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	window := s.windows[streamID]
	if window == nil {
		return
	}
	window.remainingSize += byteCount
	for len(window.held) > 0 && (window.remainingSize > 0 || !window.held[0].isOutput()) {
		first := window.held[0]
		window.held[0] = heldEvent{}
		window.held, window.heldSize = window.held[1:], window.heldSize-first.getOutputSize()
		s.pushLocked(first, window)
	}
}
