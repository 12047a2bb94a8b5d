package dispatch

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/router/spill"
)

// SpillProtocol is the ALPN name under which a router serves other sites' routers.
const SpillProtocol = "gulmora-spill/1"

// spillLinger is how long a spill connection stays open at shutdown after its
// last stream ended, so that the last frame crosses the wide-area link.
const spillLinger = 500 * time.Millisecond

// maxEvictedStreamCount bounds the stream IDs in one answer to a probe.
const maxEvictedStreamCount = 128

// maxOfferAge bounds how often probes scan the workers under the scheduler's mutex. It is small beside a round trip between sites.
const maxOfferAge = 10 * time.Millisecond

// spillServer serves the routers of other sites.
type spillServer struct {
	*services
	sessions lockedSet[*spillSession]

	offerMutex sync.Mutex
	// announced is the last offer that every peer got, and recent the sample of sampledAt, which is similar to it.
	announced, recent spill.Offer
	sampledAt         time.Time
}

func (s *spillServer) serveConnection(ctx context.Context, conn *transport.Conn) {
	conn.LimitUnsentBytes()
	err := s.runSession(ctx, s.newSession(conn))
	s.logger.Debug("spill connection closed", "peer", conn.Peer.Name, "error", err)
}

func (s *spillServer) newSession(conn net.Conn) *spillSession {
	link := streamlink.NewSession(conn)
	link.PermitBacklog()
	return &spillSession{services: s.services, server: s, link: link, streams: map[streamlink.StreamID]*Stream{}}
}

func (s *spillServer) runSession(ctx context.Context, session *spillSession) error {
	s.sessions.addElement(session)
	err := session.link.Run(ctx, session)
	s.sessions.removeElement(session)
	session.mutex.Lock()
	streams := slices.Collect(maps.Values(session.streams))
	session.mutex.Unlock()
	for _, stream := range streams {
		stream.Cancel()
	}
	return err
}

// sampleOffer returns what this router can serve for other sites. Resumptions need no lease.
func sampleOffer(router *services) spill.Offer {
	if router.isStopping.Load() {
		return spill.Offer{}
	}
	offer := router.scheduler.sampleOffer()
	offer.IsAboutToStop = router.isAboutToStop.Load()
	if _, err := router.lease.ListAdmissions(); err != nil {
		offer.Start, offer.Idle, offer.LastResort, offer.Queues, offer.Relayed = nil, nil, nil, nil, nil
	}
	return offer
}

// announceOffer returns a sample that is younger than maxAge. It tells every peer of a large change, without waiting for its next probe.
// Answers to probes use it too: a peer could otherwise keep a brief shortage, whose end no announcement would report, for a whole idle interval.
func (s *spillServer) announceOffer(maxAge time.Duration) spill.Offer {
	s.offerMutex.Lock()
	defer s.offerMutex.Unlock()
	if time.Since(s.sampledAt) < maxAge {
		return s.recent
	}
	s.recent, s.sampledAt = sampleOffer(s.services), time.Now()
	if !s.recent.IsSimilar(s.announced) {
		s.announced = s.recent
		capacity := s.recent.EncodeCapacity()
		for _, session := range s.sessions.listElements() {
			session.link.SendState(capacity)
		}
	}
	return s.recent
}

// waitForDelivery waits for large responses until ctx ends, and for spillLinger in any case.
func (s *spillServer) waitForDelivery(ctx context.Context) {
	startedAt := time.Now()
	for _, session := range s.sessions.listElements() {
		session.link.WaitUntilWritten(ctx)
	}
	linger := spillLinger + time.Since(startedAt)
	for _, session := range s.sessions.listElements() {
		session.mutex.Lock()
		deliveredAt := session.lastEndAt.Add(linger)
		session.mutex.Unlock()
		time.Sleep(time.Until(deliveredAt))
	}
}

// spillSession serves the streams of one router of another site.
type spillSession struct {
	services *services
	server   *spillServer
	link     *streamlink.Session

	mutex     sync.Mutex
	streams   map[streamlink.StreamID]*Stream
	lastEndAt time.Time
	// evictedIDs is sent with the next answer to a probe.
	evictedIDs []uint64
}

// HandleStart implements streamlink.Handler. A request with an epoch is a resumption.
func (s *spillSession) HandleStart(streamID streamlink.StreamID, request *workerv1.Request) {
	sink := &spillSink{session: s, streamID: streamID, memory: s.services.requestMemory.NewReservation(request.GetKeyHash(), core.Priority(request.GetPriority()))}
	sink.needsRelayNotice = request.GetNeedsRelayNotice()
	isReserved := sink.memory.TryResize(units.Bytes(len(request.GetBody()) + len(request.GetCheckpoint())))
	if !isReserved {
		sink.End(Result{End: streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NO_MEMORY, "the body exceeds its key's share of request_memory")})
		return
	}
	stream := &Stream{services: s.services, request: request, isFromPeer: true, mayRelay: request.GetMayRelay(), response: response{sink: sink}}
	stream.retry.isPeerMigration, stream.retry.ingressWait = request.GetIsMigration(), time.Duration(request.GetQueuedMilliseconds())*time.Millisecond
	if request.GetEpoch() != 0 {
		stream.response.restoreCheckpoint(request)
	}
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
	err := proto.Unmarshal(encoded, &routerv1.Probe{})
	if err != nil {
		return fmt.Errorf("decode probe: %w", err)
	}
	capacity := s.server.announceOffer(maxOfferAge).EncodeCapacity()
	capacity.AnswersProbe = true
	s.mutex.Lock()
	capacity.EvictedStreamIds, s.evictedIDs = s.evictedIDs, nil
	s.mutex.Unlock()
	s.link.SendState(capacity)
	return nil
}

// HandleSuspects implements streamlink.Handler.
func (s *spillSession) HandleSuspects(updates *workerv1.SuspectUpdates) {
	s.services.applySuspects(updates)
	// Without a worker of its own, this router would pass the request on in a circle.
	if updates.GetNeedsPublication() && s.services.scheduler.hasRelayWorker() {
		for _, update := range updates.GetUpdates() {
			s.services.scheduler.sendSuspectUpdate(update)
		}
	}
}

// spillSink sends a response to the ingress router. Its Flush always succeeds,
// because the attempt's window bounds what waits for the link.
type spillSink struct {
	session  *spillSession
	streamID streamlink.StreamID
	memory   memorybudget.Reservation
	// needsRelayNotice is that of the request as it arrived.
	needsRelayNotice bool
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
	s.session.link.SendAccept(s.streamID, encodeLabel(label))
}

func (s *spillSink) AppendOutput(output openaiwire.Output, _ bool) {
	s.session.link.SendOutput(s.streamID, output)
}

// AppendKeepAlive does nothing: the link has heartbeats.
func (*spillSink) AppendKeepAlive() {}

func (*spillSink) Prefetch() {}

func (s *spillSink) Flush() bool {
	s.session.link.Flush()
	return true
}

func (s *spillSink) End(result Result) {
	s.memory.Release()
	end := result.End
	if end == nil {
		end = encodeFailure(result.Failure)
		end.NeedsRetry = result.hasFailedAttempt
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
	case CodePreempted:
		code = workerv1.ErrorCode_ERROR_CODE_PREEMPTED
	case CodeWorkerFailed:
		code = workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED
	}
	return streamlink.NewFailure(code, failure.Message)
}
