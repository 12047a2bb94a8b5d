package clientapi

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"

	"golang.org/x/net/http2"

	"github.com/gulmora/gulmora/internal/router/http2server"
)

// prefaceRequest is the part of the HTTP/2 preface that net/http parses as a request.
const prefaceRequest = "PRI * HTTP/2.0\r\n\r\n"

// http2Conn adapts a connection in non-blocking mode to http2server.Conn.
type http2Conn struct{ *reusedConn }

func (c http2Conn) GetBacklogSize() int { return c.socket.getBacklogSize() }
func (c http2Conn) WaitForBacklog()     { c.socket.waitForBacklog() }

// http2Writer is the responseWriter for HTTP/2.
type http2Writer struct{ stream *http2server.Stream }

func (w http2Writer) writeHeader(status int, header http.Header) {
	w.stream.WriteHeader(status, header)
}
func (w http2Writer) writeBody(body []byte, isEnd bool) { w.stream.WriteBody(body, isEnd) }
func (w http2Writer) getBacklogSize() int               { return w.stream.GetBacklogSize() }
func (w http2Writer) preventReuse()                     { w.stream.AnnounceShutdown() }

// negotiateProtocol completes the TLS handshake, and passes the connection to the
// server of the protocol that ALPN selected. net/http reports a failed handshake.
func (s *Server) negotiateProtocol(ctx context.Context, conn *tls.Conn) {
	handshakeContext, cancel := context.WithTimeout(ctx, s.options.Limits.getHeaderTimeout())
	defer cancel()
	if conn.HandshakeContext(handshakeContext) == nil && conn.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS {
		s.startHTTP2(ctx, wrapHijackedConn(conn))
	} else {
		s.httpListener.Deliver(conn)
	}
}

// interceptHTTP2Preface passes plaintext connections that start with the HTTP/2
// preface to the HTTP/2 server, and other requests to next.
func (s *Server) interceptHTTP2Preface(ctx context.Context, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		// net/http accepts version 2 only in prefaceRequest.
		if request.ProtoMajor != 2 || s.options.TLS != nil {
			next.ServeHTTP(writer, request)
		} else if hijacked, err := s.hijackConnection(writer, request); err == nil {
			hijacked.conn.unread = slices.Concat([]byte(prefaceRequest), hijacked.conn.unread)
			s.startHTTP2(ctx, hijacked.conn)
		}
	}
}

// startHTTP2 uses a new goroutine, because the caller's stack has grown.
func (s *Server) startHTTP2(ctx context.Context, conn *reusedConn) {
	conn.socket.isNonBlocking.Store(true)
	s.http2ConnectionCount.Add(1)
	go func() {
		defer s.http2ConnectionCount.Add(-1)
		s.http2Server.ServeConn(ctx, http2Conn{conn})
	}()
}
