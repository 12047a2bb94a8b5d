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
	"github.com/gulmora/gulmora/internal/router/balance"
)

// suspicionTimeout is the silence, of more than two heartbeats, after which an
// upstream is avoided although its link is still open.
const suspicionTimeout = 600 * time.Millisecond

// link is what an upstream needs of a streamlink.Client.
type link interface {
	Start(streamID streamlink.StreamID, request *workerv1.Request) error
	Cancel(streamID streamlink.StreamID)
	IsBacklogged(streamID streamlink.StreamID) bool
	HasBacklog() bool
	SendState(message proto.Message)
	SendSuspects(updates *workerv1.SuspectUpdates)
	PeerLoad() int
	SinceLastReceive() time.Duration
	IsSilent(now time.Time, timeout time.Duration) bool
	Run(ctx context.Context, receiver streamlink.Receiver) error
}

// upstream is one connection to a worker or a peer, and the streams on it.
type upstream struct {
	dispatcher *Dispatcher
	member     core.Member
	client     link
	// Dispatcher.mutex guards isDrained, nextIsolationAt and evacuationStartedAt.
	isDrained bool
	// nextIsolationAt is the earliest time for the next request that needs isolation.
	nextIsolationAt time.Time
	// evacuationStartedAt is zero unless streams should leave this worker.
	evacuationStartedAt time.Time
	// streamCount is len(streams).
	streamCount atomic.Int64

	mutex        sync.Mutex
	streams      map[streamlink.StreamID]*Stream
	observations balance.Observations

	// frame belongs to the goroutine that runs client.
	frame frameState
}

func (d *Dispatcher) newUpstream(member core.Member, client link) *upstream {
	return &upstream{dispatcher: d, member: member, client: client, streams: map[streamlink.StreamID]*Stream{}}
}

func (u *upstream) getSuspicionTimeout() time.Duration {
	return suspicionTimeout + u.dispatcher.config.SilenceMargin
}

func (u *upstream) isPeer() bool { return u.member.Role == core.RoleRouter }

// canServe requires Dispatcher.mutex.
func (u *upstream) canServe(request *workerv1.Request, now time.Time) bool {
	return !request.GetNeedsIsolation() || !now.Before(u.nextIsolationAt)
}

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

// lockStream returns the stream whose attempt or migration is streamID, with its
// mutex held, or nil.
func (u *upstream) lockStream(streamID streamlink.StreamID) *Stream {
	u.mutex.Lock()
	stream := u.streams[streamID]
	u.mutex.Unlock()
	if stream == nil {
		return nil
	}
	stream.mutex.Lock()
	if stream.attempt.id != streamID && stream.migration.target.id != streamID {
		stream.mutex.Unlock()
		return nil
	}
	return stream
}

// visitStreams calls visit for each stream that runs on u or is migrating to it,
// oldest first, with the stream's mutex held.
func (u *upstream) visitStreams(visit func(*Stream)) {
	u.mutex.Lock()
	streamIDs := slices.Sorted(maps.Keys(u.streams))
	u.mutex.Unlock()
	for _, streamID := range streamIDs {
		if stream := u.lockStream(streamID); stream != nil {
			visit(stream)
			stream.mutex.Unlock()
		}
	}
}

// resumeStreams moves the streams of a closed link, which the dispatcher no longer lists.
func (u *upstream) resumeStreams() {
	u.visitStreams(func(stream *Stream) {
		if stream.attempt.upstream == u {
			stream.abandonAttempt(retryConnectionLost)
		} else {
			stream.postponeMigration(refusedMigrationDelay)
		}
	})
}

// HandleAccept implements streamlink.Receiver.
func (u *upstream) HandleAccept(streamID streamlink.StreamID, accept *workerv1.Accept) {
	u.deliverOutputs()
	stream := u.lockStream(streamID)
	if stream == nil {
		return
	}
	defer stream.mutex.Unlock()
	if !stream.isPinned() {
		stream.needsHold = false
		stream.label = Label{Epoch: core.Epoch(accept.GetEpoch()), Version: core.VersionName(accept.GetVersion()), Site: core.SiteName(accept.GetSite())}
		copy(stream.label.Digest[:], accept.GetDigest())
	}
}

// HandleEnd implements streamlink.Receiver.
func (u *upstream) HandleEnd(streamID streamlink.StreamID, end *workerv1.End) {
	u.deliverOutputs()
	if stream := u.lockStream(streamID); stream != nil {
		defer stream.mutex.Unlock()
		if stream.attempt.id == streamID {
			u.observeUnstreamedResponse(stream, end)
			stream.handleEnd(end)
		} else {
			stream.handleMigrationEnd(end)
		}
	}
}

// observeUnstreamedResponse records the mean token interval of a response that is
// long enough for its prefill to matter little.
func (u *upstream) observeUnstreamedResponse(stream *Stream, end *workerv1.End) {
	const minTokenCount = 16
	if tokenCount := int(end.GetCompletionTokenCount()); !stream.request.GetIsStreamed() && stream.state == stateStarting && tokenCount >= minTokenCount {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.observations.RecordTokenIntervals(time.Since(stream.lastProgressAt), tokenCount)
	}
}
