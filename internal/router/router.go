// Package router is the router role. It connects the client API (clientapi), the
// routing of streams (dispatch) and the epoch lease (keeper).
package router

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/keeper"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/heapbudget"
	"github.com/gulmora/gulmora/internal/router/clientapi"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/keyring"
	"github.com/gulmora/gulmora/internal/router/usage"
)

type router struct {
	node       *node.Node
	keys       *keyring.Keyring
	keeper     *keeper.Keeper
	dispatcher *dispatch.Dispatcher
	api        *clientapi.Server
	usage      *usage.Recorder
	// certificate is nil without client_tls.
	certificate *clientapi.Certificate
	// registryIndex is that of the latest registry.
	registryIndex         uint64
	isDrained, isStopping atomic.Bool
	// hasBeenReady means that checkReadiness has passed once.
	hasBeenReady atomic.Bool
}

// Run serves clients until ctx ends. It then fails /readyz, refuses new requests after
// config.WithdrawalDelay, lets the open ones finish within config.ShutdownTimeout, and releases the lease.
func Run(ctx context.Context, self *node.Node, config Config, dependencies Dependencies) error {
	recorder := usage.NewRecorder(usage.Options{
		Log: config.UsageLog, DataDirectory: self.Config.DataDir, Router: self.Identity, Logger: self.Logger, Metrics: self.Metrics, Dialer: self.Dialer,
	})
	defer recorder.Close()
	role, err := newRouter(self, config, recorder)
	if err != nil {
		return err
	}
	listener := dependencies.ClientListener
	if listener == nil {
		if listener, err = self.Network.Listen(config.ClientListen); err != nil {
			return fmt.Errorf("client_listen: %w", err)
		}
	}
	defer heapbudget.RaiseGrowthWhile(role.api.IsOverloaded)()
	self.SetReadiness(role.checkReadiness)
	self.Logger.Info("client API listening", "address", listener.Addr().String())

	// Open streams need the links and the lease, so these outlive ctx.
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	group, serveContext := errgroup.WithContext(serveContext)
	group.Go(func() error { return self.Serve(serveContext) })
	group.Go(func() error { return role.keeper.Run(serveContext) })
	group.Go(func() error { return role.keys.Run(serveContext) })
	group.Go(func() error { return role.dispatcher.Run(serveContext) })
	group.Go(func() error { return role.api.RunGate(serveContext) })
	group.Go(func() error {
		role.api.Serve(serveContext, listener)
		return nil
	})
	if role.certificate != nil {
		go role.certificate.PollFiles(serveContext)
	}
	select {
	case <-ctx.Done():
	case <-serveContext.Done():
	}
	role.withdrawFromService(serveContext, config.WithdrawalDelay)
	role.api.RetireConnections()
	self.Logger.Info("draining open streams", "timeout", config.ShutdownTimeout.String())
	drainContext, cancel := context.WithTimeout(serveContext, config.ShutdownTimeout)
	defer cancel()
	role.dispatcher.Drain(drainContext)
	role.api.WaitForDeliveries(drainContext)
	stopServing()
	return group.Wait()
}

func newRouter(self *node.Node, config Config, recorder *usage.Recorder) (*router, error) {
	options := clientapi.Options{
		ModelName: config.ModelName,
		Limits:    config.Limits,
		Admin:     self.AdminHandler(),
		Logger:    self.Logger,
		Metrics:   self.Metrics,
		Usage:     recorder,

		RequestMemory: memorybudget.New(config.Limits.RequestMemory),
	}
	var err error
	if options.Keys, err = keyring.Open(self.Config.DataDir, config.APIKeysFile, self.Logger); err != nil {
		return nil, err
	}
	if self.Revocations.HasOtherAuthority() {
		options.Keys.DiscardCredentials()
	}
	self.Revocations.Add(options.Keys.GetStored())
	role := &router{node: self, keys: options.Keys, usage: recorder}
	if config.ClientTLS.Certificate != "" {
		if role.certificate, err = clientapi.LoadCertificate(config.ClientTLS.Certificate, config.ClientTLS.Key, self.Metrics); err != nil {
			return nil, fmt.Errorf("client_tls: %w", err)
		}
		options.TLS = role.certificate.NewTLSConfig()
	}
	role.keeper, err = keeper.New(self, keeper.Callbacks{
		SampleReport:   role.sampleReport,
		OnDesiredState: role.applyDesiredState,
		GetAccess:      role.keys.GetReport,
	})
	if err != nil {
		return nil, err
	}
	role.keeper.RegisterHandlers(self.Server)
	role.dispatcher = dispatch.New(self, config.Routing, role.keeper, options.RequestMemory, func() bool { return role.api.IsSaturated() })
	quarantineService{role.dispatcher.GetSuspects(), self.Logger}.registerHandlers(self.Server)
	options.Dispatcher, options.IsWithdrawn = role.dispatcher, role.isWithdrawn
	options.HasLease = role.hasLease
	role.api, err = clientapi.NewServer(options)
	return role, err
}

func (r *router) sampleReport() *controlv1.SiteReport {
	report := r.dispatcher.SampleReport()
	r.usage.CompleteReport(report)
	if r.certificate != nil {
		if remaining, isOverdue := r.certificate.GetRemainingTime(); isOverdue {
			report.Traffic = proto.CloneOf(report.GetTraffic()) // Reports share it.
			report.Traffic.ClientCertificateRemaining = durationpb.New(remaining)
		}
	}
	return report
}
