package dispatch

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/balance"
)

// suspicionTimeout is the silence, of more than two heartbeats, after which an
// upstream is avoided although its link is still open.
const suspicionTimeout = 600 * time.Millisecond

// upstream is one connection to a worker or a peer, and the streams on it.
type upstream struct {
	dispatcher *Dispatcher
	member     core.Member
	client     *streamlink.Client
	// isDrained is guarded by Dispatcher.mutex.
	isDrained bool
	// streamCount is len(streams).
	streamCount atomic.Int64

	mutex        sync.Mutex
	streams      map[streamlink.StreamID]*Stream
	observations balance.Observations

	// frame belongs to the goroutine that runs client.
	frame frameState
}

func (d *Dispatcher) newUpstream(member core.Member, client *streamlink.Client) *upstream {
	return &upstream{dispatcher: d, member: member, client: client, streams: map[streamlink.StreamID]*Stream{}}
}

func (u *upstream) isPeer() bool { return u.member.Role == core.RoleRouter }

func (u *upstream) addStream(stream *Stream) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.streams[stream.id] = stream
	u.streamCount.Store(int64(len(u.streams)))
}

func (u *upstream) removeStream(streamID streamlink.StreamID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.streams, streamID)
	u.streamCount.Store(int64(len(u.streams)))
}

// lockStream returns the stream whose current attempt is streamID, with its
// mutex held, or nil.
func (u *upstream) lockStream(streamID streamlink.StreamID) *Stream {
	u.mutex.Lock()
	stream := u.streams[streamID]
	u.mutex.Unlock()
	if stream == nil {
		return nil
	}
	stream.mutex.Lock()
	if stream.id != streamID {
		stream.mutex.Unlock()
		return nil
	}
	return stream
}

// visitStreams calls visit for each stream, oldest first, with the stream's mutex held.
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
	u.visitStreams(func(stream *Stream) { stream.abandonAttempt(retryConnectionLost) })
}

// HandleAccept implements streamlink.Receiver.
func (u *upstream) HandleAccept(streamID streamlink.StreamID, accept *workerv1.Accept) {
	u.deliverTokenEvents()
	stream := u.lockStream(streamID)
	if stream == nil {
		return
	}
	defer stream.mutex.Unlock()
	if !stream.isPinned {
		stream.label = Label{Epoch: core.Epoch(accept.GetEpoch()), Version: core.VersionName(accept.GetVersion()), Site: core.SiteName(accept.GetSite())}
		copy(stream.label.Digest[:], accept.GetDigest())
	}
}

// HandleEnd implements streamlink.Receiver.
func (u *upstream) HandleEnd(streamID streamlink.StreamID, end *workerv1.End) {
	u.deliverTokenEvents()
	if stream := u.lockStream(streamID); stream != nil {
		defer stream.mutex.Unlock()
		stream.handleEnd(end)
	}
}
