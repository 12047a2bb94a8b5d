package http1server

import (
	"bytes"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/router/bufferpool"
)

const (
	lastChunk = "0\r\n\r\n"
	// A whole body of minUncopiedSize bytes follows its head in a write of its own.
	minUncopiedSize = 1 << 20
)

// Stream is one response. Its methods never block on the client. Only
// GetBacklogSize may be called concurrently with the others, or after the end.
type Stream struct {
	// The fields that each write touches come first, to share a cache line.
	conn Conn
	// head is the status line and the headers, until they go with the first write.
	head      *bufferpool.Buffer
	isChunked bool
	// Unless supportsChunks is set, closing the connection ends a stream. Any earlier close is then a reset, so that the client sees an error.
	supportsChunks bool
	// isFetchClient means that the peer may be the fetch of Node 22 or 24. After Connection: close,
	// that takes the end of the connection for the end of a chunked body.
	isFetchClient bool
	// isLast means that the connection closes after the response. The connection's
	// goroutine reads it only after the end.
	isLast bool

	idleTimeout time.Duration
	cancel      func()
	// mutex guards the remaining fields, and the read deadline until hasEnded is set.
	mutex          sync.Mutex
	hasEnded       bool
	interruptsRead bool
}

func (c *connection) newStream(supportsChunks, isLast bool) *Stream {
	return &Stream{conn: c.Conn, supportsChunks: supportsChunks, isLast: isLast, idleTimeout: c.server.options.IdleTimeout}
}

// PreventReuse closes the connection after the response. It must precede WriteHeader.
func (s *Stream) PreventReuse() { s.isLast = true }

// WriteHeader starts the response, which the next WriteBody sends. It adds no field to header.
func (s *Stream) WriteHeader(status int, header http.Header) {
	s.head = bufferpool.Acquire()
	head := strconv.AppendInt(append(s.head.Data, "HTTP/1.1 "...), int64(status), 10)
	head = append(append(head, ' '), http.StatusText(status)...)
	head = time.Now().UTC().AppendFormat(append(head, lineEnd+"Date: "...), http.TimeFormat+lineEnd)
	s.isChunked = s.supportsChunks && header.Get("Content-Length") == ""
	if s.isChunked {
		head = append(head, "Transfer-Encoding: chunked"+lineEnd...)
	} else if header.Get("Content-Length") == "" {
		s.conn.SetResetOnClose(true)
	}
	switch {
	case header.Get("Connection") == "close":
		s.isLast = true
	case s.isLast && s.isChunked && s.isFetchClient:
		head = append(head, "Keep-Alive: timeout=0"+lineEnd...)
	case s.isLast:
		head = append(head, "Connection: close"+lineEnd...)
	}
	buffer := bytes.NewBuffer(head)
	_ = header.Write(buffer)
	s.head.Data = append(buffer.Bytes(), lineEnd...)
}

// WriteBody sends the next part of the response, and does not retain body. It must
// follow WriteHeader, and must not be called again after isEnd.
func (s *Stream) WriteBody(body []byte, isEnd bool) {
	if isEnd {
		s.endResponse(body)
	} else {
		s.sendBody(body, false)
	}
}

// GetBacklogSize returns the written bytes that wait for the socket. The caller
// must end the response when they pass its limit.
func (s *Stream) GetBacklogSize() int { return s.conn.GetBacklogSize() }

func (s *Stream) sendBody(body []byte, isEnd bool) {
	buffer := s.head
	s.head = nil
	if buffer == nil {
		buffer = bufferpool.Acquire()
	}
	output := buffer.Data
	if s.isChunked && len(body) > 0 {
		output = append(strconv.AppendInt(output, int64(len(body)), 16), lineEnd...)
		output = append(append(output, body...), lineEnd...)
	} else if len(body) < minUncopiedSize {
		output = append(output, body...)
	} else {
		_, _ = s.conn.Write(output)
		_, _ = s.conn.Write(body)
		buffer.Release()
		return
	}
	if s.isChunked && isEnd {
		output = append(output, lastChunk...)
	}
	_, _ = s.conn.Write(output) // The connection's goroutine sees a failure.
	buffer.Data = output
	buffer.Release()
}

// endResponse wakes the connection's goroutine only if it has work before the next request.
// It sends under the mutex, so that the client's next request never counts as pipelined.
func (s *Stream) endResponse(body []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendBody(body, true)
	deadline := time.Now()
	if !s.isLast && !s.interruptsRead {
		deadline = deadline.Add(s.idleTimeout)
	}
	_ = s.conn.SetReadDeadline(deadline)
	s.hasEnded = true
}

// interruptReadAtEnd makes the end of an open response expire the read deadline.
func (s *Stream) interruptReadAtEnd() (isOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.interruptsRead = true
	return !s.hasEnded
}

// cancelIfOpen returns after the end of the response.
func (s *Stream) cancelIfOpen() {
	s.mutex.Lock()
	isOpen := !s.hasEnded
	s.mutex.Unlock()
	if isOpen {
		s.cancel()
	}
}
