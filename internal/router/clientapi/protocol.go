package clientapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"time"

	"golang.org/x/net/http2"

	"github.com/gulmora/gulmora/internal/router/http2server"
)

const plaintextRefusal = "HTTP/1.0 400 Bad Request\r\n\r\nThis port requires TLS: use an https:// URL.\n"

// tlsSocket is TLS over a socket. It is one pointer, so an interface holds it without a further object.
type tlsSocket struct{ *socket }

func (s tlsSocket) Read(buffer []byte) (int, error) { return s.tlsConn.Read(buffer) }
func (s tlsSocket) Write(data []byte) (int, error)  { return s.tlsConn.Write(data) }
func (s tlsSocket) CloseWrite() error               { return s.tlsConn.CloseWrite() }
func (s tlsSocket) Close() error                    { return s.tlsConn.Close() }

// UsesTLS implements http1server.Conn.
func (s *socket) UsesTLS() bool { return s.tlsConn != nil }

// http2Writer is the responseWriter for HTTP/2.
type http2Writer struct{ *http2server.Stream }

func (w http2Writer) PreventReuse() { w.AnnounceShutdown() }

// negotiateProtocol completes the TLS handshake, and starts the server of the protocol
// that ALPN selected. That gets a new goroutine, because the handshake has grown this one's stack.
func (s *Server) negotiateProtocol(ctx context.Context, accepted *socket) {
	accepted.tlsConn = tls.Server(accepted, s.options.TLS)
	_ = accepted.SetReadDeadline(time.Now().Add(s.options.Limits.getHeaderTimeout()))
	err := accepted.tlsConn.Handshake()
	accepted.handshakeTurn.End()
	if err != nil {
		s.recordHandshakeFailure(accepted, err)
		_ = accepted.Close()
		return
	}
	_ = accepted.SetReadDeadline(time.Time{})
	if accepted.tlsConn.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS {
		go s.serveHTTP2(ctx, tlsSocket{accepted})
	} else {
		go s.http1Server.ServeConn(tlsSocket{accepted})
	}
}

func (s *Server) recordHandshakeFailure(failed *socket, err error) {
	// Conn is set if the first record is not TLS.
	if headerErr, ok := errors.AsType[tls.RecordHeaderError](err); ok && headerErr.Conn != nil {
		_, _ = io.WriteString(failed, plaintextRefusal)
	}
	if errors.Is(err, errHandshakeRefused) {
		s.options.Usage.RecordRejectedConnection(codeOverloaded)
		return
	}
	mayLog := s.warningLimiter.Allow()
	if mayLog {
		s.options.Logger.Info("TLS handshake failed", "client", failed.RemoteAddr().String(), "error", err)
	}
}

func (s *Server) serveHTTP2(ctx context.Context, conn http2server.Conn) {
	s.http2ConnectionCount.Add(1)
	defer s.http2ConnectionCount.Add(-1)
	s.http2Server.ServeConn(ctx, conn)
}
