package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// Server accepts connections on a node's port. Register every handler, then call Serve.
type Server struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	mux         *http.ServeMux
	protocols   map[string]protocolHandler
	// revocationLog limits the warnings about a removed node that keeps running, and reconnects several times a second.
	revocationLog rate.Sometimes
}

type protocolHandler struct {
	roles  []core.Role
	handle func(context.Context, *Conn)
}

type peerContextKey struct{}

// httpPeer is the value of peerContextKey.
type httpPeer struct {
	identity    pki.Identity
	certificate *x509.Certificate
}

// NewServer returns a Server that has no handlers.
func NewServer(credentials *pki.Credentials, logger *slog.Logger) *Server {
	return &Server{
		credentials: credentials, logger: logger, mux: http.NewServeMux(), protocols: map[string]protocolHandler{},
		revocationLog: rate.Sometimes{First: 10, Interval: 10 * time.Second},
	}
}

// HandleProtocol serves an ALPN protocol to peers that have one of roles. The
// connection is closed when handle returns or Serve's context ends.
func (s *Server) HandleProtocol(protocol string, roles []core.Role, handle func(context.Context, *Conn)) {
	s.protocols[protocol] = protocolHandler{roles: roles, handle: handle}
}

// HandleHTTP serves an http.ServeMux pattern to peers that have one of roles.
// Other peers get status 403 with the Connect code permission_denied.
func (s *Server) HandleHTTP(pattern string, roles []core.Role, handler http.Handler) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		peer, err := s.authorizePeer(request.TLS, roles)
		if err != nil {
			s.logRefusal("request refused", err, "path", request.URL.Path)
			code := connect.CodePermissionDenied
			if peer.Role == core.RoleControl && errors.Is(err, pki.ErrRevoked) {
				code = connect.CodeUnavailable // The node may be forwarding a call, whose sender must try another.
			}
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, err))
			return
		}
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), peerContextKey{}, httpPeer{peer, request.TLS.PeerCertificates[0]})))
	})
}

func (s *Server) logRefusal(message string, cause error, attributes ...any) {
	log := func() { s.logger.Warn(message, append(attributes, "error", cause)...) }
	if errors.Is(cause, pki.ErrRevoked) {
		s.revocationLog.Do(log)
	} else {
		log()
	}
}

// PeerFromContext returns the caller of a HandleHTTP handler.
func PeerFromContext(ctx context.Context) pki.Identity {
	peer, _ := ctx.Value(peerContextKey{}).(httpPeer)
	return peer.identity
}

// CertificateFromContext returns the certificate of the caller of a HandleHTTP handler.
func CertificateFromContext(ctx context.Context) *x509.Certificate {
	peer, _ := ctx.Value(peerContextKey{}).(httpPeer)
	return peer.certificate
}

// authorizePeer runs for each request, because a connection can outlast a revocation or a join token.
func (s *Server) authorizePeer(state *tls.ConnectionState, roles []core.Role) (pki.Identity, error) {
	if state == nil {
		return pki.Identity{}, errors.New("the request's scheme must be https")
	}
	certificate := state.PeerCertificates[0]
	peer, err := pki.ParseIdentity(certificate)
	switch {
	case err != nil:
		return peer, err
	case !slices.Contains(roles, peer.Role):
		var names []string
		for _, role := range roles {
			names = append(names, role.GetDisplayName())
		}
		return peer, fmt.Errorf("the certificate of %s is not permitted: this call needs a role in %v", peer, names)
	case !peer.Role.IsNode() && time.Now().After(certificate.NotAfter):
		return peer, fmt.Errorf("the certificate of %s expired at %s", peer, certificate.NotAfter.Format(time.RFC3339))
	default:
		return peer, s.credentials.CheckRevocation(peer)
	}
}

// Serve accepts connections until ctx ends. It then closes listener and every
// connection, and waits for the protocol handlers to return.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })

	httpListener := NewHandoffListener(ctx, listener.Addr())
	handlers.Go(func() { _ = ServeHTTP(ctx, httpListener, s.mux, s.logger) })

	protocols := slices.Sorted(maps.Keys(s.protocols))
	slices.Reverse(protocols) // The server's order decides, so the highest version of a protocol is first.
	protocols = append(protocols, protocolHTTP2, protocolHTTP1)
	retry := backoff.Backoff{Min: 5 * time.Millisecond, Max: time.Second}
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			retry.Reset()
			handlers.Go(func() { s.serveConnection(ctx, socket, protocols, httpListener) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.logger.Warn("accept failed", "error", err)
			_ = retry.Wait(ctx)
		}
	}
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn, protocols []string, httpListener *HandoffListener) {
	connection := tls.Server(wrapSocket(socket), s.credentials.NewTLSConfig(protocols...))
	handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	err := connection.HandshakeContext(handshakeContext)
	cancel()
	if err != nil {
		level := slog.LevelDebug
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
			level = slog.LevelWarn
		}
		s.logger.Log(ctx, level, "TLS handshake failed", "remote_address", connection.RemoteAddr().String(), "error", err)
		_ = connection.Close()
		return
	}
	state := connection.ConnectionState()
	handler, isRawProtocol := s.protocols[state.NegotiatedProtocol]
	if peer, err := pki.ParseIdentity(state.PeerCertificates[0]); err == nil {
		selectCongestionControl(socket, s.credentials.Identity(), peer)
		// An operator's HTTP connection stays open, so that its requests get the reason.
		if isRawProtocol || peer.Role.IsNode() {
			s.credentials.CloseOnRevocation(connection, peer)
		}
	}
	if !isRawProtocol {
		httpListener.Deliver(connection)
		return
	}
	// Closing the socket skips the TLS close alert, whose write blocks on a frozen peer.
	closeSocket := func() { _ = connection.NetConn().Close() }
	defer closeSocket()
	defer context.AfterFunc(ctx, closeSocket)()
	peer, err := s.authorizePeer(&state, handler.roles)
	if err != nil {
		s.logRefusal("connection refused", err, "protocol", state.NegotiatedProtocol)
		return
	}
	handler.handle(ctx, &Conn{Conn: connection, Peer: peer, Protocol: state.NegotiatedProtocol})
}
