// Package worker is the worker role: it stages the versions that the control
// group names, loads them into an engine, and serves its site's routers.
//
// Desired state flows into the reconciler, the one goroutine that runs the engines'
// state machine (package lifecycle). It passes disk work to the stager, starts and swaps to
// the loader, and loaded instances to the streamTable, so that no stream waits for any of them.
package worker

import (
	"cmp"
	"context"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/diskmonitor"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
	"github.com/gulmora/gulmora/internal/worker/engine/openai"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

const (
	shutdownPollInterval = 50 * time.Millisecond
	// finalWriteTimeout keeps a router that does not read from delaying a shutdown for long.
	finalWriteTimeout = 5 * time.Second
)

// Run serves until ctx ends. It then refuses new streams, and waits up to
// config.ShutdownTimeout for the open ones.
func Run(ctx context.Context, self *node.Node, config Config, dependencies Dependencies) error {
	epochs, err := openEpochFile(self.Config.Name, self.Config.DataDir, self.Logger)
	if err != nil {
		return err
	}
	versions, err := store.Open(self.Config.DataDir, store.Options{FS: dependencies.FS, QuotaBytes: int64(config.DiskQuota), Logger: self.Logger})
	if err != nil {
		return err
	}
	defer versions.Close()
	versions.RegisterMetrics(self.Metrics)

	parts := assembleWorker(self, config, newEngine(self, config.Engine, dependencies), versions, epochs, cmp.Or[disk.FS](dependencies.FS, disk.System{}))
	self.Server.HandleProtocol(streamlink.Protocol, []core.Role{core.RoleRouter}, parts.links.serveRouter)
	registerVoter(self)
	self.SetReadiness(func() error {
		return cmp.Or(parts.desired.getDivergence(), checkReadiness(parts.routers.getStatus(), parts.desired.getLatest()))
	})
	control := self.NewControlClient()
	control.GetEpochRecord = func() *controlv1.EpochRecord {
		record := controlapi.CopyEpochRecord(epochs.GetRecord())
		record.HasAcceptedState = parts.desired.getLatest() != nil
		return record
	}

	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	group, serveCtx := errgroup.WithContext(serveCtx)
	group.Go(func() error { return self.Serve(serveCtx) })
	group.Go(func() error { return parts.transfers.Run(serveCtx) })
	group.Go(func() error { parts.stager.run(serveCtx); return nil })
	group.Go(func() error { parts.disk.Run(serveCtx); return nil })
	group.Go(func() error { return versions.RunScrubLoop(serveCtx, config.ScrubInterval) })
	group.Go(func() error { parts.reconciler.run(serveCtx); return nil })
	group.Go(func() error {
		parts.desired.pollControl(serveCtx, parts.routers.getSilence, control.PollDesiredState, self.WaitBeforeRetry)
		return nil
	})

	select {
	case <-serveCtx.Done():
	case <-ctx.Done():
		parts.streams.beginShutdown()
		self.Logger.Info("shutting down", "open_streams", parts.streams.countOpen())
		parts.waitForStreams(serveCtx, config.ShutdownTimeout)
	}
	stopServing()
	return group.Wait()
}

// components are the parts of a worker that Run starts or queries.
type components struct {
	desired    *desiredState
	routers    *routerSet
	transfers  *relay.Service
	streams    *streamTable
	links      *linkServer
	stager     *stager
	disk       *diskmonitor.Monitor
	reconciler *reconciler
}

func assembleWorker(self *node.Node, config Config, adapter engine.Engine, versions *store.Store, epochs *epochFile, fileSystem disk.FS) components {
	changed := wakeup.NewSignal()
	counters := newMetrics(self.Metrics, config.SlotCount)
	c := components{
		desired:   &desiredState{site: self.Config.Site, changed: changed, applyRegistry: self.ApplyRegistry, getRecord: epochs.GetRecord, logger: self.Logger},
		routers:   newRouterSet(),
		disk:      &diskmonitor.Monitor{FS: fileSystem, Directory: self.Config.DataDir, Logger: self.Logger, OnChange: changed.Notify},
		transfers: relay.NewService(self, versions, config.Relay),
	}
	c.streams = newStreamTable(config, c.routers.setLoad, changed, counters, self.Logger)
	c.streams.publishSuspects, c.streams.publishPace = c.routers.sendSuspects, c.routers.sendPace
	c.links = &linkServer{site: self.Config.Site, routers: c.routers, streams: c.streams, desired: c.desired, logger: self.Logger}
	c.stager = &stager{
		retainedCount: config.RetainedVersionCount, versions: versions, transfers: c.transfers, epochs: epochs,
		logger: self.Logger, orderChanged: wakeup.NewSignal(),
	}
	machine := lifecycle.New(lifecycle.Config{Worker: self.Config.Name, CanHold: config.canHold})
	loads := &loader{
		name: self.Config.Name, config: config, engine: adapter, stager: c.stager, desired: c.desired, history: &loadHistory{},
		checks: newReleaseChecks(self, config.SlotCount, c.desired, changed), metrics: counters, logger: self.Logger,
	}
	c.reconciler = &reconciler{
		name: self.Config.Name, config: config, desired: c.desired, stager: c.stager, changed: changed, loader: loads, machine: machine,
		preparer: newPreparer(adapter, c.stager, config.getHostMemoryLimit(), changed),
		bans:     openSwapBans(filepath.Join(self.Config.DataDir, swapBansFileName), self.Logger),
		driver: &engineDriver{
			machine: machine, loader: loads, handles: map[lifecycle.EngineID]*engineHandle{},
			previews: newPreviewServer(self.Server, c.desired, config.SlotCount),
			counters: newPromptCounters(self.Server),
			streams:  c.streams, routers: c.routers, metrics: counters, logger: self.Logger, changed: changed,
		},
		reporter: &reporter{
			self: self, versions: versions, transfers: c.transfers, epochs: epochs, streams: c.streams, routers: c.routers,
			gate: newGateRecorder(self.Logger, self.Incarnation, config), metrics: counters, disk: c.disk,
		},
	}
	return c
}

func newEngine(self *node.Node, config EngineConfig, dependencies Dependencies) engine.Engine {
	if config.Type == EngineOpenAI {
		return openai.New(config.OpenAI, self.Config.DataDir, self.Logger)
	}
	return fake.New(config.Fake, dependencies.EngineSlowdown)
}

// waitForStreams returns one poll interval after the last stream's final frame is
// written, which lets that frame reach the router.
func (c components) waitForStreams(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for c.streams.countOpen() > 0 && ctx.Err() == nil {
		_ = backoff.Sleep(ctx, shutdownPollInterval)
	}
	ctx, cancel = context.WithTimeout(ctx, finalWriteTimeout)
	defer cancel()
	c.routers.waitUntilWritten(ctx)
	_ = backoff.Sleep(ctx, shutdownPollInterval)
}
