package dispatch

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/core/starvation"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/eventlog"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

const drainPollInterval = 20 * time.Millisecond

// Dispatcher is safe for concurrent use.
type Dispatcher struct {
	*services
	// self has the name, the site and the configured region.
	self        core.Member
	events      *eventlog.Log
	load        loadmeter.Meter
	flusher     *flusher
	connector   *connector
	spillServer *spillServer
	drainer     *drainer
	monitor     *monitor
}

// New returns a Dispatcher, and registers its metrics and the spill protocol on router.
// The bodies that other sites send count against requestMemory. isSaturated reports whether new work waits for a processor.
func New(router *node.Node, config Config, lease Lease, requestMemory *memorybudget.Budget, isSaturated func() bool) *Dispatcher {
	dispatcher := newDispatcher(config, router.Identity.Site, lease, router.Logger, router.Metrics)
	dispatcher.requestMemory, dispatcher.isSaturated = requestMemory, isSaturated
	dispatcher.connector.name, dispatcher.connector.dialer = router.Identity.Name, router.Dialer
	dispatcher.events, dispatcher.self = router.Events, core.Member{Name: router.Identity.Name, Site: router.Identity.Site, Region: router.Config.Region}
	dispatcher.scheduler.region.setRegion(router.Config.Region)
	router.Server.HandleProtocol(SpillProtocol, []core.Role{core.RoleRouter}, dispatcher.spillServer.serveConnection)
	return dispatcher
}

func newDispatcher(config Config, site core.SiteName, lease Lease, logger *slog.Logger, registry prometheus.Registerer) *Dispatcher {
	shared := newServices(config, site, lease, logger, newMetrics(registry))
	dispatcher := &Dispatcher{services: shared, flusher: newFlusher(shared.metrics), spillServer: &spillServer{services: shared}, drainer: &drainer{services: shared}}
	dispatcher.connector = &connector{services: shared, flusher: dispatcher.flusher}
	dispatcher.monitor = &monitor{services: shared, spillServer: dispatcher.spillServer}
	registerGauges(registry, shared)
	return dispatcher
}

// Run keeps the upstreams connected and serves streams until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) error {
	defer d.flusher.stop()
	err := d.flusher.start()
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { d.connector.run(ctx) })
	tasks.Go(func() { recordQueues(ctx, d.scheduler, d.events) })
	d.runTimers(ctx)
	tasks.Wait()
	return nil
}

// runTimers does the periodic work until ctx ends.
func (d *Dispatcher) runTimers(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { retryQueuedStreams(ctx, d.scheduler) })
	tasks.Go(func() { publishClaims(ctx, d.scheduler) })
	tasks.Go(func() { d.drainer.run(ctx) })
	d.monitor.run(ctx)
	tasks.Wait()
}

// ApplyDesiredState forwards desired to the site's workers, and connects to the
// members of its registry. It does not block.
func (d *Dispatcher) ApplyDesiredState(desired *controlv1.DesiredState) {
	d.suspects.SetWorkerCount(len(controlapi.ListMembers(desired.GetRegistry(), core.RoleWorker)))
	d.scheduler.region.setRegion(controlapi.GetAcceptedRegion(desired.GetRegistry(), d.self))
	d.states.Publish(desired)
	d.scheduler.applyDesiredState(desired)
}

// Start runs a client's request, and takes ownership of it. A refusal can reach
// sink before Start returns.
func (d *Dispatcher) Start(request *workerv1.Request, sink Sink) *Stream {
	stream := &Stream{services: d.services, request: request, response: response{sink: sink}}
	stream.trial = suspect.NewTrial(d.suspects, d.publishSuspect, request)
	switch {
	case isLowPriority(request): // A rollout need not carry low priority.
	case request.GetRegion() != "":
		stream.loadEntry = d.load.OpenRegionalStream(stream.getCohort(), time.Now())
	default:
		stream.loadEntry = d.load.OpenStream(stream.getCohort(), time.Now())
	}
	stream.start()
	return stream
}

// GetSuspects returns the router's record of the requests that may harm engines.
func (d *Dispatcher) GetSuspects() *suspect.Table { return d.suspects }

// GetClock returns a clock that stops while the router does not run. It needs Run.
func (d *Dispatcher) GetClock() *starvation.Clock { return &d.clock }

// SampleReport returns the workers' part of the site's report.
func (d *Dispatcher) SampleReport() *controlv1.SiteReport {
	now := time.Now()
	report := &controlv1.SiteReport{Load: d.load.SampleReport(now), StalledStreamCount: d.monitor.stalledStreamCount.Load()}
	report.EpochSamples = d.recorder.ListReportedSamples(d.scheduler.getDesiredState())
	d.scheduler.mutex.Lock()
	defer d.scheduler.mutex.Unlock()
	report.Load.QueuedCount = uint32(d.scheduler.queue.CountAboveLowPriority())
	if report.Load.Regional != nil {
		report.Load.Regional.QueuedCount = uint32(d.scheduler.queue.CountRegionalAboveLowPriority())
	}
	report.Load.QueueTimeout = durationpb.New(max(d.config.QueueTimeout, d.config.RolloutQueueTimeout))
	d.scheduler.workers.completeReport(report, now)
	return report
}

// CheckReadiness returns the reason for which a new request would be refused, or nil.
// Overload is no such reason: it affects all routers at once, and a load balancer
// would withdraw the whole fleet.
func (d *Dispatcher) CheckReadiness() error {
	admissions, err := d.lease.ListAdmissions()
	canServe := func(admission lease.Admission) bool { return d.scheduler.canServe(admission.Digest) }
	switch {
	case d.isStopping.Load():
		return failureShuttingDown
	case err != nil:
		return convertLeaseError(err)
	case len(admissions) > 0 && !slices.ContainsFunc(admissions, canServe):
		return failureNoCapacity
	default:
		return nil
	}
}

// AnnounceStop tells the routers of other sites to connect to a replacement, while this one still serves them.
func (d *Dispatcher) AnnounceStop() { d.isAboutToStop.Store(true) }

// Drain refuses new requests and waits for the open ones. It fails those that
// remain when ctx ends.
func (d *Dispatcher) Drain(ctx context.Context) {
	d.isStopping.Store(true)
	for d.streams.countElements() > 0 && ctx.Err() == nil {
		_ = backoff.Sleep(ctx, drainPollInterval)
	}
	for _, stream := range d.streams.listElements() {
		stream.abort(failureShuttingDown)
	}
	d.spillServer.waitForDelivery(ctx)
}
