// Package control is the control role. It connects package leader to the
// Raft group, and serves it to nodes and operators.
package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health"
	"github.com/gulmora/gulmora/internal/node"
)

const minWorkerCertificateLifetime = 10 * time.Second

// Config is the control section of a node's configuration file.
type Config struct {
	leader.Config `yaml:",inline"`
	Raft          consensus.Config `yaml:"raft"`
	Health        health.Limits    `yaml:"health"`
	// WorkerCertificateLifetime is how long a joined worker can stay off before it must join again.
	WorkerCertificateLifetime time.Duration `yaml:"worker_certificate_lifetime"`
}

// DefaultConfig returns the production defaults.
func DefaultConfig() Config {
	return Config{Config: leader.DefaultConfig(), Raft: consensus.DefaultConfig(), Health: health.DefaultLimits(), WorkerCertificateLifetime: 90 * 24 * time.Hour}
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	if err := c.Raft.Validate(); err != nil {
		return fmt.Errorf("raft: %w", err)
	}
	if err := c.Health.Validate(); err != nil {
		return fmt.Errorf("health: %w", err)
	}
	if c.WorkerCertificateLifetime < minWorkerCertificateLifetime {
		return fmt.Errorf("worker_certificate_lifetime is %v, expected at least %v", c.WorkerCertificateLifetime, minWorkerCertificateLifetime)
	}
	return c.Config.Validate()
}

// Dependencies replaces parts of the role's environment. Production passes the zero value.
type Dependencies struct {
	// WrapStorage, if set, intercepts access to the Raft database.
	WrapStorage func(consensus.Storage) consensus.Storage
}

// Bootstrap writes the first state of a new fleet into the data directory of the
// control node name. Every control node must get the same members and keys.
func Bootstrap(dataDirectory string, name core.NodeName, members []core.Member, keys ...*controlv1.ApiKey) error {
	snapshot, err := state.EncodeInitialSnapshot(members, keys...)
	if err != nil {
		return err
	}
	controls := slices.DeleteFunc(slices.Clone(members), func(member core.Member) bool { return member.Role != core.RoleControl })
	return consensus.Bootstrap(dataDirectory, name, controls, snapshot)
}

// Run runs the role until ctx ends. A leader then transfers its leadership.
func Run(ctx context.Context, host *node.Node, config Config, dependencies Dependencies) error {
	server := &server{
		node: host, changes: newNotifier(), prober: &prober{node: host},
		healthLimits: config.Health, workerCertificateLifetime: config.WorkerCertificateLifetime,
	}
	server.coordinator = leader.New(leader.Options{
		Name:        host.Config.Name,
		Incarnation: host.Incarnation,
		Config:      config.Config,
		Clock:       host.Clock,
		Logger:      host.Logger,
		OnChange: func() {
			desired := server.coordinator.GetState().GetDesiredState()
			server.registries.Record(desired)
			registry := desired.GetRegistry()
			host.ApplyRegistry(registry)
			server.prober.registry.Store(registry)
			server.changes.notify()
		},
	})
	var err error
	if server.group, err = consensus.Open(host, config.Raft, server.coordinator, dependencies.WrapStorage); err != nil {
		return err
	}
	server.group.OnOverride = server.coordinator.RecordOverrideRequest
	server.group.CheckOverride, server.group.CheckBackup = server.checkOverride, server.checkBackup
	server.registerHandlers()
	server.registerMetrics()
	host.SetReadiness(server.group.CheckReady)

	// The port stays open while the group shuts down.
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return host.Serve(serveContext) })
	tasks.Go(func() error {
		server.prober.run(ctx, server.group)
		return nil
	})
	for _, run := range []func(context.Context){server.announceLeadership, server.collectRevocations, server.removeDeadWorkers, server.recordStalls, server.revokeRemovedRouters} {
		tasks.Go(func() error {
			run(ctx)
			return nil
		})
	}
	tasks.Go(func() error {
		defer stopServing()
		return server.group.Run(ctx)
	})
	return tasks.Wait()
}
