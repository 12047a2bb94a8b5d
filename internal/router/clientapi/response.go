package clientapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/bufferpool"
	"github.com/gulmora/gulmora/internal/router/dispatch"
)

// responseWriter sends an HTTP response. No method blocks.
type responseWriter interface {
	// WriteHeader takes ownership of header, and sends it with the first WriteBody.
	WriteHeader(status int, header http.Header)
	// WriteBody does not retain body. It is not called again after isEnd.
	WriteBody(body []byte, isEnd bool)
	// GetBacklogSize returns the written bytes that the client is not ready for.
	// It may be called concurrently with the other methods, and after the end.
	GetBacklogSize() int
	// PreventReuse makes the client open a new connection for its later requests. It precedes WriteHeader.
	PreventReuse()
}

// response is the dispatch.Sink of a client's completion.
type response struct {
	// The fields that each write touches come first, to share cache lines.
	writer        responseWriter
	expander      openaiwire.Expander
	unsent        *bufferpool.Buffer // Nil while nothing is buffered.
	hasSentHeader bool
	// unsampledSize is the bytes written since window's last sample.
	unsampledSize int
	server        *Server

	isStreamed bool
	window     windowMonitor
	endpoint   workerv1.Endpoint
	call       *call
	memory     memorybudget.Reservation
}

// releaseLimits ends the request's part in the limits of its key and of the router.
func (r *response) releaseLimits() {
	r.memory.Release()
	r.server.keyLimits.closeStream(r.call.key)
}

func (r *response) Begin(label dispatch.Label) { r.call.label = label }

// beginEvents sends the header of a stream. Until then an error can have its own status.
func (r *response) beginEvents() {
	r.call.firstTokenAt = time.Now()
	r.server.options.Usage.RecordFirstToken(r.call.label.Version, r.call.receivedAt, r.call.firstTokenAt)
	header := r.newHeader()
	header["Content-Type"], header["Cache-Control"], header["X-Accel-Buffering"] = []string{"text/event-stream"}, []string{"no-cache"}, []string{"no"}
	r.writer.WriteHeader(http.StatusOK, header)
	r.hasSentHeader = true
}

// newHeader has the labels if an engine has answered.
func (r *response) newHeader() http.Header {
	if r.call.label.Epoch == 0 {
		return http.Header{headerRequestID: {r.call.requestID}}
	}
	return http.Header{
		headerRequestID:   {r.call.requestID},
		"Gulmora-Epoch":   {strconv.FormatUint(uint64(r.call.label.Epoch), 10)},
		"Gulmora-Version": {string(r.call.label.Version)},
		"Gulmora-Site":    {string(r.call.label.Site)},
	}
}

func (r *response) getUnsent() *bufferpool.Buffer {
	if r.unsent == nil {
		r.unsent = bufferpool.Acquire()
	}
	return r.unsent
}

func (r *response) writeUnsent(isEnd bool) {
	r.writer.WriteBody(r.unsent.Data, isEnd)
	r.unsent.Release()
	r.unsent = nil
}

func (r *response) AppendOutput(output openaiwire.Output, mayMerge bool) {
	if !r.hasSentHeader {
		r.beginEvents()
	}
	unsent := r.getUnsent()
	unsent.Data = r.expander.AppendEvents(unsent.Data, output, mayMerge)
}

func (r *response) AppendKeepAlive() {
	unsent := r.getUnsent()
	unsent.Data = append(unsent.Data, openaiwire.KeepAlive...)
}

// Prefetch reads the first and the last field that a write touches, and follows the pointers to the socket.
func (r *response) Prefetch() { r.isBacklogFull() }

func (r *response) isBacklogFull() bool {
	return r.writer.GetBacklogSize() > int(r.server.options.Limits.BacklogSize)
}

// Flush judges the backlog of earlier writes, so that one large write after a
// pause of the router does not count against the client.
func (r *response) Flush() bool {
	if r.isBacklogFull() {
		return false
	}
	// Outputs can expand to nothing, and some proxies close a connection that has empty HTTP/2 frames.
	if r.unsent == nil || len(r.unsent.Data) == 0 {
		return true
	}
	isReading := true
	r.unsampledSize += len(r.unsent.Data)
	if r.unsampledSize >= windowSampleSize {
		isReading = r.sampleWindow()
	}
	r.writeUnsent(false)
	return isReading
}

// sampleWindow may append a probe to r.unsent. HTTP/2 has flow control of its own.
func (r *response) sampleWindow() (isReading bool) {
	r.unsampledSize = 0
	if _, isHTTP2 := r.writer.(http2Writer); isHTTP2 {
		return true
	}
	var window int
	if r.window.needsWindow() {
		window = r.call.source.GetPeerWindow()
	}
	unreadDuration, needsProbe := r.window.observeWindow(window, time.Now())
	if needsProbe {
		r.unsent.Data = append(r.unsent.Data, windowProbe...)
	}
	return unreadDuration < r.server.options.Limits.WriteTimeout
}

func (r *response) End(result dispatch.Result) {
	var failure *apiError
	if result.Failure != nil {
		failure = convertFailure(result)
		if result.Failure.Code == dispatch.CodeCanceled && r.call.source.hasTimedOut.Load() {
			failure = newAPIError(http.StatusBadRequest, string(dispatch.CodeClientTooSlow), "the client read nothing for %v", r.server.options.Limits.WriteTimeout)
		}
		if r.isStreamed && !r.hasSentHeader && result.Failure.Code == dispatch.CodeCanceled {
			// Otherwise the clients' timeouts would remove the slowest requests from the latency.
			r.server.options.Usage.RecordFirstToken(r.call.label.Version, r.call.receivedAt, time.Now())
		}
	}
	r.releaseLimits()
	r.call.usage, r.call.uncounted, r.call.queueDuration = result.Usage, result.Uncounted, result.QueueDuration
	r.server.recordOutcome(r.call, failure)
	switch {
	case failure == nil && r.isStreamed:
		r.AppendOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral, Data: result.End.GetBody()}, false)
		r.writeUnsent(true)
	case failure == nil:
		header := r.newHeader()
		setJSONHeaders(header, result.End.GetBody())
		r.writer.WriteHeader(http.StatusOK, header)
		r.writer.WriteBody(result.End.GetBody(), true)
	case r.hasSentHeader:
		unsent := r.getUnsent()
		unsent.Data = r.expander.AppendErrorEvent(unsent.Data, r.endpoint, failure.encodeBody())
		r.writeUnsent(true)
	default:
		header := r.newHeader()
		body := failure.encodeResponse(header)
		r.writer.WriteHeader(failure.status, header)
		r.writer.WriteBody(body, true)
	}
}
