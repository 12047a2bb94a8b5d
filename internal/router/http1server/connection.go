package http1server

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	lineEnd = "\r\n"
	// maxLeadingLineEndSize bounds the empty lines that are skipped before a request, in bytes.
	maxLeadingLineEndSize = 4 * len(lineEnd)
	// maxPipelinedSize bounds the bytes of later requests that are buffered during a response.
	maxPipelinedSize = 256 << 10
	// lingerTimeout is how long input is discarded after a connection's last response.
	// Closing a socket with unread input resets it, and the client can lose the response.
	lingerTimeout = 500 * time.Millisecond
	// prefaceRequest is the part of the HTTP/2 preface that http.ReadRequest consumes.
	prefaceRequest = "PRI * HTTP/2.0\r\n\r\n"
)

// outcome is what a connection does after a request's handler.
type outcome uint8

const (
	// outcomeClose: the last response is written.
	outcomeClose outcome = iota
	// outcomeReuse: the response is written, and another request may follow.
	outcomeReuse
	// outcomeDetached: the response is connection.stream.
	outcomeDetached
	// outcomeHTTP2: the request was prefaceRequest.
	outcomeHTTP2
)

// connection belongs to its own goroutine, except while that waits for handled.
type connection struct {
	Conn
	server  *Server
	handled chan outcome
	// stream is the latest detached response.
	stream *Stream
	// unread is input that precedes Conn's.
	unread    []byte
	firstByte [1]byte

	// mutex guards the remaining fields, which retire uses from another goroutine. stream is constant while isWaiting.
	mutex sync.Mutex
	// isWaiting is true during waitForRequest.
	isWaiting, isRetired bool
}

// NetConn returns the argument of ServeConn.
func (c *connection) NetConn() net.Conn { return c.Conn }

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	if len(c.unread) == 0 {
		c.unread = nil
	}
	return byteCount, nil
}

func (c *connection) setReadTimeout(timeout time.Duration) {
	_ = c.SetReadDeadline(time.Now().Add(timeout)) // The next read reports a closed connection.
}

func (c *connection) serveRequests() {
	options := &c.server.options
	c.setReadTimeout(options.HeaderTimeout)
	for hasRequest := c.waitForRequest(); hasRequest; {
		switch c.server.handleRequest(c) {
		case outcomeReuse:
			c.setReadTimeout(options.IdleTimeout)
			hasRequest = c.waitForRequest()
		case outcomeDetached:
			hasRequest = c.watchStream()
			if !hasRequest {
				c.discardInput()
			}
		case outcomeHTTP2:
			c.unread = slices.Concat([]byte(prefaceRequest), c.unread)
			_ = c.SetReadDeadline(time.Time{})
			options.ServeHTTP2(c)
			return
		case outcomeClose:
			c.discardInput()
			return
		}
		// Otherwise a client that pipelines requests and reads nothing would grow the backlog.
		c.WaitForBacklog()
	}
}

// waitForRequest reports whether the first byte of the next request has arrived. As
// RFC 9112 recommends, it skips empty lines before that.
func (c *connection) waitForRequest() bool {
	c.updateIdleState(&c.isWaiting, true)
	defer c.updateIdleState(&c.isWaiting, false)
	for range maxLeadingLineEndSize + 1 {
		c.unread = bytes.TrimLeft(c.unread, lineEnd)
		if len(c.unread) > 0 {
			break
		}
		if byteCount, _ := c.Conn.Read(c.firstByte[:]); byteCount == 0 {
			return false
		}
		c.unread = c.firstByte[:]
	}
	return true
}

// retire closes the connection once it has no request.
func (c *connection) retire() { c.updateIdleState(&c.isRetired, true) }

// updateIdleState sets field, and ends a retired connection's wait for a request, at once or with its open response.
func (c *connection) updateIdleState(field *bool, value bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*field = value
	if c.isRetired && c.isWaiting && (c.stream == nil || !c.stream.interruptReadAtEnd()) {
		c.setReadTimeout(0)
	}
}

// watchStream is waitForRequest during a detached response. It returns after the
// response has ended, and reads until then, because only a read detects a disconnect.
func (c *connection) watchStream() (hasRequest bool) {
	hasRequest = c.waitForRequest()
	if isOpen := c.stream.interruptReadAtEnd(); isOpen && hasRequest {
		hasRequest = c.bufferPipelinedRequests()
	}
	c.stream.cancelIfOpen()
	return hasRequest && !c.stream.isLast
}

// bufferPipelinedRequests reads until the read deadline or a disconnect. It reports
// whether the connection is open, and all that it read is in c.unread.
func (c *connection) bufferPipelinedRequests() (isIntact bool) {
	buffer := bytes.NewBuffer(c.unread)
	_, err := io.CopyN(buffer, c.Conn, int64(maxPipelinedSize-buffer.Len()))
	c.unread, isIntact = buffer.Bytes(), errors.Is(err, os.ErrDeadlineExceeded)
	if !isIntact {
		_, _ = io.Copy(io.Discard, c)
	}
	return isIntact
}

func (c *connection) discardInput() {
	c.WaitForBacklog()
	if c.stream != nil && !c.stream.supportsChunks {
		c.SetResetOnClose(false)
	}
	_ = c.CloseWrite()
	c.setReadTimeout(lingerTimeout)
	_, _ = io.Copy(io.Discard, c)
}
