// Package dispatch admits requests under the router's lease and runs each as a
// Stream on an upstream: a worker of this site, or a peer, which is a router of
// another site. A stream whose upstream fails resumes on another one, and
// one on a draining worker migrates.
//
// A stream has no goroutine. Each upstream's reader buffers tokens in their
// streams and passes those streams to the flushers, which write once for
// each. Tokens that arrive while a stream waits for a flusher share its write,
// so the cost of a token falls as the router approaches saturation.
//
// The lock order is Stream.mutex, Dispatcher.mutex, upstream.mutex.
//
// The caller's duties, in order:
//
//  1. Call New before the node serves its port.
//  2. Call Run, and pass each desired state to ApplyDesiredState.
//  3. Call Start for each request.
//  4. Call Drain, then end Run's context.
package dispatch

import (
	"container/list"
	"context"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/router/balance"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

const drainPollInterval = 20 * time.Millisecond

// Lease is the router's epoch lease. keeper.Keeper documents the methods.
type Lease interface {
	Admit(cohort core.Cohort) (lease.Admission, error)
	ListAdmissions() ([]lease.Admission, error)
	WaitUntilVisible(ctx context.Context, cohort core.Cohort, epoch core.Epoch) error
	NotifyReportChanged()
}

// Dispatcher is safe for concurrent use.
type Dispatcher struct {
	config   Config
	site     core.SiteName
	lease    Lease
	dialer   *transport.Dialer
	logger   *slog.Logger
	metrics  *metrics
	suspects *suspect.Table
	load     loadmeter.Meter
	recorder *bake.Recorder

	flusherCount int
	flushQueue   chan *flushList
	// unflushedStreamCount is the streams in flushQueue and in the flushers' current lists.
	unflushedStreamCount atomic.Int64
	// stalledStreamCount is as of the latest sweep.
	stalledStreamCount atomic.Int64

	streamQueued wakeup.Signal
	linksChanged wakeup.Signal
	isDraining   atomic.Bool
	// areWorkersAssigned means that a rollout divides the workers between versions.
	areWorkersAssigned atomic.Bool
	// assignmentsEndedAt is when areWorkersAssigned last became false, or nil.
	assignmentsEndedAt atomic.Pointer[time.Time]

	mutex        sync.Mutex
	desired      *controlv1.DesiredState
	workers      []*worker
	peers        []*peer
	sessions     map[*spillSession]struct{}
	streams      map[*Stream]struct{}
	queues       map[queueKey]*list.List // Of *queueEntry. No list is empty.
	lastStreamID streamlink.StreamID
	// receivedBytes is SiteReport.ReceivedBytes. It never decreases.
	receivedBytes map[string]int64
	// The buffers of chooseWorker and choosePeer.
	candidates       []*upstream
	workerCandidates []balance.Worker
	peerCandidates   []balance.Peer
	linkCandidates   []*peerLink
}

// New returns a Dispatcher, and registers its metrics and the spill protocol on router.
func New(router *node.Node, config Config, lease Lease) *Dispatcher {
	dispatcher := newDispatcher(config, router.Identity.Site, lease, router.Logger, router.Metrics)
	dispatcher.dialer = router.Dialer
	router.Server.HandleProtocol(SpillProtocol, []core.Role{core.RoleRouter}, dispatcher.serveSpill)
	return dispatcher
}

func newDispatcher(config Config, site core.SiteName, lease Lease, logger *slog.Logger, registry prometheus.Registerer) *Dispatcher {
	dispatcher := &Dispatcher{
		config:        config,
		site:          site,
		lease:         lease,
		logger:        logger,
		recorder:      newRecorder(),
		suspects:      suspect.NewTable(),
		receivedBytes: map[string]int64{},
		flusherCount:  runtime.GOMAXPROCS(0),
		flushQueue:    make(chan *flushList, flushQueueCapacity),
		streamQueued:  wakeup.NewSignal(),
		linksChanged:  wakeup.NewSignal(),
		sessions:      map[*spillSession]struct{}{},
		streams:       map[*Stream]struct{}{},
		queues:        map[queueKey]*list.List{},
	}
	dispatcher.metrics = newMetrics(registry, dispatcher)
	return dispatcher
}

// Run keeps the upstreams connected and serves streams until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) error {
	var flushers, tasks sync.WaitGroup
	defer flushers.Wait()
	defer close(d.flushQueue)
	for range d.flusherCount {
		yielder, err := rawsocket.NewYielder()
		if err != nil {
			return err
		}
		flushers.Go(func() {
			defer yielder.Close()
			d.runFlusher(yielder)
		})
	}
	tasks.Go(func() { d.maintainConnections(ctx) })
	tasks.Go(func() { d.retryQueuedStreams(ctx) })
	tasks.Go(func() { d.runMonitor(ctx) })
	tasks.Wait()
	return nil
}

// Start runs a client's request, and takes ownership of it. A refusal can reach
// sink before Start returns.
func (d *Dispatcher) Start(request *workerv1.Request, sink Sink) *Stream {
	stream := &Stream{dispatcher: d, request: request, sink: sink, trial: trial{requestHash: hashRequest(request)}}
	stream.loadEntry = d.load.OpenStream(stream.getCohort(), time.Now())
	stream.start()
	return stream
}

// Drain refuses new requests and waits for the open ones. It fails those that
// remain when ctx ends.
func (d *Dispatcher) Drain(ctx context.Context) {
	d.isDraining.Store(true)
	for len(d.listStreams()) > 0 && ctx.Err() == nil {
		_ = backoff.Sleep(ctx, drainPollInterval)
	}
	for _, stream := range d.listStreams() {
		stream.abort(failureShuttingDown)
	}
	d.waitForSpillDelivery()
}

func (d *Dispatcher) listStreams() []*Stream {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.AppendSeq(make([]*Stream, 0, len(d.streams)), maps.Keys(d.streams))
}
