package clientapi

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxDirectBodySize is the largest unread body that http.Server discards to
	// keep a connection open after a refusal.
	maxDirectBodySize = 256 << 10
	maxIdleGoroutines = 16
)

var directRequestLines = [][]byte{
	[]byte("POST " + chatCompletionsPath + " HTTP/1.1" + lineEnd),
	[]byte("POST " + completionsPath + " HTTP/1.1" + lineEnd),
}

// directServer serves ordinary completion requests on reused HTTP/1.1 connections.
// It parses them with http.ReadRequest, and passes every other request, unchanged,
// to http.Server. That spares most requests two new goroutines, the growth of a
// stack and 8 KiB of buffers (journal/stream-writing.md).
type directServer struct {
	server  *Server
	handler http.Handler
	stopped <-chan struct{}
	// connections is received from by the idle goroutines.
	connections chan *reusedConn
	idleCount   atomic.Int64
}

// startRequest takes ownership of conn, on which a request has begun.
func (d *directServer) startRequest(conn *reusedConn) {
	select {
	case d.connections <- conn:
	default:
		go d.serveRequests(conn)
	}
}

func (d *directServer) serveRequests(conn *reusedConn) {
	reader := bufio.NewReaderSize(nil, maxHeaderSize)
	for ; conn != nil; conn = d.waitForConnection() {
		d.serveRequest(conn, reader)
	}
}

// waitForConnection returns nil if the calling goroutine must exit.
func (d *directServer) waitForConnection() *reusedConn {
	defer d.idleCount.Add(-1)
	if d.idleCount.Add(1) > maxIdleGoroutines {
		return nil
	}
	select {
	case conn := <-d.connections:
		return conn
	case <-d.stopped:
		return nil
	}
}

func (d *directServer) serveRequest(conn *reusedConn, reader *bufio.Reader) {
	defer func() {
		if value := recover(); value != nil {
			d.server.options.Logger.Error("HTTP/1.1 handler panicked", "panic", value, "stack", string(debug.Stack()))
			_ = conn.Close()
		}
	}()
	startedAt, limits := time.Now(), &d.server.options.Limits
	_ = conn.SetReadDeadline(startedAt.Add(limits.getHeaderTimeout()))
	reader.Reset(conn)
	// waitForRequest has read one byte. The second comes with all that have arrived.
	if _, err := reader.Peek(2); err != nil {
		_ = conn.Close()
		return
	}
	received, _ := reader.Peek(reader.Buffered())
	request := parseDirectRequest(reader, received)
	if request == nil {
		conn.unread = slices.Concat(received, conn.unread)
		d.server.httpListener.Deliver(conn)
		return
	}
	_ = conn.SetReadDeadline(startedAt.Add(limits.ReadTimeout))
	writer := &directWriter{conn: conn, reader: reader}
	if d.handler.ServeHTTP(writer, request); !writer.isHijacked {
		d.sendRefusal(writer, request)
	}
}

// parseDirectRequest returns nil for a request that http.Server must serve or
// reject. received is reader's buffered bytes, and no others are read. Parsing
// changes only the letter case of their header names.
func parseDirectRequest(reader *bufio.Reader, received []byte) *http.Request {
	hasRequestLine := slices.ContainsFunc(directRequestLines, func(line []byte) bool { return bytes.HasPrefix(received, line) })
	if !hasRequestLine || !bytes.Contains(received, []byte(lineEnd+lineEnd)) {
		return nil
	}
	request, err := http.ReadRequest(reader)
	if err != nil || request.ContentLength < 1 || request.ContentLength > maxDirectBodySize ||
		request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return nil
	}
	isInvalidValue := func(value string) bool { return !httpguts.ValidHeaderFieldValue(value) }
	for name, values := range request.Header {
		if name == "Expect" || !httpguts.ValidHeaderFieldName(name) || slices.ContainsFunc(values, isInvalidValue) {
			return nil
		}
	}
	return request
}

func (d *directServer) sendRefusal(writer *directWriter, request *http.Request) {
	if _, err := io.Copy(io.Discard, request.Body); err != nil {
		request.Close = true
	}
	hijacked, _ := d.server.hijackConnection(writer, request) // directWriter.Hijack cannot fail.
	hijacked.writeHeader(writer.status, writer.Header())
	hijacked.writeBody(writer.Bytes(), true)
	go hijacked.run(func() {})
}

// directWriter is the http.ResponseWriter of a directServer. The handler either
// hijacks it, or writes a refusal into its buffer.
type directWriter struct {
	bytes.Buffer
	conn       *reusedConn
	reader     *bufio.Reader
	isHijacked bool
	status     int
	header     http.Header
}

func (w *directWriter) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

func (w *directWriter) WriteHeader(status int) { w.status = status }

func (w *directWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.isHijacked = true
	_ = w.conn.SetReadDeadline(time.Time{})
	return w.conn, &bufio.ReadWriter{Reader: w.reader}, nil
}
