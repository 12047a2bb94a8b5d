package dispatch

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/balance"
)

// reportMaxSilence is the silence after which a worker is left out of the site's report.
const reportMaxSilence = 2 * time.Second

// worker is the connection to one incarnation of a worker of this site.
type worker struct {
	*upstream
	nameHash uint64
	// foreignLoad is the streams of other routers, as of the latest frame. This
	// router's own are counted exactly, so a burst cannot outrun the estimate.
	foreignLoad atomic.Int64

	// Dispatcher.mutex guards the remaining fields, and the methods that read them.
	status                        *workerv1.Status // Nil before the first one arrives.
	readyDigests, drainingDigests []core.Digest
	health                        balance.Health
}

func (d *Dispatcher) runWorkerLink(ctx context.Context, member core.Member, client link) error {
	connected := &worker{
		upstream: d.newUpstream(member, client),
		nameHash: xxhash.Sum64String(string(member.Name)),
	}
	d.mutex.Lock()
	d.workers = append(d.workers, connected)
	connected.applyRegistry(d.desired.GetRegistry())
	connected.client.SendState(d.desired)
	connected.sendQuarantined()
	d.mutex.Unlock()

	err := connected.client.Run(ctx, connected)

	d.mutex.Lock()
	d.workers = slices.DeleteFunc(d.workers, func(listed *worker) bool { return listed == connected })
	d.mutex.Unlock()
	d.lease.NotifyReportChanged()
	connected.resumeStreams()
	return err
}

// applyRegistry ignores a drain of the whole site, which serves until its leases lapse.
func (w *worker) applyRegistry(registry *controlv1.Registry) {
	w.isDrained = controlapi.FindMember(registry, w.member.Name).GetDrained()
}

func (w *worker) getLoad() int { return int(w.streamCount.Load() + w.foreignLoad.Load()) }

func (w *worker) getSlotCount() int { return int(w.status.GetSlotCount()) }

func (w *worker) isAccepting() bool { return !w.isDrained && !w.status.GetShuttingDown() }

func (w *worker) isReady(digest core.Digest) bool {
	return w.isAccepting() && slices.Contains(w.readyDigests, digest)
}

func (w *worker) isDrainingVersion(digest core.Digest) bool {
	return w.isAccepting() && slices.Contains(w.drainingDigests, digest)
}

func (w *worker) isHealthy(now time.Time) bool {
	return !w.health.IsEjected(now) && !w.status.GetEngineStalled() && !w.client.IsSilent(now, w.getSuspicionTimeout())
}

// HandleState implements streamlink.Receiver.
func (w *worker) HandleState(encoded []byte) error {
	status := &workerv1.Status{}
	if err := proto.Unmarshal(encoded, status); err != nil {
		return fmt.Errorf("decode worker status: %w", err)
	}
	// The gate trusts this name, so it must be the one in the worker's certificate.
	if name := status.GetReport().GetName(); name != string(w.member.Name) {
		return fmt.Errorf("worker status has name %q, expected %q", name, w.member.Name)
	}
	var readyDigests, drainingDigests []core.Digest
	for _, encoded := range status.GetDrainingDigests() {
		digest, err := core.DigestFromBytes(encoded)
		if err != nil {
			return fmt.Errorf("worker status: %w", err)
		}
		drainingDigests = append(drainingDigests, digest)
	}
	for _, version := range status.GetReport().GetVersions() {
		digest, err := core.DigestFromBytes(version.GetDigest())
		if err != nil {
			return fmt.Errorf("worker status: %w", err)
		}
		if controlapi.IsReady(version) {
			readyDigests = append(readyDigests, digest)
		}
	}
	w.sampleLoad() // Before the status makes the worker eligible.
	w.dispatcher.mutex.Lock()
	if len(w.readyDigests) == 0 {
		w.health = balance.NewHealth(time.Now())
	}
	// A link's first status has bytes that the worker received at an unknown time.
	if w.status != nil {
		for site, byteCount := range status.GetReceivedBytes() {
			w.dispatcher.receivedBytes[site] += max(byteCount-w.status.GetReceivedBytes()[site], 0)
		}
	}
	w.status, w.readyDigests, w.drainingDigests = status, readyDigests, drainingDigests
	w.dispatcher.mutex.Unlock()
	w.dispatcher.lease.NotifyReportChanged()
	return nil
}

// HandleBatchEnd implements streamlink.Receiver.
func (w *worker) HandleBatchEnd() {
	w.sampleLoad()
	w.upstream.HandleBatchEnd()
}

func (w *worker) sampleLoad() {
	w.foreignLoad.Store(max(int64(w.client.PeerLoad())-w.streamCount.Load(), 0))
}

// SampleReport returns the workers' part of the site's report.
func (d *Dispatcher) SampleReport() *controlv1.SiteReport {
	now := time.Now()
	report := &controlv1.SiteReport{Load: d.load.SampleReport(now), StalledStreamCount: d.stalledStreamCount.Load()}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	report.ReceivedBytes = maps.Clone(d.receivedBytes)
	if d.desired.GetBaking() {
		report.EpochSamples = d.recorder.ListSamples()
	}
	for _, connected := range d.workers {
		if connected.status == nil || connected.client.SinceLastReceive() > reportMaxSilence {
			continue
		}
		report.Workers = append(report.Workers, connected.status.GetReport())
		report.ActiveStreams += int64(connected.getLoad())
		if connected.status.GetEngineStalled() {
			report.StalledWorkers = append(report.StalledWorkers, string(connected.member.Name))
		}
		if connected.health.IsEjected(now) {
			report.EjectedWorkers = append(report.EjectedWorkers, string(connected.member.Name))
		}
	}
	return report
}
