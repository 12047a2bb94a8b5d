// Package http1server is the server side of HTTP/1.1 (RFC 9112) for responses that
// consist of many small writes. [http.ReadRequest] parses each request and frames
// its body. This package keeps the state of connections and enforces the limits.
//
// A connection has one goroutine, with a small stack and no buffer, which waits for
// input. A handler that streams calls [ResponseWriter.Detach] and returns, after
// which any goroutine writes to the [Stream] without blocking. With http.Server that
// needs a hijack, and a new connection state for each request (journal/router-cpu.md).
package http1server

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"
)

// readBufferSize holds the head and body of a typical request, in bytes.
const readBufferSize = 8 << 10

// Conn is a connection whose Write never blocks: what the kernel does not accept
// goes to a backlog. It closes itself if the peer does not read that in time.
type Conn interface {
	net.Conn
	// CloseWrite shuts down the sending direction.
	CloseWrite() error
	// SetResetOnClose selects whether closing the connection, or the death of the process, resets it.
	SetResetOnClose(isReset bool)
	// UsesTLS reports whether Read and Write pass through TLS.
	UsesTLS() bool
	// GetBacklogSize returns the size of the backlog in bytes.
	GetBacklogSize() int
	// WaitForBacklog returns once the backlog is empty or the connection is closed.
	WaitForBacklog()
}

// Options holds the settings of connections. Every field but ServeHTTP2 and OnRetirement is required.
type Options struct {
	// Handler receives a *ResponseWriter. It must not read a body after it returns.
	Handler http.Handler
	// ServeHTTP2 serves a connection whose input starts with the HTTP/2 preface.
	ServeHTTP2 func(conn Conn)
	// OnRetirement registers a new connection's retire, which closes it as soon as it has no request.
	OnRetirement func(retire func()) (unregister func() bool)
	// MaxHeaderSize bounds a request's line and headers, in bytes.
	MaxHeaderSize int
	// HeaderTimeout bounds the time to a connection's first byte, and from a request's first byte to its body.
	HeaderTimeout time.Duration
	// ReadTimeout bounds the time from a request's first byte to the end of its body.
	ReadTimeout time.Duration
	// IdleTimeout bounds the time from a response to the next request.
	IdleTimeout time.Duration
	Logger      *slog.Logger
}

// Server is safe for concurrent use.
type Server struct {
	options Options
	stopped <-chan struct{}
	// readable passes a connection with input to an idle handler goroutine. It is unbuffered.
	readable            chan *connection
	maxIdleHandlerCount int64
	idleHandlerCount    atomic.Int64
	requestCount        atomic.Int64
}

// NewServer returns a Server whose idle goroutines exit when ctx ends.
func NewServer(ctx context.Context, options Options) *Server {
	return &Server{options: options, stopped: ctx.Done(), readable: make(chan *connection), maxIdleHandlerCount: int64(runtime.GOMAXPROCS(0))}
}

// ServeConn serves conn's requests in order, and closes it.
func (s *Server) ServeConn(conn Conn) {
	defer conn.Close()
	served := &connection{Conn: conn, server: s, handled: make(chan outcome, 1)}
	if s.options.OnRetirement != nil {
		defer s.options.OnRetirement(served.retire)()
	}
	served.serveRequests()
	conn.WaitForBacklog()
}

// CountRequests returns the requests that are being read or handled. Detached streams do not count.
func (s *Server) CountRequests() int { return int(s.requestCount.Load()) }

// handleRequest runs c.handleRequest on a goroutine that connections share, because
// it needs a buffer and a large stack, which an open stream would retain.
func (s *Server) handleRequest(c *connection) outcome {
	s.requestCount.Add(1)
	defer s.requestCount.Add(-1)
	select {
	case s.readable <- c:
	default:
		go s.runHandlers(c)
	}
	return <-c.handled
}

func (s *Server) runHandlers(c *connection) {
	reader, source := bufio.NewReaderSize(nil, readBufferSize), &headRecorder{}
	for ; c != nil; c = s.waitForConnection() {
		c.handled <- c.handleRequest(reader, source)
	}
}

// waitForConnection returns nil if the calling handler goroutine must exit.
func (s *Server) waitForConnection() *connection {
	defer s.idleHandlerCount.Add(-1)
	idleCount := s.idleHandlerCount.Add(1)
	if idleCount > s.maxIdleHandlerCount {
		return nil
	}
	select {
	case c := <-s.readable:
		return c
	case <-s.stopped:
		return nil
	}
}
