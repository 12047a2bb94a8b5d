package spill

import (
	"cmp"
	"time"

	"github.com/gulmora/gulmora/internal/gen/routerv1"
)

const (
	// MaxQueueingDelay is the excess over a path's shortest round trip at which a link
	// gets no new streams. Probes queue behind prompts and tokens, so this bounds
	// what spill adds to the queue of a saturated link.
	MaxQueueingDelay = 300 * time.Millisecond
	// roundTripSmoothing is the divisor of the round trip's moving average.
	roundTripSmoothing = 4
	// Each answered probe is followed by another while a link has streams, until busyDuration after its last
	// request. Only requests need a fresh offer and a fresh delay, and a stream can outlast them by minutes.
	busyDuration = 2 * time.Second
	// The intervals of probes after that, with and without streams.
	streamingProbeInterval, idleProbeInterval = time.Second, 4 * time.Second
)

// Connection is what a Link observes of its connection.
type Connection interface {
	CountStreams() int
	// HasBacklog reports whether a request waits for the connection to accept earlier ones.
	HasBacklog() bool
	GetSilence() time.Duration
}

// LinkState is the condition of one connection, from best to worst.
type LinkState uint8

const (
	// LinkOpen takes any request. A link without streams is never congested, so
	// that a route that has become longer stays usable.
	LinkOpen LinkState = iota
	// LinkCongested has a probe that is late by more than MaxQueueingDelay.
	LinkCongested
	// LinkFull has a backlog on a saturated path. This bounds the bytes that it takes before its probe is late.
	LinkFull
	// LinkSilent has answered no probe yet, or a reply is overdue and nothing else has arrived either.
	LinkSilent
)

// Link is one connection of a Path.
type Link[C Connection] struct {
	Connection C
	Index      int

	path           *Path[C]
	silenceTimeout time.Duration
	assignedAt     time.Time
	// evictedStreamIDs is the streams that the latest answer asks to migrate.
	evictedStreamIDs []uint64
	// probeSentAt is the time of the latest probe. At most one is pending.
	probeSentAt    time.Time
	isProbePending bool
	// The router has received every request that was sent before answeredProbeSentAt.
	answeredProbeSentAt                    time.Time
	roundTrip, lastRoundTrip, minRoundTrip time.Duration
	// The bytes of requests that the path's demand lacks until the pending probe, and the next one, is answered.
	probedBytes, unprobedBytes int
}

// Effects is what the caller must do after Link.RecordRequest.
type Effects struct {
	// SendsProbe means that a probe must precede the request.
	SendsProbe bool
	// NeedsLinks means that Path.CountNeededLinks has risen.
	NeedsLinks bool
}

// GetState returns the link's condition at now.
func (l *Link[C]) GetState(now time.Time) LinkState {
	var probeAge time.Duration
	if l.isProbePending {
		probeAge = now.Sub(l.probeSentAt)
	}
	switch silenceTimeout := max(l.silenceTimeout, 2*l.minRoundTrip); {
	case l.roundTrip == 0 || probeAge > silenceTimeout && l.Connection.GetSilence() > silenceTimeout:
		return LinkSilent
	case l.path.isSaturated(now) && l.Connection.HasBacklog():
		return LinkFull
	// An answered probe counts half: its delay may be one retransmission, after which the link is idle.
	case l.Connection.CountStreams() > 0 && max(l.lastRoundTrip/2, probeAge) > l.path.minRoundTrip+MaxQueueingDelay:
		return LinkCongested
	default:
		return LinkOpen
	}
}

// GetPath returns the path that the link was added to.
func (l *Link[C]) GetPath() *Path[C] { return l.path }

// GetRoundTrip returns the moving average, or 0 before the first answer.
func (l *Link[C]) GetRoundTrip() time.Duration { return l.roundTrip }

// ListEvictedStreams returns the IDs of the streams that the other router asks to migrate.
func (l *Link[C]) ListEvictedStreams() []uint64 { return l.evictedStreamIDs }

// HasDelivered reports whether a probe has confirmed that the router has the request of sentAt.
func (l *Link[C]) HasDelivered(sentAt time.Time) bool { return l.answeredProbeSentAt.After(sentAt) }

func (l *Link[C]) isSurplus() bool { return l.Index >= l.path.CountNeededLinks() }

// IsUnused reports whether the connection can close.
func (l *Link[C]) IsUnused() bool { return l.isSurplus() && l.Connection.CountStreams() == 0 }

// RecordRequest accounts for a request of byteCount bytes that the link is about to carry.
func (l *Link[C]) RecordRequest(now time.Time, byteCount int, isRetry bool) (effects Effects) {
	path := l.path
	effects.SendsProbe = !l.isProbePending && (l.Connection.CountStreams() == 0 || now.Sub(l.assignedAt) >= busyDuration)
	if effects.SendsProbe {
		l.startProbe(now)
	}
	l.assignedAt = now
	// On an overloaded path, retries and links would increase each other.
	if !isRetry {
		effects.NeedsLinks = path.demand.recordRequest(now, byteCount, path.minRoundTrip)
	}
	if isRetry || path.isSaturated(now) {
		l.unprobedBytes += byteCount
	} else {
		path.demand.recordDelivery(now, byteCount, path.minRoundTrip)
	}
	return effects
}

func (l *Link[C]) isProbeDue(now time.Time, isUrgent bool) bool {
	switch probeAge := now.Sub(l.probeSentAt); {
	case l.isProbePending:
		return false
	case l.Connection.CountStreams() == 0:
		return isUrgent || probeAge > idleProbeInterval
	default:
		return isUrgent || len(l.evictedStreamIDs) > 0 || now.Sub(l.assignedAt) < busyDuration || probeAge >= streamingProbeInterval
	}
}

func (l *Link[C]) startProbe(now time.Time) {
	l.probeSentAt, l.isProbePending = now, true
	l.probedBytes, l.unprobedBytes = l.unprobedBytes, 0
}

// RecordCapacity applies a message that has arrived on the link.
func (l *Link[C]) RecordCapacity(now time.Time, capacity *routerv1.Capacity) {
	path := l.path
	path.capacity, path.reportedStreamCount = capacity, path.countStreams()
	if !capacity.GetAnswersProbe() {
		return
	}
	l.evictedStreamIDs = capacity.GetEvictedStreamIds()
	l.lastRoundTrip, l.isProbePending = max(now.Sub(l.probeSentAt), time.Nanosecond), false
	l.answeredProbeSentAt, path.answeredAt = l.probeSentAt, now
	if l.roundTrip == 0 {
		l.roundTrip, l.minRoundTrip = l.lastRoundTrip, l.lastRoundTrip
	}
	l.roundTrip += (l.lastRoundTrip - l.roundTrip) / roundTripSmoothing
	l.minRoundTrip = min(l.minRoundTrip, l.lastRoundTrip)
	path.minRoundTrip = min(cmp.Or(path.minRoundTrip, l.lastRoundTrip), l.lastRoundTrip)
	path.demand.recordDelivery(now, l.probedBytes, path.minRoundTrip)
}
