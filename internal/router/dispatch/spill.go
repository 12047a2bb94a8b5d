package dispatch

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// SpillProtocol is the ALPN name under which a router serves other sites' routers.
const SpillProtocol = "gulmora-spill/1"

// spillLinger is how long a spill connection stays open at shutdown after its
// last stream ended, so that the last frame crosses the wide-area link.
const spillLinger = 500 * time.Millisecond

// maxEvictedStreamCount bounds the stream IDs in one answer to a probe.
const maxEvictedStreamCount = 128

// spillSession serves the streams of one router of another site.
type spillSession struct {
	dispatcher *Dispatcher
	link       *streamlink.Session

	mutex     sync.Mutex
	streams   map[streamlink.StreamID]*Stream
	lastEndAt time.Time
	// evictedIDs is sent with the next answer to a probe.
	evictedIDs []uint64
}

func (d *Dispatcher) serveSpill(ctx context.Context, conn *transport.Conn) {
	session := &spillSession{dispatcher: d, link: streamlink.NewSession(conn), streams: map[streamlink.StreamID]*Stream{}}
	d.mutex.Lock()
	d.sessions[session] = struct{}{}
	d.mutex.Unlock()

	err := session.link.Run(ctx, session)
	d.logger.Debug("spill connection closed", "peer", conn.Peer.Name, "error", err)

	d.mutex.Lock()
	delete(d.sessions, session)
	d.mutex.Unlock()
	session.mutex.Lock()
	streams := slices.Collect(maps.Values(session.streams))
	session.mutex.Unlock()
	for _, stream := range streams {
		stream.Cancel()
	}
}

func (d *Dispatcher) listSessions() []*spillSession {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.sessions))
}

func (d *Dispatcher) waitForSpillDelivery() {
	for _, session := range d.listSessions() {
		session.mutex.Lock()
		deliveredAt := session.lastEndAt.Add(spillLinger)
		session.mutex.Unlock()
		time.Sleep(time.Until(deliveredAt))
	}
}

// HandleStart implements streamlink.Handler. A request with an epoch is a resumption.
func (s *spillSession) HandleStart(streamID streamlink.StreamID, request *workerv1.Request) {
	stream := &Stream{
		dispatcher: s.dispatcher,
		request:    request,
		sink:       &spillSink{session: s, streamID: streamID},
		isFromPeer: true,
		label:      Label{Epoch: core.Epoch(request.GetEpoch())},
		tokenCount: request.GetResumeTokenCount(),
	}
	if request.GetEpoch() != 0 {
		stream.phase = phaseResumable
		stream.checkpoint.appendRecords(request.GetCheckpoint())
	}
	copy(stream.label.Digest[:], request.GetDigest())
	s.mutex.Lock()
	s.streams[streamID] = stream
	s.link.SetLoad(len(s.streams)) // A link with load has frequent heartbeats.
	s.mutex.Unlock()
	stream.start()
}

// HandleCancel implements streamlink.Handler.
func (s *spillSession) HandleCancel(streamID streamlink.StreamID) {
	s.mutex.Lock()
	stream := s.streams[streamID]
	s.mutex.Unlock()
	if stream != nil {
		stream.Cancel()
	}
}

// HandleState implements streamlink.Handler.
func (s *spillSession) HandleState(encoded []byte) error {
	if err := proto.Unmarshal(encoded, &routerv1.Probe{}); err != nil {
		return fmt.Errorf("decode probe: %w", err)
	}
	capacity := s.dispatcher.sampleCapacity().encodeMessage(true)
	s.mutex.Lock()
	capacity.EvictedStreamIds, s.evictedIDs = s.evictedIDs, nil
	s.mutex.Unlock()
	s.link.SendState(capacity)
	return nil
}

// HandleSuspects implements streamlink.Handler.
func (s *spillSession) HandleSuspects(updates *workerv1.SuspectUpdates) {
	s.dispatcher.applySuspects(updates)
}

// spillSink sends a response to the ingress router. Its Flush always succeeds,
// because the link closes itself when its queue overflows.
type spillSink struct {
	session  *spillSession
	streamID streamlink.StreamID
}

// requestMigration asks the ingress router to move the stream.
func (s *spillSink) requestMigration() {
	s.session.mutex.Lock()
	defer s.session.mutex.Unlock()
	if evictedIDs := s.session.evictedIDs; len(evictedIDs) < maxEvictedStreamCount && !slices.Contains(evictedIDs, uint64(s.streamID)) {
		s.session.evictedIDs = append(evictedIDs, uint64(s.streamID))
	}
}

func (s *spillSink) Begin(label Label) {
	s.session.link.SendAccept(s.streamID, &workerv1.Accept{
		Epoch:   uint64(label.Epoch),
		Digest:  label.Digest[:],
		Version: string(label.Version),
		Site:    string(label.Site),
	})
}

func (s *spillSink) AppendOutput(output openaiwire.Output, _ bool) {
	s.session.link.SendOutput(s.streamID, output)
}

// AppendKeepAlive does nothing: the link has heartbeats.
func (*spillSink) AppendKeepAlive() {}

func (s *spillSink) Flush() bool {
	s.session.link.Flush()
	return true
}

func (s *spillSink) End(result Result) {
	end := result.End
	if end == nil {
		end = encodeFailure(result.Failure)
	}
	s.session.mutex.Lock()
	defer s.session.mutex.Unlock()
	delete(s.session.streams, s.streamID)
	s.session.lastEndAt = time.Now()
	s.session.link.SetLoad(len(s.session.streams))
	s.session.link.SendEnd(s.streamID, end)
	s.session.link.Flush()
}

func encodeFailure(failure *Failure) *workerv1.End {
	code := workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE
	switch failure.Code {
	case CodeNotResumable:
		code = workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE
	case CodeWorkerFailed:
		code = workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED
	}
	return streamlink.NewFailure(code, failure.Message)
}
