package http1server

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"
)

// ResponseWriter is the http.ResponseWriter of a request. It buffers the response
// until the handler returns.
type ResponseWriter struct {
	stream     *Stream
	header     http.Header
	status     int
	body       []byte
	isHead     bool
	isDetached bool
}

// NetConn returns the argument of ServeConn.
func (w *ResponseWriter) NetConn() net.Conn { return w.stream.conn }

// Header implements http.ResponseWriter.
func (w *ResponseWriter) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

// WriteHeader implements http.ResponseWriter.
func (w *ResponseWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

// Write implements http.ResponseWriter.
func (w *ResponseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.body = append(w.body, data...)
	return len(data), nil
}

// Detach discards the buffered response, and calls start. It requires that the
// request's body has been read to its end. A whole response must be written to the
// stream, before or after the handler returns. cancel is called if the client
// disconnects before that, and must return only after the response has ended.
func (w *ResponseWriter) Detach(start func(stream *Stream) (cancel func())) {
	w.isDetached = true
	_ = w.stream.conn.SetReadDeadline(time.Time{})
	w.stream.cancel = start(w.stream)
}

func (w *ResponseWriter) sendResponse() {
	header := w.Header()
	header.Set("Content-Length", strconv.Itoa(len(w.body)))
	if len(w.body) > 0 && header.Get("Content-Type") == "" {
		header.Set("Content-Type", "text/plain; charset=utf-8")
	}
	if w.isHead {
		w.body = nil
	}
	w.stream.WriteHeader(cmp.Or(w.status, http.StatusOK), header)
	w.stream.sendBody(w.body, true)
}

// refuseRequest answers a request that no handler receives.
func (c *connection) refuseRequest(status int, reason string) outcome {
	writer := &ResponseWriter{stream: c.newStream(false, true)}
	http.Error(writer, fmt.Sprintf("%d %s: %s", status, http.StatusText(status), reason), status)
	writer.sendResponse()
	return outcomeClose
}
