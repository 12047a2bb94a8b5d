package clientapi

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/bufferpool"
	"github.com/gulmora/gulmora/internal/router/dispatch"
)

const (
	// No client can read a write of largeWriteSize at once, so it does not count against Limits.BacklogSize.
	largeWriteSize = 64 << 10
	// maxExemptSize allows for the events of /v1/responses that each repeat a request, at the largest size of an event.
	maxExemptSize = 64 << 20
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
	// exemptSize is the bytes of large writes since the backlog was last within its limit. They are part of memory.
	exemptSize int
	server     *Server

	isStreamed bool
	window     windowMonitor
	endpoint   workerv1.Endpoint
	call       *call
	memory     memorybudget.Reservation
	// deferredEnd has the goroutine, if any, that makes the last write after End.
	deferredEnd sync.WaitGroup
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

func (r *response) releaseUnsent() {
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
		if r.writer.GetBacklogSize()-r.exemptSize > int(r.server.options.Limits.BacklogSize) {
			return false
		}
	} else if r.exemptSize > 0 {
		r.resizeExemption(0)
	}
	// Outputs can expand to nothing, and some proxies close a connection that has empty HTTP/2 frames.
	if r.unsent == nil || len(r.unsent.Data) == 0 {
		return true
	}
	if size := len(r.unsent.Data); size >= largeWriteSize && r.exemptSize < maxExemptSize {
		r.resizeExemption(r.exemptSize + size)
	}
	isReading := true
	r.unsampledSize += len(r.unsent.Data)
	if r.unsampledSize >= windowSampleSize {
		isReading = r.sampleWindow()
	}
	r.writer.WriteBody(r.unsent.Data, false)
	r.releaseUnsent()
	return isReading
}

// resizeExemption does nothing if the key has no memory for size.
func (r *response) resizeExemption(size int) {
	isReserved := r.memory.TryResize(r.memory.GetSize() + units.Bytes(size-r.exemptSize))
	if isReserved {
		r.exemptSize = size
	}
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
		if result.Failure.Code == dispatch.CodeCanceled && r.hasTimedOut() {
			failure = r.newWriteTimeoutError()
		}
		if r.isStreamed && !r.hasSentHeader && result.Failure.Code == dispatch.CodeCanceled {
			// Otherwise the clients' timeouts would remove the slowest requests from the latency.
			r.server.options.Usage.RecordFirstToken(r.call.label.Version, r.call.receivedAt, time.Now())
		}
	}
	r.call.usage, r.call.uncounted, r.call.queueDuration, r.call.endedAt = result.Usage, result.Uncounted, result.QueueDuration, time.Now()
	r.call.attempts = result.Attempts
	if failure == nil && !r.isStreamed {
		if isReserved := r.reserveBody(len(result.End.GetBody())); !isReserved {
			failure = newAPIError(http.StatusServiceUnavailable, codeOverloaded, "%v", errMemoryLimit)
		}
	}
	switch {
	case failure == nil && r.isStreamed:
		r.AppendOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral, Data: result.End.GetBody()}, false)
		r.endResponse(r.unsent.Data, nil)
		r.releaseUnsent()
	case failure == nil:
		header := r.newHeader()
		setJSONHeaders(header, result.End.GetBody())
		r.writer.WriteHeader(http.StatusOK, header)
		r.endResponse(result.End.GetBody(), nil)
	case r.hasSentHeader:
		unsent := r.getUnsent()
		unsent.Data = r.expander.AppendErrorEvent(unsent.Data, r.endpoint, failure.encodeBody())
		r.endResponse(unsent.Data, failure)
		r.releaseUnsent()
	default:
		header := r.newHeader()
		body := failure.encodeResponse(header)
		r.writer.WriteHeader(failure.selectStatus(r.call, header), header)
		r.endResponse(body, failure)
	}
}
