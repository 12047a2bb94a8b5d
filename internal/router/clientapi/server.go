package clientapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
	"github.com/gulmora/gulmora/internal/router/admission"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/http1server"
	"github.com/gulmora/gulmora/internal/router/http2server"
	"github.com/gulmora/gulmora/internal/router/keyring"
	"github.com/gulmora/gulmora/internal/router/usage"
)

const (
	maxHeaderSize = 16 << 10
	headerTimeout = 10 * time.Second
	// maxHTTP2Streams bounds the open requests of one HTTP/2 connection.
	maxHTTP2Streams = 1000
	// maxUnsentSize keeps the kernel from taking megabytes for a client that does not read, which would hide it.
	maxUnsentSize = 32 << 10
	// closeTimeout is how long complete responses may take to leave at shutdown.
	closeTimeout      = 2 * time.Second
	closePollInterval = 10 * time.Millisecond
	warningsPerSecond = 100
)

// Options are the settings and dependencies of a Server.
type Options struct {
	ModelName string
	Limits    Limits
	Keys      *keyring.Keyring
	// RequestMemory has the limit Limits.RequestMemory.
	RequestMemory *memorybudget.Budget
	// TLS is nil for plaintext.
	TLS        *tls.Config
	Dispatcher *dispatch.Dispatcher
	// IsWithdrawn reports whether clients should move to another router.
	IsWithdrawn func() bool
	// HasLease reports whether a control group has recently confirmed that the router has its fleet's keys.
	HasLease func() bool
	// Admin serves /healthz and /readyz.
	Admin   http.Handler
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	Usage   *usage.Recorder
}

// Server is the client API of one router.
type Server struct {
	options Options
	// warningLimiter lowers failed requests past warningsPerSecond to the debug level.
	warningLimiter *rate.Limiter
	model          []byte // The model's description in JSON.

	keyLimits keyLimits
	parser    requestParser

	gate               *admission.Gate
	reservedHandshakes *rate.Limiter
	// plaintextRejection is a whole HTTP/1.1 response.
	plaintextRejection []byte
	sockets            *socketSet
	established        establishedClients

	http1Server          *http1server.Server
	http2Server          *http2server.Server
	http2ConnectionCount atomic.Int64
	retirement           retirement
	deliveryCount        atomic.Int64
	// deferredEndCount is the responses whose last write waits for their usage records.
	deferredEndCount atomic.Int64
	// isClosing means that Serve is closing the remaining connections.
	isClosing atomic.Bool
}

// NewServer returns a Server, and registers its metrics.
func NewServer(options Options) (*Server, error) {
	sockets, err := newSocketSet(options.Limits, options.Dispatcher.GetClock())
	if err != nil {
		return nil, err
	}
	gate := admission.NewGate(options.Dispatcher.GetFlushDelay)
	registerMetrics(options.Metrics, sockets, gate, options.RequestMemory)
	server := &Server{
		gate:               gate,
		reservedHandshakes: rate.NewLimiter(reservedHandshakeRate, 1),
		plaintextRejection: encodeRejection(),
		options:            options,
		warningLimiter:     rate.NewLimiter(warningsPerSecond, warningsPerSecond),
		model:              openaiwire.EncodeModel(options.ModelName, time.Now()),
		parser:             newRequestParser(options.Limits.MaxTokens),
		keyLimits:          keyLimits{limiters: map[string]*rate.Limiter{}, streamCounts: map[string]int{}, deliveries: map[string]map[*response]struct{}{}},
		sockets:            sockets,
		retirement:         newRetirement(),
		established:        establishedClients{gate: gate, sockets: sockets},
	}
	if options.TLS != nil {
		server.options.TLS = server.withHandshakeTurns(options.TLS)
	}
	return server, nil
}

// RunGate must run for as long as Serve does.
func (s *Server) RunGate(ctx context.Context) error { return s.gate.Run(ctx) }

// IsOverloaded reports whether any work has had a long wait for a processor within the last second.
func (s *Server) IsOverloaded() bool { return s.gate.IsOverloaded() }

// IsSaturated reports whether the router is overloaded, or any work waits for a processor.
func (s *Server) IsSaturated() bool { return s.gate.GetDelay() > 0 || s.gate.IsOverloaded() }

// Serve accepts connections until ctx ends, then closes listener and every
// connection. The caller drains the dispatcher, and calls WaitForDeliveries, before it ends ctx.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	handler := s.newHandler()
	s.http1Server, s.http2Server = s.newHTTP1Server(ctx, handler), s.newHTTP2Server(handler)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	rawsocket.LimitUnsentBytes(listener, maxUnsentSize)
	s.acceptConnections(ctx, listener)

	closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	for (s.http1Server.CountRequests() > 0 || s.http2ConnectionCount.Load() > 0 || s.sockets.hasBacklog()) && closeContext.Err() == nil {
		_ = backoff.Sleep(closeContext, closePollInterval)
	}
	s.isClosing.Store(true)
	s.sockets.closeAll()
	// The deliveries that this has cut must be recorded before the usage log closes.
	recordContext, cancelRecording := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancelRecording()
	s.WaitForDeliveries(recordContext)
}

func (s *Server) newHTTP1Server(ctx context.Context, handler http.Handler) *http1server.Server {
	options := http1server.Options{
		Handler:       handler,
		OnRetirement:  s.retirement.register,
		MaxHeaderSize: maxHeaderSize,
		HeaderTimeout: s.options.Limits.getHeaderTimeout(),
		ReadTimeout:   s.options.Limits.ReadTimeout,
		IdleTimeout:   s.options.Limits.IdleTimeout,
		Logger:        s.options.Logger,
	}
	if s.options.TLS == nil {
		options.ServeHTTP2 = func(conn http1server.Conn) { s.serveHTTP2(ctx, conn) }
	}
	return http1server.NewServer(ctx, options)
}

func (s *Server) newHTTP2Server(handler http.Handler) *http2server.Server {
	return &http2server.Server{
		Handler:        handler,
		OnRetirement:   s.retirement.register,
		MaxStreamCount: maxHTTP2Streams,
		MaxHeaderSize:  maxHeaderSize,
		HeaderTimeout:  s.options.Limits.getHeaderTimeout(),
		ReadTimeout:    s.options.Limits.ReadTimeout,
		WriteTimeout:   s.options.Limits.WriteTimeout,
		IdleTimeout:    s.options.Limits.IdleTimeout,
		Clock:          s.sockets.clock,
		Logger:         s.options.Logger,
	}
}

func (s *Server) acceptConnections(ctx context.Context, listener net.Listener) {
	retry := backoff.Backoff{Min: 5 * time.Millisecond, Max: time.Second}
	for acceptor := rawsocket.NewAcceptor(listener); ; {
		pending, err := acceptor.Accept()
		switch {
		case err == nil:
			retry.Reset()
			s.startConnection(ctx, pending)
		case ctx.Err() != nil:
			return
		default:
			s.options.Logger.Warn("accept failed", "error", err)
			_ = retry.Wait(ctx)
		}
	}
}

func (s *Server) startConnection(ctx context.Context, pending rawsocket.Pending) {
	hasCredit := s.established.takeCredit(pending.Source)
	handshakeRank, isAdmitted := s.admitConnection(hasCredit)
	if !isAdmitted || s.sockets.isFull() {
		s.rejectConnection(pending)
		return
	}
	conn, err := pending.Open()
	if err != nil {
		s.options.Logger.Debug("accepted connection failed", "client", pending.Source, "error", err)
		return
	}
	accepted := s.sockets.addSocket(conn, pending.Source)
	accepted.hasCredit.Store(hasCredit)
	if s.options.TLS != nil {
		accepted.rank = handshakeRank
		go s.negotiateProtocol(ctx, accepted)
	} else {
		go s.http1Server.ServeConn(accepted)
	}
}
