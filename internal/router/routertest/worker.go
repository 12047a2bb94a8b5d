package routertest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/promptcount"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// Worker is a worker without an engine: the caller produces each stream's events.
// It checks nothing, so a request that a router must not send reaches the caller.
type Worker struct {
	Member core.Member
	// Stop closes the worker's port and connections, as a crash does.
	Stop func()
	// IsFrozen discards everything that the worker sends, heartbeats included.
	IsFrozen atomic.Bool
	// DiscardsInput makes the worker lose what routers send.
	DiscardsInput atomic.Bool
	// LastDesiredState is the latest message from any router.
	LastDesiredState atomic.Pointer[controlv1.DesiredState]
	// PromptTokenCount is the answer to a request for the count of a canceled prompt.
	PromptTokenCount atomic.Uint32

	// SuspectUpdateCount counts the updates that routers have sent.
	SuspectUpdateCount atomic.Int64

	// ClaimHandler, unless it is nil, gets the link of each claim.
	ClaimHandler atomic.Pointer[func(*streamlink.Session)]

	handleStream func(*Stream)

	mutex    sync.Mutex
	status   *workerv1.Status
	load     int
	sessions map[*streamlink.Session]struct{}
}

// StartWorker runs a worker that has v1 ready until the test ends. member needs
// no Role or Address. handleStream must not block.
func StartWorker(test testing.TB, nodes *nodetest.Fleet, member core.Member, handleStream func(*Stream)) *Worker {
	worker := &Worker{handleStream: handleStream, sessions: map[*streamlink.Session]struct{}{}}
	self, bound := nodes.NewNode(member.Name, core.RoleWorker, member.Site)
	worker.Member, worker.Member.SlotCount = bound, member.SlotCount
	worker.status = &workerv1.Status{ClusterVersion: core.LatestClusterVersion, SlotCount: uint32(member.SlotCount), Report: &controlv1.WorkerReport{Name: string(member.Name)}}
	worker.SetVersions(controlv1.VersionState_VERSION_STATE_READY, "v1")
	self.Server.HandleProtocol(streamlink.Protocol, []core.Role{core.RoleRouter}, worker.serveRouter)
	promptcount.RegisterHandler(self.Server, func(context.Context, *workerv1.Request) uint32 { return worker.PromptTokenCount.Load() })
	worker.Stop = nodetest.Start(test, self.Serve)
	return worker
}

// UpdateStatus changes the worker's status, and sends it to every router.
func (w *Worker) UpdateStatus(change func(*workerv1.Status)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change(w.status)
	for session := range w.sessions {
		session.SetLoad(w.load)
		session.SendState(w.status)
	}
}

// SetVersions replaces the worker's versions with names, each in state.
func (w *Worker) SetVersions(state controlv1.VersionState, names ...string) {
	w.UpdateStatus(func(status *workerv1.Status) {
		status.Report.Versions = nil
		for _, name := range names {
			status.Report.Versions = append(status.Report.Versions, &controlv1.WorkerVersion{Digest: NewVersion(name).GetDigest(), State: state})
		}
	})
}

// SetLoad sets the stream count that the worker reports, which is otherwise 0.
func (w *Worker) SetLoad(streamCount int) {
	w.UpdateStatus(func(*workerv1.Status) { w.load = streamCount })
}

// PublishLoad is SetLoad without a status, as a real worker reports its load.
func (w *Worker) PublishLoad(streamCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.load = streamCount
	for session := range w.sessions {
		session.SetLoad(streamCount)
	}
}

// PublishPace reports interval as the time between the tokens of one short stream.
func (w *Worker) PublishPace(interval time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for session := range w.sessions {
		session.SendPace(&workerv1.Pace{TokenIntervalSeconds: float32(interval.Seconds()), StreamCount: 1})
	}
}

func (w *Worker) serveRouter(ctx context.Context, conn *transport.Conn) {
	session := streamlink.NewSession(freezableConn{conn, &w.IsFrozen, &w.DiscardsInput})
	session.SetClaimHandler(func(*workerv1.SlotClaim) {
		if handleClaim := w.ClaimHandler.Load(); handleClaim != nil {
			(*handleClaim)(session)
		}
	})
	w.UpdateStatus(func(*workerv1.Status) { w.sessions[session] = struct{}{} })
	_ = session.Run(ctx, &sessionHandler{worker: w, session: session, streams: map[streamlink.StreamID]*Stream{}})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.sessions, session)
}

type freezableConn struct {
	net.Conn
	isFrozen, discardsInput *atomic.Bool
}

func (c freezableConn) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.discardsInput.Load() {
			return size, err
		}
	}
}

func (c freezableConn) Write(data []byte) (int, error) {
	if c.isFrozen.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

type sessionHandler struct {
	worker  *Worker
	session *streamlink.Session
	streams map[streamlink.StreamID]*Stream
}

func (h *sessionHandler) HandleStart(streamID streamlink.StreamID, request *workerv1.Request) {
	h.streams[streamID] = &Stream{Worker: h.worker, Request: request, session: h.session, id: streamID, encoder: openaiwire.NewTextEncoder(request)}
	h.worker.handleStream(h.streams[streamID])
}

func (h *sessionHandler) HandleCancel(streamID streamlink.StreamID) {
	h.streams[streamID].IsCanceled.Store(true)
}

func (h *sessionHandler) HandleSuspects(updates *workerv1.SuspectUpdates) {
	h.worker.SuspectUpdateCount.Add(int64(len(updates.GetUpdates())))
	h.worker.mutex.Lock()
	defer h.worker.mutex.Unlock()
	for session := range h.worker.sessions {
		if session != h.session {
			session.SendSuspects(updates, func(core.RegionName) bool { return true })
		}
	}
}

func (h *sessionHandler) HandleState(encoded []byte) error {
	desired := &controlv1.DesiredState{}
	err := proto.Unmarshal(encoded, desired)
	h.worker.LastDesiredState.Store(desired)
	return err
}

// Stream is a request that a Worker has received.
type Stream struct {
	Worker     *Worker
	Request    *workerv1.Request
	IsCanceled atomic.Bool

	session     *streamlink.Session
	id          streamlink.StreamID
	encoder     openaiwire.TextEncoder
	hasTemplate bool
	unsentText  string
}

// GetSession returns the stream's link.
func (s *Stream) GetSession() *streamlink.Session { return s.session }

// WriteOutput adds output to the next frame of the stream's link.
func (s *Stream) WriteOutput(output openaiwire.Output) { s.session.SendOutput(s.id, output) }

// Flush sends whatever the link has queued.
func (s *Stream) Flush() { s.session.Flush() }

// End sends the stream's last event.
func (s *Stream) End(end *workerv1.End) {
	s.session.SendEnd(s.id, end)
	s.Flush()
}

// SendTokens adds texts, as one token each, to a resumable response.
func (s *Stream) SendTokens(texts ...string) {
	for _, text := range texts {
		if s.Request.GetIsStreamed() {
			s.writeTemplate()
			s.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: 1, Data: openaiwire.AppendRecord(nil, []byte(openaiwire.EscapeString(text)), nil)})
		} else {
			s.unsentText += text
		}
	}
	s.Flush()
}

func (s *Stream) writeTemplate() {
	if s.hasTemplate {
		return
	}
	if s.hasTemplate = true; !s.Request.GetIsResumption() {
		s.WriteOutput(s.encoder.EncodePrelude())
	}
	s.WriteOutput(s.encoder.EncodeTemplate())
}

// Finish ends the stream with success, 3 prompt tokens and the request's max_tokens.
func (s *Stream) Finish() {
	end := &workerv1.End{FinishReason: "length", PromptTokenCount: 3, CompletionTokenCount: s.Request.GetMaxTokens()}
	end.Body = s.encoder.EncodeEnd(s.unsentText, end)
	s.End(end)
}

// Fail ends the stream with code.
func (s *Stream) Fail(code workerv1.ErrorCode) {
	s.End(streamlink.NewFailure(code, "scripted failure"))
}
