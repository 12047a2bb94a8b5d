package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/diskmonitor"
)

const collectionInterval = time.Second

var errNoRegistry = errors.New("no control node has sent the registry yet")

type origin struct {
	node          *node.Node
	store         *store.Store
	relay         *relay.Service
	desired       *desiredVersions
	collector     *collector
	disk          *diskmonitor.Monitor
	pushedBytes   atomic.Int64
	refill        *refillMarker
	stateReceived wakeup.Signal
}

// getRegistry returns nil until a control node has sent one.
func (o *origin) getRegistry() *controlv1.Registry { return o.collector.state.Load().GetRegistry() }

// Run runs the role until ctx ends.
func Run(ctx context.Context, n *node.Node, config Config, dependencies Dependencies) error {
	versions, err := store.Open(n.Config.DataDir, store.Options{FS: dependencies.FS, QuotaBytes: int64(config.DiskQuota), Logger: n.Logger})
	if err != nil {
		return err
	}
	defer versions.Close()
	pushes, err := loadPushLog(n.Config.DataDir, n.Logger)
	if err != nil {
		return err
	}
	refill, err := openRefillMarker(n.Config.DataDir, len(versions.List()) == 0)
	if err != nil {
		n.Logger.Warn("cannot record that this origin started empty", "error", err)
	}
	o := &origin{
		node: n, store: versions, relay: relay.NewService(n, versions, config.Relay),
		collector: newCollector(versions, pushes, config.IncompletePushTimeout), refill: refill,
		disk:          &diskmonitor.Monitor{FS: cmp.Or[disk.FS](dependencies.FS, disk.System{}), Directory: n.Config.DataDir, Logger: n.Logger},
		stateReceived: wakeup.NewSignal(),
	}
	// Until then an operator can return to the earlier binary, which ignores a coded log.
	o.store.EnableCodedLogs(func() bool { return o.collector.state.Load().GetClusterVersion() >= core.ClusterVersion6 })
	o.desired = &desiredVersions{relay: o.relay, store: versions}
	o.registerHandlers()
	o.registerMetrics()
	n.SetReadiness(o.checkReadiness)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.Serve(ctx) })
	group.Go(func() error { return o.relay.Run(ctx) })
	group.Go(func() error { return n.NewControlClient().WatchDesiredState(ctx, o.applyDesiredState) })
	group.Go(func() error { return versions.RunScrubLoop(ctx, config.ScrubInterval) })
	group.Go(func() error { return o.runCollectionLoop(ctx) })
	group.Go(func() error { return o.runOrphanLoop(ctx) })
	group.Go(func() error { o.disk.Run(ctx); return nil })
	return group.Wait()
}

func (o *origin) runCollectionLoop(ctx context.Context) error {
	for backoff.Sleep(ctx, collectionInterval) == nil {
		if err := o.collector.collectGarbage(time.Now()); err != nil {
			o.node.Logger.Error("garbage collection failed", "error", err)
		}
		o.desired.dropRemovedPushes()
	}
	return nil
}

func (o *origin) applyDesiredState(state *controlv1.DesiredState) {
	o.collector.setState(state)
	o.node.ApplyRegistry(state.GetRegistry())
	o.desired.setState(state)
	o.stateReceived.Notify()
}

// checkReadiness fails until the origin has every registered version and every orphan, so that a
// rolling replacement of origins never removes the last complete copy.
func (o *origin) checkReadiness() error {
	if o.getRegistry() == nil {
		return errNoRegistry
	}
	if err := o.checkDisk(); err != nil {
		return err
	}
	return errors.Join(append(o.listIncompleteVersions(), o.checkOrphans())...)
}

// checkDisk fails if the disk hangs or has errors, because its copies may be unreadable. Those of a full disk are intact.
func (o *origin) checkDisk() error {
	if err := o.disk.GetFailure(); err != nil && !disk.IsFull(err) {
		return fmt.Errorf("the data directory accepts no writes: %w", err)
	}
	return nil
}

func (o *origin) listIncompleteVersions() (problems []error) {
	for _, version := range o.getRegistry().GetVersions() {
		state := o.describeCopy(controlapi.GetDigest(version))
		if state.GetComplete() {
			continue
		}
		problem := fmt.Errorf("version %q has %s of %s verified", version.GetName(), units.Bytes(state.GetVerifiedBytes()), units.Bytes(version.GetSizeBytes()))
		if cause := push.DescribeProblem(state); cause != "" {
			problem = fmt.Errorf("%w: %s", problem, cause)
		}
		problems = append(problems, problem)
	}
	return problems
}

func (o *origin) registerMetrics() {
	o.store.RegisterMetrics(o.node.Metrics)
	o.node.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "gulmora_origin_pushed_bytes_total",
		Help: "Bytes of blocks received from `model push`, as coded.",
	}, func() float64 { return float64(o.pushedBytes.Load()) }))
	o.node.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gulmora_origin_incomplete_versions",
		Help: "Registered versions of which this origin has no complete copy.",
	}, func() float64 { return float64(len(o.listIncompleteVersions())) }))
}
