package dispatch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
)

const (
	// peerSilenceTimeout allows for one retransmission at a round trip of 250 ms.
	peerSilenceTimeout = 1250 * time.Millisecond
	// roundTripSmoothing is the divisor of the round trip's moving average.
	roundTripSmoothing = 4
	// idleProbeInterval applies while a peer has no streams.
	// Otherwise each answered probe is followed by another.
	idleProbeInterval = 4 * time.Second
	// maxQueueingDelay is the excess over a peer's shortest round trip at which it
	// gets no new streams. Probes queue behind prompts and tokens, so this bounds
	// what spill adds to the queue of a saturated link.
	maxQueueingDelay = 300 * time.Millisecond
)

// peer is the connection over which this router spills to a router of another site.
type peer struct {
	*upstream

	// Dispatcher.mutex guards the remaining fields, and the methods that read them.
	capacity *routerv1.Capacity
	// reportedStreamCount is streamCount at the arrival of capacity.
	reportedStreamCount int64
	// probeSentAt is the time of the latest probe. At most one is pending.
	probeSentAt                            time.Time
	isProbePending                         bool
	roundTrip, lastRoundTrip, minRoundTrip time.Duration
}

func (d *Dispatcher) runPeerLink(ctx context.Context, member core.Member, client link) error {
	connected := &peer{upstream: d.newUpstream(member, client)}
	d.mutex.Lock()
	d.peers = append(d.peers, connected)
	connected.applyRegistry(d.desired.GetRegistry())
	connected.sendProbe()
	d.mutex.Unlock()

	err := connected.client.Run(ctx, connected)

	d.mutex.Lock()
	d.peers = slices.DeleteFunc(d.peers, func(listed *peer) bool { return listed == connected })
	d.mutex.Unlock()
	connected.resumeStreams()
	return err
}

func (p *peer) applyRegistry(registry *controlv1.Registry) {
	p.isDrained = controlapi.IsDrained(registry, controlapi.FindMember(registry, p.member.Name))
}

func (p *peer) sendProbe() {
	if !p.isProbePending {
		p.probeSentAt, p.isProbePending = time.Now(), true
		p.client.SendState(&routerv1.Probe{})
	}
}

func (p *peer) isProbeDue() bool {
	return p.streamCount.Load() > 0 || time.Since(p.probeSentAt) > idleProbeInterval
}

// getProbeAge returns the time for which a probe has been pending, or 0.
func (p *peer) getProbeAge() time.Duration {
	if !p.isProbePending {
		return 0
	}
	return time.Since(p.probeSentAt)
}

// isCongested is false without streams, so that a route that has become longer stays usable.
// An answered probe counts half: its delay may be one retransmission, after which the link is idle.
func (p *peer) isCongested() bool {
	return p.streamCount.Load() > 0 && max(p.lastRoundTrip/2, p.getProbeAge()) > p.minRoundTrip+maxQueueingDelay
}

// isSilent reports whether a reply is overdue, and nothing else has arrived either.
func (p *peer) isSilent() bool {
	return min(p.getProbeAge(), p.client.SinceLastReceive()) > max(suspicionTimeout, 2*p.minRoundTrip)
}

func (p *peer) recordProbeReply() {
	p.lastRoundTrip, p.isProbePending = time.Since(p.probeSentAt), false
	if p.roundTrip == 0 {
		p.roundTrip, p.minRoundTrip = p.lastRoundTrip, p.lastRoundTrip
	}
	p.roundTrip += (p.lastRoundTrip - p.roundTrip) / roundTripSmoothing
	p.minRoundTrip = min(p.minRoundTrip, p.lastRoundTrip)
}

// getSpareSlots returns the peer's last report for digest, less the streams that
// this router has added since. isReady is false if the peer cannot serve digest.
func (p *peer) getSpareSlots(digest core.Digest, mayUseDraining bool) (slotCount int, isReady bool) {
	if p.isDrained || p.isSilent() {
		return 0, false
	}
	versions := p.capacity.GetVersions()
	if mayUseDraining && p.capacity.GetHasPassThrough() {
		versions = p.capacity.GetResumableVersions()
	}
	for _, version := range versions {
		if slices.Equal(version.GetDigest(), digest[:]) {
			return int(version.GetSpareSlots() - max(p.streamCount.Load()-p.reportedStreamCount, 0)), true
		}
	}
	return 0, false
}

// HandleState implements streamlink.Receiver.
func (p *peer) HandleState(encoded []byte) error {
	capacity := &routerv1.Capacity{}
	if err := proto.Unmarshal(encoded, capacity); err != nil {
		return fmt.Errorf("decode peer capacity: %w", err)
	}
	p.setPassThrough(capacity.GetHasPassThrough())
	p.dispatcher.mutex.Lock()
	defer p.dispatcher.mutex.Unlock()
	p.capacity, p.reportedStreamCount = capacity, p.streamCount.Load()
	if capacity.GetAnswersProbe() {
		p.recordProbeReply()
	}
	return nil
}
