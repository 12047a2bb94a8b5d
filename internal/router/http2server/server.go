// Package http2server is the server side of HTTP/2 (RFC 9113) for responses that
// consist of many small writes. golang.org/x/net/http2 encodes and decodes the
// frames. This package keeps the state of streams and enforces the limits.
//
// A connection has one goroutine, which reads. A request has one until its handler
// returns. A handler that streams calls [ResponseWriter.Detach] and returns, after
// which any goroutine writes to the [Stream] without blocking. net/http passes
// each write through three goroutines instead (journal/http2.md).
//
// There is no server push and no CONNECT. Priorities and trailers are ignored.
package http2server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/gulmora/gulmora/internal/core/starvation"
)

// Conn is a connection whose Write never blocks: what the kernel does not accept
// goes to a backlog. It closes itself if the peer does not read that in time.
type Conn interface {
	net.Conn
	// GetBacklogSize returns the size of the backlog in bytes.
	GetBacklogSize() int
	// WaitForBacklog returns once the backlog is empty or the connection is closed.
	WaitForBacklog()
}

// Server holds the settings of connections. Every field but OnRetirement is required.
type Server struct {
	// Handler receives a *ResponseWriter.
	Handler http.Handler
	// OnRetirement registers a new connection's retire, which asks the client to open no further stream, and ends none.
	OnRetirement func(retire func()) (unregister func() bool)
	// MaxStreamCount bounds the open streams of one connection.
	MaxStreamCount int
	// MaxHeaderSize bounds a request's decoded header list, in bytes.
	MaxHeaderSize int
	// HeaderTimeout bounds the time to receive the preface, and each header block.
	HeaderTimeout time.Duration
	// ReadTimeout bounds the time from a request's headers to the end of its body.
	ReadTimeout time.Duration
	// WriteTimeout bounds the time for which flow control may block a response without progress.
	WriteTimeout time.Duration
	// IdleTimeout bounds the time for which a connection may have no stream.
	IdleTimeout time.Duration
	// Clock measures ReadTimeout and WriteTimeout.
	Clock  *starvation.Clock
	Logger *slog.Logger
}

// ServeConn serves conn from its client preface, and closes it. When ctx ends it
// sends GOAWAY, and continues until the open streams have ended.
func (s *Server) ServeConn(ctx context.Context, conn Conn) {
	defer conn.Close()
	served := newConnection(s, conn)
	defer context.AfterFunc(ctx, served.shutDown)()
	if s.OnRetirement != nil {
		defer s.OnRetirement(served.retire)()
	}
	err := served.readFrames()
	code, isProtocolError := getConnectionErrorCode(err)
	served.abortStreams(code, isProtocolError)
	if isProtocolError {
		s.Logger.Debug("HTTP/2 connection failed", "client", conn.RemoteAddr(), "error", err)
		_ = conn.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, conn, receiveWindowSize)
	}
}
