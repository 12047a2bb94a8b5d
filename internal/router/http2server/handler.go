package http2server

import (
	"cmp"
	"net"
	"net/http"
	"runtime/debug"

	"golang.org/x/net/http2"
)

// maxBufferedSize bounds the bytes of a connection's buffered responses that wait
// for the client. Past it, a further response that would wait is reset. Detached
// streams do not count, because their writers limit each one's backlog.
const maxBufferedSize = 1 << 20

// ResponseWriter is the http.ResponseWriter of a request. It buffers the response
// until the handler returns.
type ResponseWriter struct {
	stream     *Stream
	header     http.Header
	status     int
	body       []byte
	isDetached bool
}

// NetConn returns the argument of ServeConn.
func (w *ResponseWriter) NetConn() net.Conn { return w.stream.connection.conn }

// Header implements http.ResponseWriter.
func (w *ResponseWriter) Header() http.Header { return w.header }

// WriteHeader implements http.ResponseWriter.
func (w *ResponseWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

// Write implements http.ResponseWriter.
func (w *ResponseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.body = append(w.body, data...)
	return len(data), nil
}

// Detach discards the buffered response. The caller must write a whole response to
// the stream, before or after the handler returns. The request's context ends when
// the stream closes.
func (w *ResponseWriter) Detach() *Stream {
	w.isDetached = true
	return w.stream
}

// startHandler requires c.mutex.
func (c *connection) startHandler(frame *http2.MetaHeadersFrame, request *http.Request) {
	stream := c.openStream(frame, request)
	request.Body = &stream.body
	c.handlerCount++
	go c.runHandler(&ResponseWriter{stream: stream, header: http.Header{}}, request.WithContext(stream.requestContext))
}

func (c *connection) runHandler(writer *ResponseWriter, request *http.Request) {
	hasPanicked := c.callHandler(writer, request)
	if request.Method == http.MethodHead {
		writer.body = nil
	}
	c.mutex.Lock()
	defer c.flushAndUnlock()
	c.handlerCount--
	if hasPanicked {
		writer.stream.reset(http2.ErrCodeInternal)
	} else if !writer.isDetached {
		writer.sendResponse()
	}
}

func (c *connection) callHandler(writer *ResponseWriter, request *http.Request) (hasPanicked bool) {
	defer func() {
		if value := recover(); value != nil {
			hasPanicked = true
			c.server.Logger.Error("HTTP/2 handler panicked", "panic", value, "stack", string(debug.Stack()))
		}
	}()
	c.server.Handler.ServeHTTP(writer, request)
	return false
}

// sendResponse requires the connection's mutex.
func (w *ResponseWriter) sendResponse() {
	stream, c := w.stream, w.stream.connection
	stream.sendHeader(cmp.Or(w.status, http.StatusOK), w.header)
	stream.sendBody(w.body, true)
	if len(stream.unsent) > 0 && c.bufferedSize >= maxBufferedSize {
		stream.reset(http2.ErrCodeEnhanceYourCalm)
	}
	stream.bufferedSize = len(stream.unsent)
	c.bufferedSize += stream.bufferedSize
}
