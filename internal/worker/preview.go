package worker

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/preview"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// slotsPerPreviewRequest limits previews, which share the GPUs with clients'
// streams but occupy no slot. Further previews wait.
const slotsPerPreviewRequest = 4

// previewServer answers operators' requests for the target of a rollout.
type previewServer struct {
	desired     *desiredState
	concurrency *semaphore.Weighted

	mutex     sync.Mutex
	instances map[core.Digest]previewInstance
}

type previewInstance struct {
	engine.Instance
	// lifetime ends before the instance is closed.
	lifetime context.Context
}

func newPreviewServer(server *transport.Server, desired *desiredState, slotCount int) *previewServer {
	s := &previewServer{
		desired: desired, concurrency: semaphore.NewWeighted(int64(max(slotCount/slotsPerPreviewRequest, 1))),
		instances: map[core.Digest]previewInstance{},
	}
	for _, endpoint := range openaiwire.ListEndpoints() {
		server.HandleHTTP("POST "+preview.PathPrefix+"{digest}"+openaiwire.GetPath(endpoint), core.ListReleaserRoles(),
			http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { s.serveRequest(writer, request, endpoint) }))
	}
	return s
}

// addInstance makes instance available whenever digest is the target, until remove is called.
func (s *previewServer) addInstance(digest core.Digest, instance engine.Instance) (remove func()) {
	lifetime, cancel := context.WithCancel(context.Background())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.instances[digest] = previewInstance{instance, lifetime}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.instances, digest)
		cancel()
	}
}

func (s *previewServer) findInstance(digest core.Digest) (instance previewInstance, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	instance, found = s.instances[digest]
	return instance, found
}

func (s *previewServer) serveRequest(writer http.ResponseWriter, httpRequest *http.Request, endpoint workerv1.Endpoint) {
	digest := controlapi.GetDigest(s.desired.getLatest().GetTarget())
	instance, found := s.findInstance(digest)
	if !found || digest.String() != httpRequest.PathValue("digest") {
		preview.WriteError(writer, preview.StatusNotLoaded, "not_loaded", errors.New("the digest is not that of a staged and loaded version"))
		return
	}
	body, ok := preview.ReadBody(writer, httpRequest)
	if !ok {
		return
	}
	request, requestError := engine.NewLocalRequest(endpoint, body)
	if requestError != nil {
		preview.WriteError(writer, http.StatusBadRequest, "invalid_request", requestError)
		return
	}
	request.Digest = digest[:]
	ctx, cancel := context.WithCancel(instance.lifetime)
	defer cancel()
	defer context.AfterFunc(httpRequest.Context(), cancel)()
	response := &previewResponse{writer: writer, request: request, flushed: wakeup.NewSignal()}
	if s.concurrency.Acquire(ctx, 1) == nil {
		defer s.concurrency.Release(1)
		instance.StartStream(ctx, request, response)
	}
	response.sendAll(ctx)
}

// previewResponse implements engine.Sink for an HTTP response.
type previewResponse struct {
	writer  http.ResponseWriter
	request *workerv1.Request
	flushed wakeup.Signal
	// hasSentEvents is owned by the goroutine of sendAll.
	hasSentEvents bool

	mutex    sync.Mutex
	expander openaiwire.Expander
	events   []byte
	end      *workerv1.End
}

func (r *previewResponse) WriteOutput(output openaiwire.Output) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = r.expander.AppendEvents(r.events, output, false)
}

func (r *previewResponse) End(end *workerv1.End) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.end = end
}

func (r *previewResponse) Flush() { r.flushed.Notify() }

func (r *previewResponse) takeQueued() (events []byte, end *workerv1.End) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events, r.events = r.events, nil
	return events, r.end
}

func (r *previewResponse) sendAll(ctx context.Context) {
	var end *workerv1.End
	for end == nil {
		select {
		case <-ctx.Done():
			end = streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, "the engine stopped")
		case <-r.flushed:
			var events []byte
			if events, end = r.takeQueued(); len(events) > 0 {
				r.sendEvents(events)
			}
		}
	}
	switch {
	case end.ErrorCode != workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		r.sendFailure(end)
	case r.request.IsStreamed:
		r.sendEvents(end.Body)
	default:
		preview.WriteJSON(r.writer, http.StatusOK, end.Body)
	}
}

func (r *previewResponse) sendEvents(events []byte) {
	r.writer.Header().Set("Content-Type", "text/event-stream")
	r.hasSentEvents = true
	_, _ = r.writer.Write(events)
	_ = http.NewResponseController(r.writer).Flush()
}

func (r *previewResponse) sendFailure(end *workerv1.End) {
	body := end.Body
	if len(body) == 0 {
		body = openaiwire.Error{Message: end.ErrorMessage, Type: "server_error", Code: "worker_failed"}.EncodeBody()
	}
	if r.hasSentEvents {
		r.sendEvents(r.expander.AppendErrorEvent(nil, r.request.Endpoint, body))
	} else {
		preview.WriteJSON(r.writer, cmp.Or(int(end.Status), http.StatusServiceUnavailable), body)
	}
}
