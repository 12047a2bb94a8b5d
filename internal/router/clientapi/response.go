package clientapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/openaiwire"
)

// responseWriter sends an HTTP response. No method blocks.
type responseWriter interface {
	// writeHeader takes ownership of header, and sends it with the first writeBody.
	writeHeader(status int, header http.Header)
	// writeBody does not retain body. It is not called again after isEnd.
	writeBody(body []byte, isEnd bool)
	// getBacklogSize returns the written bytes that the client is not ready for.
	// It may be called concurrently with the other methods, and after the end.
	getBacklogSize() int
}

// response is the dispatch.Sink of a client's completion.
type response struct {
	// The fields that each write touches come first, to share cache lines.
	writer     responseWriter
	encoder    openaiwire.Encoder
	unsent     *pooledBuffer // Nil while nothing is buffered.
	tokenCount int
	server     *Server

	call          *call
	endpoint      workerv1.Endpoint
	isStreamed    bool
	includeUsage  bool
	hasSentHeader bool
	reservedSize  units.Bytes
}

// reserveMemory changes the response's share of Limits.RequestMemory to size. A
// reduction always succeeds.
func (r *response) reserveMemory(size units.Bytes) bool {
	if increase := int64(size - r.reservedSize); increase < 0 {
		r.server.requestMemory.Release(-increase)
	} else if !r.server.requestMemory.TryAcquire(increase) {
		return false
	}
	r.reservedSize = size
	return true
}

func (r *response) Begin(label dispatch.Label) {
	r.call.label = label
	r.server.metrics.firstTokenLatency.Observe(time.Since(r.call.receivedAt).Seconds())
	r.encoder = openaiwire.NewEncoder(openaiwire.Response{
		Endpoint:     r.endpoint,
		ID:           r.call.responseID,
		Model:        r.server.options.ModelName,
		CreatedAt:    r.call.receivedAt,
		Epoch:        label.Epoch,
		Digest:       label.Digest,
		IsStreamed:   r.isStreamed,
		IncludeUsage: r.includeUsage,
	})
	if r.isStreamed {
		header := r.newLabeledHeader()
		header.Set("Content-Type", "text/event-stream")
		header.Set("Cache-Control", "no-cache")
		header.Set("X-Accel-Buffering", "no")
		r.writer.writeHeader(http.StatusOK, header)
		r.hasSentHeader = true
	}
}

func (r *response) newLabeledHeader() http.Header {
	return http.Header{
		headerRequestID:   {r.call.requestID},
		"Gulmora-Epoch":   {strconv.FormatUint(uint64(r.call.label.Epoch), 10)},
		"Gulmora-Version": {string(r.call.label.Version)},
		"Gulmora-Site":    {string(r.call.label.Site)},
	}
}

func (r *response) getUnsent() *pooledBuffer {
	if r.unsent == nil {
		r.unsent = acquireBuffer()
	}
	return r.unsent
}

func (r *response) writeUnsent(isEnd bool) {
	r.writer.writeBody(r.unsent.data, isEnd)
	releaseBuffer(r.unsent)
	r.unsent = nil
}

func (r *response) AppendTokens(text []byte, tokenCount int) {
	r.tokenCount += tokenCount
	unsent := r.getUnsent()
	unsent.data = r.encoder.AppendText(unsent.data, text)
}

func (r *response) AppendKeepAlive() {
	unsent := r.getUnsent()
	unsent.data = append(unsent.data, openaiwire.KeepAlive...)
}

func (r *response) Prefetch() byte { return r.encoder.Prefetch() + byte(r.writer.getBacklogSize()) }

// Flush judges the backlog of earlier writes, so that one large write after a
// pause of the router does not count against the client.
func (r *response) Flush() bool {
	if r.writer.getBacklogSize() > int(r.server.options.Limits.BacklogSize) {
		return false
	}
	if r.unsent != nil {
		r.writeUnsent(false)
	}
	return true
}

func (r *response) Finish(end *workerv1.End) {
	unsent := r.getUnsent()
	unsent.data = r.encoder.AppendEnd(unsent.data, end)
	if !r.hasSentHeader {
		header := r.newLabeledHeader()
		setJSONHeaders(header, unsent.data)
		r.writer.writeHeader(http.StatusOK, header)
	}
	r.endResponse(nil)
}

func (r *response) Fail(failure *dispatch.Failure) {
	converted, unsent := convertFailure(failure), r.getUnsent()
	if r.hasSentHeader {
		unsent.data = converted.AppendEvent(unsent.data)
	} else {
		header := http.Header{headerRequestID: {r.call.requestID}}
		unsent.data = append(unsent.data[:0], converted.encodeResponse(header)...)
		r.writer.writeHeader(converted.status, header)
	}
	r.endResponse(converted)
}

func (r *response) endResponse(failure *apiError) {
	r.reserveMemory(0)
	r.call.tokenCount = r.tokenCount
	r.server.recordOutcome(r.call, failure)
	r.writeUnsent(true)
}
