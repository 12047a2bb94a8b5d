// Package node is the runtime that every role shares: identity, logging,
// metrics, health endpoints and the mutual TLS port.
//
// A role registers its handlers on Node.Server, calls SetReadiness, and then
// runs Serve beside its own work.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/eventlog"
	"github.com/gulmora/gulmora/internal/node/revocation"
)

// Node is one process of the fleet.
type Node struct {
	Config      Config
	Identity    pki.Identity
	Credentials *pki.Credentials
	Incarnation core.Incarnation
	Logger      *slog.Logger
	Metrics     *prometheus.Registry
	Clock       clock.Clock
	Network     transport.Network
	Dialer      *transport.Dialer
	Server      *transport.Server
	Revocations *revocation.Store
	Events      *eventlog.Log
	// Recovering is notified when this node finds that the control group may have lost entries.
	Recovering wakeup.Signal
	// Process holds nil unless the node is a worker that was started from a configuration file.
	Process atomic.Pointer[controlv1.Process]

	listener        net.Listener
	adminListener   net.Listener // Nil without Config.AdminListen.
	readiness       atomic.Pointer[func() error]
	registry        atomic.Pointer[controlv1.Registry]
	registryChanged wakeup.Signal
	contact         *firstContact
	// storedControls is the content of controlsFile at the start.
	storedControls []core.Member
	// lostRegistry is registry at the latest notification of Recovering.
	lostRegistry atomic.Pointer[controlv1.Registry]
	control      atomic.Pointer[client.Client]
	grantedAt    atomic.Pointer[clock.Instant]
}

// New loads the node's credentials, creates its data directory and binds its
// ports. It logs JSON lines to logOutput. The caller must call Close.
func New(config Config, role core.Role, logOutput io.Writer) (*Node, error) {
	credentials, err := pki.Load(config.TLS)
	if err != nil {
		return nil, err
	}
	identity := pki.Identity{Name: config.Name, Role: role, Site: config.Site}
	if actual := credentials.Identity(); !actual.HasSameHolder(identity) {
		return nil, fmt.Errorf("%s is for %s in site %q, expected %s in site %q", config.TLS.Certificate, actual, actual.Site, identity, identity.Site)
	}
	network, err := transport.NewNetwork(config.Network)
	if err != nil {
		return nil, err
	}
	dialer, err := transport.NewDialer(credentials, config.Network)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.DataDir, 0o750); err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	logger := slog.New(slog.NewJSONHandler(logOutput, &slog.HandlerOptions{Level: config.LogLevel})).With("node", config.Name)
	node := &Node{
		Config:      config,
		Identity:    identity,
		Credentials: credentials,
		Incarnation: core.NewIncarnation(),
		Logger:      logger,
		Metrics:     newRegistry(credentials),
		Clock:       cmp.Or[clock.Clock](config.Clock, clock.System{}),
		Network:     network,
		Dialer:      dialer,
		Server:      transport.NewServer(credentials, logger),
		Events:      eventlog.Open(config.DataDir, logger),
		Recovering:  wakeup.NewSignal(),

		registryChanged: wakeup.NewSignal(),
		contact:         newFirstContact(),
	}
	if err := node.loadControls(); err != nil {
		return nil, err
	}
	node.SetReadiness(func() error { return errors.New("the node is starting") })
	node.registerDiagnostics()
	node.Events.RegisterHandler(node.Server)
	node.Server.HandleHTTP(announcementPath, []core.Role{core.RoleControl}, http.HandlerFunc(node.serveAnnouncement))
	node.Server.HandleHTTP(revocationsPath, []core.Role{core.RoleControl}, http.HandlerFunc(node.serveRevocations))
	node.Server.HandleHTTP(newRevocationPath, []core.Role{core.RoleControl}, http.HandlerFunc(node.serveNewRevocation))
	node.Server.HandleHTTP(grantAgePath, []core.Role{core.RoleControl, core.RoleOperator}, http.HandlerFunc(node.serveGrantAge))
	if node.Revocations, err = revocation.Open(config.DataDir, credentials, logger); err != nil {
		return nil, err
	}
	if node.listener, err = network.Listen(config.Listen); err != nil {
		return nil, err
	}
	if config.AdminListen != "" {
		if node.adminListener, err = network.Listen(config.AdminListen); err != nil {
			node.Close()
			return nil, fmt.Errorf("admin_listen: %w", err)
		}
	}
	return node, nil
}

func newRegistry(credentials *pki.Credentials) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "gulmora_node_certificate_expiry_timestamp_seconds",
			Help: "Unix time at which the node's certificate, or an authority in its chain, expires.",
		}, func() float64 { return float64(credentials.Expiry().Unix()) }),
	)
	return registry
}

// registerDiagnostics adds the metrics of readiness and the registry, and serves the admin endpoints and profiles on the TLS port.
func (n *Node) registerDiagnostics() {
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "gulmora_node_ready",
		Help:        "1 while /readyz succeeds, otherwise 0.",
		ConstLabels: prometheus.Labels{"node": string(n.Identity.Name), "role": string(n.Identity.Role), "site": string(n.Identity.Site)},
	}, func() float64 {
		if n.CheckReadiness() != nil {
			return 0
		}
		return 1
	}))
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gulmora_node_registry_log_index",
		Help: "Index of the control log entry that last changed the node's registry, or 0 before the first one.",
	}, func() float64 { return float64(n.registry.Load().GetLogIndex()) }))
	operators := []core.Role{core.RoleOperator}
	for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
		n.Server.HandleHTTP(path, core.ListViewerRoles(core.RoleControl), n.AdminHandler())
	}
	n.Server.HandleHTTP(incarnationPath, []core.Role{core.RoleControl}, http.HandlerFunc(n.serveIncarnation))
	n.Server.HandleHTTP("/debug/pprof/", operators, http.HandlerFunc(pprof.Index))
	n.Server.HandleHTTP("/debug/pprof/profile", operators, http.HandlerFunc(pprof.Profile))
	n.Server.HandleHTTP("/debug/pprof/trace", operators, http.HandlerFunc(pprof.Trace))
}

// Address returns the bound host:port of the mutual TLS listener.
func (n *Node) Address() string { return n.listener.Addr().String() }

// SetReadiness sets the check behind /readyz. The check's error is the response body.
func (n *Node) SetReadiness(check func() error) { n.readiness.Store(&check) }

// CheckReadiness returns why the node is not ready, or nil.
func (n *Node) CheckReadiness() error { return (*n.readiness.Load())() }

// AdminHandler serves /healthz, /readyz and /metrics.
func (n *Node) AdminHandler() http.Handler {
	reportSuccess := func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ok\n") }
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", reportSuccess)
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if err := n.CheckReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		reportSuccess(writer, request)
	})
	// A compressor occupies 1 MB, and a worker's response is 12 KB.
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{DisableCompression: true}))
	return mux
}

// Serve serves the node's ports until ctx ends, and then returns nil.
func (n *Node) Serve(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.Server.Serve(ctx, n.listener) })
	group.Go(func() error { return n.Revocations.Run(ctx, n.reportRevocations) })
	group.Go(func() error { return n.storeControls(ctx) })
	group.Go(func() error { n.Events.Run(ctx); return nil })
	if n.adminListener != nil {
		group.Go(func() error { return transport.ServeHTTP(ctx, n.adminListener, n.AdminHandler(), n.Logger) })
	}
	return group.Wait()
}

// Close releases the node's ports and idle connections.
func (n *Node) Close() {
	_ = n.listener.Close()
	if n.adminListener != nil {
		_ = n.adminListener.Close()
	}
	n.Dialer.Close()
}
