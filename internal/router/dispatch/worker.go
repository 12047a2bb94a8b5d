package dispatch

import (
	"fmt"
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
	"github.com/gulmora/gulmora/internal/router/prefixindex"
)

// worker is the connection to one incarnation of a worker of this site.
type worker struct {
	*upstream
	nameHash uint64
	// foreignLoad is the streams of other routers, as of the latest frame. This
	// router's own are counted exactly, so a burst cannot outrun the estimate.
	foreignLoad atomic.Int64
	promptLoad  lockedPromptLoad
	// cachedBlocks is set when the pool adds the worker.
	cachedBlocks *prefixindex.Table
	// claim is the latest, which was sent at claimedAt. The goroutine of publishClaims owns both.
	claim     slotClaim
	claimedAt time.Time

	// scheduler.mutex guards the remaining fields, and the methods that read them.
	status    workerStatus
	isDrained bool
	health    balance.Health
	// drainStartedAt is zero unless streams should leave this worker.
	drainStartedAt time.Time
	// unmovableCount is this router's streams that cannot migrate, as of the latest sweep.
	unmovableCount int
}

// workerStatus is a validated message. Status is nil before the first one arrives.
type workerStatus struct {
	*workerv1.Status
	// slotCount is a copy, which saves each frame and each placement a cache miss.
	slotCount                     int
	readyDigests, drainingDigests []core.Digest
}

func decodeWorkerStatus(encoded []byte, name core.NodeName) (workerStatus, error) {
	status := workerStatus{Status: &workerv1.Status{}}
	err := proto.Unmarshal(encoded, status.Status)
	if err != nil {
		return status, fmt.Errorf("decode worker status: %w", err)
	}
	status.slotCount = int(status.GetSlotCount())
	// The gate trusts this name, so it must be the one in the worker's certificate.
	if reportedName := status.GetReport().GetName(); reportedName != string(name) {
		return status, fmt.Errorf("worker status has name %q, expected %q", reportedName, name)
	}
	for _, encoded := range status.GetDrainingDigests() {
		digest, err := core.DigestFromBytes(encoded)
		if err != nil {
			return status, fmt.Errorf("worker status: %w", err)
		}
		status.drainingDigests = append(status.drainingDigests, digest)
	}
	for _, version := range status.GetReport().GetVersions() {
		digest, err := core.DigestFromBytes(version.GetDigest())
		if err != nil {
			return status, fmt.Errorf("worker status: %w", err)
		}
		if controlapi.IsReady(version) {
			status.readyDigests = append(status.readyDigests, digest)
		}
	}
	return status, nil
}

func newWorker(connection *upstream) *worker {
	return &worker{upstream: connection, nameHash: xxhash.Sum64String(string(connection.member.Name))}
}

// applyRegistry ignores a drain of the whole site, which serves until its leases lapse.
func (w *worker) applyRegistry(registry *controlv1.Registry) {
	w.isDrained = controlapi.FindMember(registry, w.member.Name).GetDrained()
}

// sampleLoad needs no lock.
func (w *worker) sampleLoad() {
	w.foreignLoad.Store(max(int64(w.client.PeerLoad())-w.streamCount.Load(), 0))
}

func (w *worker) getLoad() int { return int(w.streamCount.Load() + w.foreignLoad.Load()) }

func (w *worker) getSlotCount() int { return w.status.slotCount }

func (w *worker) isAccepting() bool { return !w.isDrained && !w.status.GetShuttingDown() }

func (w *worker) isReady(digest core.Digest) bool {
	return w.isAccepting() && slices.Contains(w.status.readyDigests, digest)
}

func (w *worker) isDrainingVersion(digest core.Digest) bool {
	return w.isAccepting() && slices.Contains(w.status.drainingDigests, digest)
}

// isLeaving reports whether the streams of all versions should leave.
func (w *worker) isLeaving(now time.Time) bool { return !w.isAccepting() || w.health.IsEjected(now) }

func (w *worker) isHealthy(now time.Time) bool {
	return !w.health.IsEjected(now) && !w.status.GetEngineStalled() && !w.client.IsSilent(now, w.silenceTimeout) &&
		!w.client.IsReceiptOverdue(now, 2*w.silenceTimeout)
}
