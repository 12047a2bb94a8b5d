package dispatch

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/spill"
)

// unresponsiveTimeout is the silence, of more than two heartbeats, after which an
// upstream is avoided although its link is still open.
const unresponsiveTimeout = 600 * time.Millisecond

// link is what an upstream needs of a streamlink.Client.
type link interface {
	Start(streamID streamlink.StreamID, request *workerv1.Request) error
	Cancel(streamID streamlink.StreamID)
	IsBacklogged(streamID streamlink.StreamID) bool
	HasBacklog() bool
	EnableCompression()
	EnableReceipts()
	EnableEndParts()
	SubscribeToPace()
	TakePace() *workerv1.Pace
	SendState(message proto.Message)
	SendEncodedState(encoded []byte)
	SendSuspects(updates *workerv1.SuspectUpdates, mayReceive func(core.RegionName) bool)
	SendClaim(claim *workerv1.SlotClaim)
	ExtendWindow(streamID streamlink.StreamID, byteCount int)
	CountCredit(rank uint8) int
	HasBurstCredit() bool
	PeerLoad() int
	PeerPreemptibleLoad() int
	SinceLastReceive() time.Duration
	GetSilence() time.Duration
	IsSilent(now time.Time, timeout time.Duration) bool
	IsReceiptOverdue(now time.Time, timeout time.Duration) bool
	AwaitsReceipt(streamID streamlink.StreamID) bool
	HasReceipt(streamID streamlink.StreamID) bool
	Run(ctx context.Context, receiver streamlink.Receiver) error
}

// upstream is one connection to a worker or a peer, and the streams that occupy its slots.
type upstream struct {
	member         core.Member
	client         link
	silenceTimeout time.Duration
	// acceptsWindows means that the upstream has cluster version 6.
	acceptsWindows atomic.Bool
	// peerRegion is from a peer's latest offer.
	peerRegion atomicRegion
	// streamCount is len(streams).
	streamCount atomic.Int64
	// prefillByteCount is the uncached prompts of the streamed attempts on a worker that have no token yet.
	prefillByteCount atomic.Int64
	// prefillCount is the number of those attempts.
	prefillCount atomic.Int64

	// scheduler.mutex guards spillLink, assignedAt, nextIsolationAt and memoryLimits.
	// spillLink is nil for a worker.
	spillLink *spill.Link[*upstream]
	// assignedAt is the time of the latest attempt.
	assignedAt time.Time
	// nextIsolationAt is the earliest time for the next request that needs isolation.
	nextIsolationAt time.Time
	memoryLimits    memoryLimits

	mutex   sync.Mutex
	streams map[streamlink.StreamID]*Stream
}

func newUpstream(member core.Member, client link, silenceMargin time.Duration) *upstream {
	return &upstream{member: member, client: client, silenceTimeout: unresponsiveTimeout + silenceMargin, streams: map[streamlink.StreamID]*Stream{}, memoryLimits: memoryLimits{}}
}

func (u *upstream) isPeer() bool { return u.member.Role == core.RoleRouter }

// CountStreams implements spill.Connection.
func (u *upstream) CountStreams() int { return int(u.streamCount.Load()) }

// HasBacklog implements spill.Connection.
func (u *upstream) HasBacklog() bool { return u.client.HasBacklog() }

// GetSilence implements spill.Connection.
func (u *upstream) GetSilence() time.Duration { return u.client.GetSilence() }

func (u *upstream) addStream(streamID streamlink.StreamID, stream *Stream) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.streams[streamID] = stream
	u.streamCount.Store(int64(len(u.streams)))
}

func (u *upstream) removeStream(streamID streamlink.StreamID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.streams, streamID)
	u.streamCount.Store(int64(len(u.streams)))
}

func (u *upstream) findStream(streamID streamlink.StreamID) *Stream {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.streams[streamID]
}

// listStreamIDs returns the oldest first.
func (u *upstream) listStreamIDs() []streamlink.StreamID {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Sorted(maps.Keys(u.streams))
}
