package openai

import (
	"bufio"
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// A request with a body of up to maxRequestBufferSize bytes takes one write.
const (
	maxRequestBufferSize = 64 << 10
	requestHeaderSize    = 1 << 10
)

// connectionPool holds the idle connections of streams, which http.Transport cannot
// hand to a rawsocket.Poller. The zero value is empty.
type connectionPool struct {
	mutex sync.Mutex
	// idle maps each connection to the timer that closes it.
	idle map[net.Conn]*time.Timer
}

func (p *connectionPool) addConnection(conn net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle == nil {
		p.idle = map[net.Conn]*time.Timer{}
	}
	p.idle[conn] = time.AfterFunc(idleConnectionTimeout, func() { _ = conn.Close() })
}

// takeConnection returns nil if no connection is idle.
func (p *connectionPool) takeConnection() net.Conn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for conn, timer := range p.idle {
		delete(p.idle, conn)
		if isOpen := timer.Stop(); isOpen {
			return conn
		}
	}
	return nil
}

// streamConnection is a connection on which a response's header has arrived.
type streamConnection struct {
	conn     net.Conn
	response *http.Response
	// buffered may hold the start of the body.
	buffered *bufio.Reader
}

// openStream sends a request. It returns a connection that has status 200, or the failure.
func (c *call) openStream(ctx context.Context, path string, body []byte) (streamConnection, *workerv1.End) {
	// The server may have closed an idle connection.
	if conn := c.streamPool.takeConnection(); conn != nil {
		if opened, failure := c.sendRequest(ctx, conn, path, body); opened.response != nil || ctx.Err() != nil {
			return opened, failure
		}
	}
	conn, err := c.dial(ctx)
	if err != nil {
		return streamConnection{}, newIOFailure(path, err)
	}
	return c.sendRequest(ctx, conn, path, body)
}

// sendRequest closes conn if it returns a failure.
func (c *call) sendRequest(ctx context.Context, conn net.Conn, path string, body []byte) (opened streamConnection, failure *workerv1.End) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	c.hasConnected.Store(true)
	opened = streamConnection{conn: conn, buffered: bufio.NewReader(conn)}
	request, err := c.newRequest(ctx, path, body)
	if err == nil {
		// A server can reject a request before it has read all of it, so only the response counts.
		writer := bufio.NewWriterSize(conn, min(len(body), maxRequestBufferSize)+requestHeaderSize)
		_, _ = request.Write(writer), writer.Flush()
		opened.response, err = http.ReadResponse(opened.buffered, nil)
	}
	switch {
	case err != nil:
		failure = newIOFailure(path, cmp.Or(context.Cause(ctx), err))
	case opened.response.StatusCode != http.StatusOK:
		failure = readEngineError(opened.response)
	default:
		return opened, nil
	}
	_ = conn.Close()
	return opened, failure
}
