package spill

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
)

const (
	// TransferTimeout bounds a request's wait in the queue of another site's router. Its own site may serve younger ones meanwhile.
	TransferTimeout = 700 * time.Millisecond
	// minTransferGain is the least difference between two queues' waits that is worth a round trip.
	minTransferGain = 500 * time.Millisecond
	// All paths of a router together transfer one request for each slotsPerTransfer slots of a
	// site in each second. That is about the rate at which streams of 10 s free them.
	slotsPerTransfer = 8
)

// QueueState is a site's queue for one version.
type QueueState struct {
	SlotCount int
	// WaitDuration is that of the oldest request.
	WaitDuration time.Duration
}

// encodeQueue returns nil for the zero value.
func (q QueueState) encodeQueue() *routerv1.VersionQueue {
	if q.SlotCount == 0 {
		return nil
	}
	return &routerv1.VersionQueue{SlotCount: int64(q.SlotCount), WaitMilliseconds: uint32(q.WaitDuration.Milliseconds())}
}

func (p *Path[C]) findQueue(digest core.Digest) *routerv1.VersionQueue {
	return findOfferedVersion(p.capacity, digest, PurposeStart).GetQueue()
}

// GetTransferGain returns how much longer than the router's oldest request a request for digest has waited.
// It is 0 unless that request should join the router's queue. Full sites thus serve in nearly one order.
func (p *Path[C]) GetTransferGain(now time.Time, digest core.Digest, waitDuration time.Duration) time.Duration {
	queue := p.findQueue(digest)
	gain := waitDuration - time.Duration(queue.GetWaitMilliseconds())*time.Millisecond
	if queue.GetSlotCount() == 0 || p.IsDrained || p.IsRetired || now.Before(p.nextTransferAt) || gain < minTransferGain+p.minRoundTrip {
		return 0
	}
	return gain
}

// RecordTransfer requires a positive GetTransferGain. pathCount is the paths of this router.
func (p *Path[C]) RecordTransfer(now time.Time, digest core.Digest, pathCount int) {
	p.nextTransferAt = now.Add(time.Second * time.Duration(slotsPerTransfer*pathCount) / time.Duration(p.findQueue(digest).GetSlotCount()))
}
