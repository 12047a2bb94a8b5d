package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/routerv1"
)

const (
	// peerSilenceTimeout allows for one retransmission at a round trip of 250 ms.
	peerSilenceTimeout = 1250 * time.Millisecond
	// roundTripSmoothing is the divisor of the round trip's moving average.
	roundTripSmoothing = 4
	// idleProbeInterval applies while a link has no streams.
	// Otherwise each answered probe is followed by another.
	idleProbeInterval = 4 * time.Second
	// maxQueueingDelay is the excess over a link's shortest round trip at which it
	// gets no new streams. Probes queue behind prompts and tokens, so this bounds
	// what spill adds to the queue of a saturated link.
	maxQueueingDelay = 300 * time.Millisecond
)

// peerLink is one connection to a peer.
type peerLink struct {
	*upstream
	peer  *peer
	index int

	// Dispatcher.mutex guards the remaining fields, and the methods that read them.
	assignedAt time.Time
	// evictedStreamIDs is the streams that the peer's latest report asks to migrate.
	evictedStreamIDs []uint64
	// probeSentAt is the time of the latest probe. At most one is pending.
	probeSentAt    time.Time
	isProbePending bool
	// The peer has received every request that was sent before answeredProbeSentAt.
	answeredProbeSentAt                    time.Time
	roundTrip, lastRoundTrip, minRoundTrip time.Duration
	// The bytes of requests that the peer's demand lacks until the pending probe, and the next one, is answered.
	probedBytes, unprobedBytes int
}

func (d *Dispatcher) runPeerLink(ctx context.Context, key linkKey, client link) error {
	connected := &peerLink{upstream: d.newUpstream(key.member, client), index: key.index}
	d.addPeerLink(connected)
	err := client.Run(ctx, connected)
	d.removePeerLink(connected)
	connected.resumeStreams()
	return err
}

func (d *Dispatcher) addPeerLink(added *peerLink) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if added.peer = d.findPeerLocked(added.member); added.peer == nil {
		added.peer = &peer{member: added.member}
		added.peer.applyRegistry(d.desired.GetRegistry())
		d.peers = append(d.peers, added.peer)
	}
	added.peer.links = append(added.peer.links, added)
	added.sendQuarantined()
	added.sendProbe()
}

func (d *Dispatcher) removePeerLink(removed *peerLink) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	removed.peer.links = slices.DeleteFunc(removed.peer.links, func(listed *peerLink) bool { return listed == removed })
	d.peers = slices.DeleteFunc(d.peers, func(listed *peer) bool { return len(listed.links) == 0 })
	d.linksChanged.Notify()
}

func (l *peerLink) isSurplus() bool { return l.index >= l.peer.demand.CountLinks() }

func (l *peerLink) isUnused() bool { return l.isSurplus() && l.streamCount.Load() == 0 }

// recordRequest accounts for an attempt of stream that l is about to carry.
func (l *peerLink) recordRequest(now time.Time, stream *Stream) {
	if l.streamCount.Load() == 0 {
		l.sendProbe()
	}
	l.assignedAt = now
	// On an overloaded path, retries and links would increase each other.
	byteCount, isRetry := len(stream.request.GetBody()), stream.search.failureCount > 0
	if !isRetry {
		if hasGrown := l.peer.demand.RecordRequest(now, byteCount, l.peer.minRoundTrip); hasGrown {
			l.dispatcher.linksChanged.Notify()
		}
	}
	if isRetry || l.peer.isSaturated() {
		l.unprobedBytes += byteCount
	} else {
		l.peer.demand.RecordDelivery(now, byteCount, l.peer.minRoundTrip)
	}
}

func (l *peerLink) sendProbe() {
	if !l.isProbePending {
		l.probeSentAt, l.isProbePending = time.Now(), true
		l.probedBytes, l.unprobedBytes = l.unprobedBytes, 0
		l.client.SendState(&routerv1.Probe{})
	}
}

func (l *peerLink) sendDueProbe() {
	if l.streamCount.Load() > 0 || time.Since(l.probeSentAt) > idleProbeInterval {
		l.sendProbe()
	}
}

// getProbeAge returns the time for which a probe has been pending, or 0.
func (l *peerLink) getProbeAge() time.Duration {
	if !l.isProbePending {
		return 0
	}
	return time.Since(l.probeSentAt)
}

// isCongested is false without streams, so that a route that has become longer stays usable.
// An answered probe counts half: its delay may be one retransmission, after which the link is idle.
func (l *peerLink) isCongested() bool {
	return l.isFull() || l.streamCount.Load() > 0 && max(l.lastRoundTrip/2, l.getProbeAge()) > l.peer.minRoundTrip+maxQueueingDelay
}

// isFull bounds the bytes that a link of a saturated path takes before its probe is late.
func (l *peerLink) isFull() bool { return l.peer.isSaturated() && l.client.HasBacklog() }

// isSilent reports whether no probe was answered yet, or a reply is overdue and nothing else has arrived either.
func (l *peerLink) isSilent() bool {
	return l.roundTrip == 0 || min(l.getProbeAge(), l.client.SinceLastReceive()) > max(l.getSuspicionTimeout(), 2*l.minRoundTrip)
}

func (l *peerLink) recordProbeReply() {
	l.lastRoundTrip, l.isProbePending = max(time.Since(l.probeSentAt), time.Nanosecond), false
	l.answeredProbeSentAt, l.peer.answeredAt = l.probeSentAt, time.Now()
	if l.roundTrip == 0 {
		l.roundTrip, l.minRoundTrip = l.lastRoundTrip, l.lastRoundTrip
	}
	l.roundTrip += (l.lastRoundTrip - l.roundTrip) / roundTripSmoothing
	l.minRoundTrip = min(l.minRoundTrip, l.lastRoundTrip)
	l.peer.minRoundTrip = min(cmp.Or(l.peer.minRoundTrip, l.lastRoundTrip), l.lastRoundTrip)
	l.peer.demand.RecordDelivery(time.Now(), l.probedBytes, l.peer.minRoundTrip)
}

// HandleState implements streamlink.Receiver.
func (l *peerLink) HandleState(encoded []byte) error {
	capacity := &routerv1.Capacity{}
	if err := proto.Unmarshal(encoded, capacity); err != nil {
		return fmt.Errorf("decode peer capacity: %w", err)
	}
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	l.peer.capacity, l.peer.reportedStreamCount = capacity, l.peer.countStreams()
	l.evictedStreamIDs = capacity.GetEvictedStreamIds()
	if capacity.GetAnswersProbe() {
		l.recordProbeReply()
	}
	return nil
}
