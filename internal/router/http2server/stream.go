package http2server

import (
	"container/list"
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Stream is one request and its response. Its methods never block on the client,
// and do nothing once the stream is closed.
type Stream struct {
	connection    *connection
	id            uint32
	cancelRequest context.CancelFunc
	isClosed      bool
	// failsOnGoAway means that the client ends all its open streams at any GOAWAY.
	failsOnGoAway bool

	// windowOffset is the stream's send window minus connection.initialSendWindow.
	windowOffset int
	// unsent is the part of the response that is not yet in a DATA frame.
	unsent []byte
	// unsentSize is len(unsent), for readers without the mutex.
	unsentSize atomic.Int64
	// isResponseComplete means that END_STREAM follows unsent.
	isResponseComplete bool
	// isResponseSent means that END_STREAM was sent, and the request is incomplete.
	isResponseSent bool
	// bufferedSize is what the stream counts against maxBufferedSize.
	bufferedSize int
	// queueElement is non-nil while connection.sendQueue holds the stream.
	queueElement *list.Element
	// resetTimer runs while unsent is not empty, and from the last WriteBody until the stream closes.
	resetTimer *time.Timer
	// resetScheduledAt is the start of resetTimer's delay, and progressSize the bytes sent since.
	resetScheduledAt time.Time
	progressSize     int
	// These are final once requestContext has ended.
	hasSentEnd     bool
	hasTimedOut    atomic.Bool
	requestContext context.Context

	body requestBody
}

// WriteHeader starts the response. The frame is sent by the next WriteBody at the latest.
func (s *Stream) WriteHeader(status int, header http.Header) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.sendHeader(status, header)
}

// WriteBody sends the next part of the response, and does not retain body. It must
// follow WriteHeader, and must not be called again after isEnd.
func (s *Stream) WriteBody(body []byte, isEnd bool) {
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	s.sendBody(body, isEnd)
}

// AnnounceShutdown asks the client to open no further stream on the connection.
// Those that are already in flight are still accepted (RFC 9113, section 6.8).
func (s *Stream) AnnounceShutdown() {
	c := s.connection
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if s.failsOnGoAway {
		c.drainsWhenIdle = true
	} else if !c.isDraining {
		_ = c.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	}
}

// GetBacklogSize returns the written bytes that wait for flow control or for the
// socket. The caller must end the response when they pass its limit.
func (s *Stream) GetBacklogSize() int { return int(s.unsentSize.Load()) }

// WaitUntilClosed reports whether the whole response was sent.
func (s *Stream) WaitUntilClosed() (isSent bool) {
	<-s.requestContext.Done()
	return s.hasSentEnd
}

// HasTimedOut reports whether the stream was reset because the client blocked its response for Server.WriteTimeout.
func (s *Stream) HasTimedOut() bool { return s.hasTimedOut.Load() }

// The remaining methods require the connection's mutex.

func (c *connection) openStream(frame *http2.MetaHeadersFrame, request *http.Request) *Stream {
	stream := &Stream{connection: c, id: frame.StreamID, failsOnGoAway: isFromHTTPX(request.Header)}
	stream.requestContext, stream.cancelRequest = context.WithCancel(context.Background())
	stream.body = requestBody{
		stream:        stream,
		contentLength: request.ContentLength,
		isComplete:    frame.StreamEnded(),
		needsContinue: strings.EqualFold(request.Header.Get("Expect"), "100-continue"),
		startedAt:     time.Now(),
	}
	stream.body.changed.L = &c.mutex
	c.streams[stream.id], c.lastAcceptedID = stream, stream.id
	c.resetIdleTimer()
	return stream
}

func (s *Stream) setUnsent(unsent []byte) {
	s.unsent = unsent
	s.unsentSize.Store(int64(len(unsent)))
}

func (s *Stream) sendHeader(status int, header http.Header) {
	if s.isClosed {
		return
	}
	s.body.needsContinue = false
	c := s.connection
	switch {
	case header.Get("Connection") != "close":
	case s.failsOnGoAway:
		c.drainsWhenIdle = true
	default:
		c.startDraining()
	}
	c.encodeHeaderBlock(status, header)
	fragment := c.headerBlock.Next(maxFrameSize)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: fragment, EndHeaders: c.headerBlock.Len() == 0})
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(maxFrameSize)
		_ = c.framer.WriteContinuation(s.id, c.headerBlock.Len() == 0, fragment)
	}
}

func (c *connection) encodeHeaderBlock(status int, header http.Header) {
	encodeField := func(name, value string) { _ = c.headerEncoder.WriteField(hpack.HeaderField{Name: name, Value: value}) }
	encodeField(":status", strconv.Itoa(status))
	encodeField("date", time.Now().UTC().Format(http.TimeFormat))
	for name, values := range header {
		if name = strings.ToLower(name); !isConnectionSpecific(name) {
			for _, value := range values {
				encodeField(name, value)
			}
		}
	}
}

// finishResponse follows END_STREAM. The rest of an incomplete request is discarded
// until its deadline. The protocol allows a reset at once, but curl 7.88 then
// reports an error instead of the response.
func (s *Stream) finishResponse() {
	if s.body.isComplete {
		s.close()
		return
	}
	s.isResponseSent = true
	s.body.discardData()
	s.body.extendWindow() // Some clients read no response until they have sent the whole body.
	s.scheduleReset(max(s.body.getRemainingTime(), lingerTimeout), http2.ErrCodeNo)
}

// scheduleReset replaces any earlier schedule.
func (s *Stream) scheduleReset(delay time.Duration, code http2.ErrCode) {
	s.stopResetTimer()
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		s.connection.mutex.Lock()
		defer s.connection.flushAndUnlock()
		switch remaining := delay - s.connection.server.Clock.Since(s.resetScheduledAt); {
		case s.resetTimer != timer:
		case remaining > 0:
			timer.Reset(remaining)
		default:
			s.hasTimedOut.Store(!s.hasSentEnd)
			s.reset(code)
		}
	})
	s.resetTimer, s.resetScheduledAt, s.progressSize = timer, time.Now(), 0
}

func (s *Stream) stopResetTimer() {
	if s.resetTimer != nil {
		s.resetTimer.Stop()
		s.resetTimer = nil
	}
}

func (s *Stream) reset(code http2.ErrCode) {
	if !s.isClosed {
		_ = s.connection.framer.WriteRSTStream(s.id, code)
		s.close()
	}
}

// close is the only way in which a stream ends. It is called once.
func (s *Stream) close() {
	c := s.connection
	s.isClosed = true
	s.setUnsent(nil)
	s.updateSendQueue()
	s.stopResetTimer()
	s.body.discardData()
	s.cancelRequest()
	c.bufferedSize -= s.bufferedSize
	delete(c.streams, s.id)
	if c.drainsWhenIdle && len(c.streams) == 0 {
		c.startDraining()
	}
	c.resetIdleTimer()
}
