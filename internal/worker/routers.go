package worker

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// routerSet keeps every connected router informed of the worker's status and load.
type routerSet struct {
	mutex    sync.Mutex
	sessions []*streamlink.Session
	// subscribers is the sessions that have sent suspect updates, and so can receive them.
	subscribers                   map[*streamlink.Session]struct{}
	status                        *workerv1.Status
	streamCount, preemptibleCount int
	// lastReceivedAt covers the process start and the sessions that have closed.
	lastReceivedAt time.Time
}

func newRouterSet() *routerSet {
	return &routerSet{subscribers: map[*streamlink.Session]struct{}{}, lastReceivedAt: time.Now()}
}

func (r *routerSet) addSession(session *streamlink.Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessions = append(r.sessions, session)
	session.SetLoads(r.streamCount, r.preemptibleCount)
	if r.status != nil {
		session.SendState(r.status)
	}
}

func (r *routerSet) removeSession(session *streamlink.Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessions = slices.DeleteFunc(r.sessions, func(other *streamlink.Session) bool { return other == session })
	delete(r.subscribers, session)
	r.lastReceivedAt = time.Now().Add(-min(time.Since(r.lastReceivedAt), session.SinceLastReceive()))
}

// getSilence returns the time since bytes arrived from any router.
func (r *routerSet) getSilence() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	silence := time.Since(r.lastReceivedAt)
	for _, session := range r.sessions {
		silence = min(silence, session.GetSilence())
	}
	return silence
}

// setLoad tells routers at once if the worker becomes full or stops being full, unless their credit does. A credit does not show preemptible streams.
func (r *routerSet) setLoad(streamCount, preemptibleCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isUrgent := max(r.streamCount, streamCount) >= int(r.status.GetSlotCount())
	r.streamCount, r.preemptibleCount = streamCount, preemptibleCount
	for _, session := range r.sessions {
		session.SetLoads(streamCount, preemptibleCount)
		if isUrgent && (preemptibleCount > 0 || !session.HasReceivedClaim()) {
			session.SendLoad()
		}
	}
}

// publishStatus sends status, which must not change afterward, unless it equals
// the last one.
func (r *routerSet) publishStatus(status *workerv1.Status) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if proto.Equal(status, r.status) {
		return
	}
	r.status = status
	for _, session := range r.sessions {
		session.SendState(status)
	}
}

// relaySuspects passes updates to the site's other routers, which have no links to each other.
func (r *routerSet) relaySuspects(source *streamlink.Session, updates *workerv1.SuspectUpdates) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subscribers[source] = struct{}{}
	r.sendSuspectsLocked(updates, source)
}

// sendSuspects sends the worker's own updates, which may be nil.
func (r *routerSet) sendSuspects(updates *workerv1.SuspectUpdates) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sendSuspectsLocked(updates, nil)
}

// sendSuspectsLocked withholds regional updates from a router below cluster version 6, which sends no claims. It would pass them to every site.
func (r *routerSet) sendSuspectsLocked(updates *workerv1.SuspectUpdates, excluded *streamlink.Session) {
	for session := range r.subscribers {
		if session != excluded && len(updates.GetUpdates()) > 0 {
			session.SendSuspects(updates, func(region core.RegionName) bool { return region == "" || session.HasReceivedClaim() })
		}
	}
}

// sendPace ignores a nil pace.
func (r *routerSet) sendPace(pace *workerv1.Pace) {
	if pace == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, session := range r.sessions {
		session.SendPace(pace)
	}
}

// waitUntilWritten returns once every session's queued events are in its socket, or ctx ends.
func (r *routerSet) waitUntilWritten(ctx context.Context) {
	r.mutex.Lock()
	sessions := slices.Clone(r.sessions)
	r.mutex.Unlock()
	for _, session := range sessions {
		session.WaitUntilWritten(ctx)
	}
}

func (r *routerSet) getStatus() *workerv1.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

// linkServer accepts the links of the site's routers.
type linkServer struct {
	site    core.SiteName
	routers *routerSet
	streams *streamTable
	desired *desiredState
	decoder stateDecoder
	logger  *slog.Logger
}

func (s *linkServer) serveRouter(ctx context.Context, conn *transport.Conn) {
	// Desired state is specific to a site: it lists that site's preload workers.
	if conn.Peer.Site != s.site {
		s.logger.Warn("refused a router of another site", "router", conn.Peer.Name, "router_site", conn.Peer.Site)
		return
	}
	session := streamlink.NewSession(conn)
	s.streams.addSession(session)
	s.routers.addSession(session)
	err := session.Run(ctx, &linkHandler{server: s, session: session})
	s.routers.removeSession(session)
	s.streams.removeSession(session)
	s.logger.Info("router link closed", "router", conn.Peer.Name, "cause", err)
}

// linkHandler implements streamlink.Handler for one session.
type linkHandler struct {
	server  *linkServer
	session *streamlink.Session
	// divergence is why the router's latest desired state was refused, or nil.
	divergence error
	// registry is that of the router's latest desired state, and so the base of its next delta.
	registry *controlv1.Registry
}

func (h *linkHandler) HandleStart(streamID streamlink.StreamID, request *workerv1.Request) {
	h.server.streams.startStream(streamKey{h.session, streamID}, request, h.divergence)
}

func (h *linkHandler) HandleCancel(streamID streamlink.StreamID) {
	h.server.streams.cancelStream(streamKey{h.session, streamID})
}

func (h *linkHandler) HandleSuspects(updates *workerv1.SuspectUpdates) {
	h.server.routers.relaySuspects(h.session, updates)
}

func (h *linkHandler) HandleState(encoded []byte) error {
	received, err := h.server.decoder.decodeState(encoded, h.registry, h.server.site)
	if err != nil {
		return err
	}
	// The link stays open, because it carries the worker's record to the leader.
	h.registry, h.divergence = received.GetRegistry(), h.server.desired.mergeUpdate(received)
	if latest := h.server.desired.getLatest(); h.divergence == nil && latest.GetLogIndex() == received.GetLogIndex() {
		h.registry = latest.GetRegistry() // The links of all routers share one copy.
	}
	return nil
}
