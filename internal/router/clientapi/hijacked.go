package clientapi

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	lineEnd   = "\r\n"
	lastChunk = "0\r\n\r\n"
	// maxPipelinedSize bounds the bytes of later requests that are buffered during a response.
	maxPipelinedSize = 256 << 10
)

// reusedConn is a connection that has been hijacked. Reads return first the bytes
// of the next request that were read in the meantime.
type reusedConn struct {
	net.Conn // socket, or TLS over it.
	socket   *socket
	unread   []byte
}

func wrapHijackedConn(conn net.Conn) *reusedConn {
	switch conn := conn.(type) {
	case *reusedConn:
		return conn
	case *tls.Conn:
		return &reusedConn{Conn: conn, socket: conn.NetConn().(*socket)}
	default:
		return &reusedConn{Conn: conn, socket: conn.(*socket)}
	}
}

func (c *reusedConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

// waitForRequest returns once the first byte of the next request has arrived. As
// RFC 9112 recommends, it skips an empty line before that.
func (c *reusedConn) waitForRequest() error {
	for range len(lineEnd) + 1 {
		if c.unread = bytes.TrimLeft(c.unread, lineEnd); len(c.unread) > 0 {
			break
		}
		c.unread = make([]byte, 1)
		if _, err := c.Conn.Read(c.unread); err != nil {
			return err
		}
	}
	return nil
}

// hijackedWriter is the responseWriter for HTTP/1.
type hijackedWriter struct {
	// output and socket are copies of conn's fields, which save each write a cache miss.
	output io.Writer
	socket *socket
	// isLast means that the connection closes after the response.
	isLast bool
	// supportsChunks is false for HTTP/1.0, where closing the connection ends a stream.
	supportsChunks bool
	isChunked      bool
	// head is the status line and the headers, until they go with the first write.
	head   *pooledBuffer
	ended  chan struct{}
	server *Server
	conn   *reusedConn
}

func (s *Server) hijackConnection(writer http.ResponseWriter, request *http.Request) (*hijackedWriter, error) {
	hijacked, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	conn := wrapHijackedConn(hijacked)
	buffered, _ := buffers.Peek(buffers.Reader.Buffered())
	conn.unread = slices.Concat(buffered, conn.unread)
	conn.socket.isNonBlocking.Store(true)
	supportsChunks := request.ProtoAtLeast(1, 1)
	return &hijackedWriter{
		server: s, conn: conn, output: conn.Conn, socket: conn.socket, ended: make(chan struct{}),
		isLast: request.Close || !supportsChunks, supportsChunks: supportsChunks,
	}, nil
}

// run watches for a disconnect until the response ends, and then waits for the
// client's next request. This is a stream's only goroutine.
func (w *hijackedWriter) run(cancelStream func()) {
	err := w.conn.waitForRequest()
	isReusable := err == nil
	select {
	case <-w.ended:
	default:
		if isReusable {
			isReusable = w.bufferPipelinedRequests(cancelStream)
		} else {
			cancelStream()
		}
	}
	<-w.ended
	w.socket.restoreBlocking()
	if !isReusable || w.isLast {
		_ = w.conn.Close()
		return
	}
	w.server.httpListener.Deliver(w.conn)
}

// bufferPipelinedRequests reads until the response ends, because only a read
// detects a disconnect. It reports whether all that it read is in conn.unread.
func (w *hijackedWriter) bufferPipelinedRequests(cancelStream func()) (isIntact bool) {
	var reading sync.WaitGroup
	reading.Go(func() {
		buffer := bytes.NewBuffer(w.conn.unread)
		_, err := io.CopyN(buffer, w.conn.Conn, int64(maxPipelinedSize-buffer.Len()))
		w.conn.unread, isIntact = buffer.Bytes(), errors.Is(err, os.ErrDeadlineExceeded)
		if !isIntact {
			_, _ = io.Copy(io.Discard, w.conn)
			cancelStream()
		}
	})
	<-w.ended
	_ = w.conn.SetReadDeadline(time.Now())
	reading.Wait()
	_ = w.conn.SetReadDeadline(time.Time{})
	return isIntact
}

func (w *hijackedWriter) preventReuse() { w.isLast = true }

// writeHeader adds no field to header, which would grow the map.
func (w *hijackedWriter) writeHeader(status int, header http.Header) {
	w.head = acquireBuffer()
	head := strconv.AppendInt(append(w.head.data, "HTTP/1.1 "...), int64(status), 10)
	head = append(append(head, ' '), http.StatusText(status)...)
	head = time.Now().UTC().AppendFormat(append(head, lineEnd+"Date: "...), http.TimeFormat+lineEnd)
	if w.isChunked = w.supportsChunks && header.Get("Content-Length") == ""; w.isChunked {
		head = append(head, "Transfer-Encoding: chunked"+lineEnd...)
	}
	if header.Get("Connection") == "close" {
		w.isLast = true
	} else if w.isLast {
		head = append(head, "Connection: close"+lineEnd...)
	}
	buffer := bytes.NewBuffer(head)
	_ = header.Write(buffer)
	w.head.data = append(buffer.Bytes(), lineEnd...)
}

func (w *hijackedWriter) writeBody(body []byte, isEnd bool) {
	buffer := w.head
	if w.head = nil; buffer == nil {
		buffer = acquireBuffer()
	}
	output := buffer.data
	if w.isChunked && len(body) > 0 {
		output = append(strconv.AppendInt(output, int64(len(body)), 16), lineEnd...)
		output = append(append(output, body...), lineEnd...)
	} else {
		output = append(output, body...)
	}
	if w.isChunked && isEnd {
		output = append(output, lastChunk...)
	}
	_, _ = w.output.Write(output) // run sees a failed connection.
	buffer.data = output
	releaseBuffer(buffer)
	if isEnd {
		w.endResponse()
	}
}

func (w *hijackedWriter) endResponse() {
	deadline := time.Now()
	if !w.isLast {
		deadline = deadline.Add(w.server.options.Limits.IdleTimeout)
	}
	_ = w.conn.SetReadDeadline(deadline)
	close(w.ended)
}

func (w *hijackedWriter) getBacklogSize() int { return w.socket.getBacklogSize() }
