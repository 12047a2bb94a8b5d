package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gulmora/gulmora/internal/net/resolver"
)

const (
	readBufferByteCount = 2 << 10
	// maxCopiedBodySize is the part of a body that shares a write with the headers.
	maxCopiedBodySize = 64 << 10
	// maxIdleTime is below any server's idle timeout, so that a request never
	// races with the server's close.
	maxIdleTime = 5 * time.Second
)

// http1Pool holds idle HTTP/1.1 connections.
//
// http.Transport would add two goroutines and 8 KiB of buffers to each stream,
// and would hide when a request's first byte is written.
type http1Pool struct {
	address   string
	tlsConfig *tls.Config
	dialer    *net.Dialer

	mutex sync.Mutex
	// idle is ordered by idleSince.
	idle []*connection
}

// connection implements exchange.
type connection struct {
	net.Conn
	pool      *http1Pool
	socket    *pacedSocket
	reader    *bufio.Reader
	idleSince time.Time
	writeErr  error
}

// openExchange returns an open idle connection or dials a new one.
func (p *http1Pool) openExchange(ctx context.Context, timeout time.Duration) (exchange, error) {
	for reused := p.popIdleConnection(); reused != nil; reused = p.popIdleConnection() {
		if time.Since(reused.idleSince) < maxIdleTime && reused.isOpen() {
			return reused, nil
		}
		reused.abort()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	raw, err := resolver.Default.Dial(ctx, p.dialer, p.address)
	if err != nil {
		return nil, err
	}
	socket := newPacedSocket(raw.(*net.TCPConn))
	dialed := &connection{Conn: socket, socket: socket, pool: p}
	if p.tlsConfig != nil {
		secured := tls.Client(socket, p.tlsConfig)
		if err := secured.HandshakeContext(ctx); err != nil {
			dialed.abort()
			return nil, fmt.Errorf("TLS handshake with %s: %w", p.address, err)
		}
		dialed.Conn = secured
	}
	dialed.reader = bufio.NewReaderSize(dialed.Conn, readBufferByteCount)
	return dialed, nil
}

func (p *http1Pool) popIdleConnection() *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	newest := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return newest
}

// releaseConnection retains a connection whose response was read completely.
func (p *http1Pool) releaseConnection(released *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	released.idleSince = time.Now()
	p.idle = append(p.idle, released)
	if oldest := p.idle[0]; released.idleSince.Sub(oldest.idleSince) > maxIdleTime {
		p.idle = p.idle[1:]
		oldest.abort()
	}
}

func (p *http1Pool) closeConnections() {
	for idle := p.popIdleConnection(); idle != nil; idle = p.popIdleConnection() {
		idle.abort()
	}
}

// isOpen reports whether the peer has neither closed nor written to c.
func (c *connection) isOpen() bool {
	rawSocket, err := c.socket.SyscallConn()
	if err != nil {
		return false
	}
	var peekErr error
	err = rawSocket.Control(func(descriptor uintptr) {
		_, _, peekErr = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	})
	return err == nil && errors.Is(peekErr, syscall.EAGAIN)
}

// abort closes the socket without a TLS alert, which could block. A second call
// has no effect.
func (c *connection) abort() { _ = c.socket.Close() }

// setTimeout limits reads and writes. It fails only on a closed socket, which the
// next read reports.
func (c *connection) setTimeout(timeout time.Duration) { _ = c.SetDeadline(time.Now().Add(timeout)) }

func (c *connection) roundTrip(host string, sent encodedRequest, onFirstByte func()) (*http.Response, error) {
	message := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", sent.path, host, cmp.Or(sent.declaredSize, len(sent.body)))
	for _, header := range sent.headers {
		message = fmt.Appendf(message, "%s: %s\r\n", header[0], header[1])
	}
	// A server may refuse and close before it has read the whole request.
	copiedSize := min(len(sent.body), maxCopiedBodySize)
	_, c.writeErr = c.Write(slices.Concat(message, []byte("\r\n"), sent.body[:copiedSize]))
	if c.writeErr == nil && copiedSize < len(sent.body) {
		_, c.writeErr = c.Write(sent.body[copiedSize:])
	}
	c.paceReads(0)
	if _, err := c.reader.Peek(1); err != nil {
		return nil, cmp.Or(c.writeErr, err)
	}
	onFirstByte()
	return http.ReadResponse(c.reader, nil)
}

func (c *connection) paceReads(interval time.Duration) time.Duration {
	pausedDuration := c.socket.pausedDuration
	c.socket.readInterval, c.socket.pausedDuration = interval, 0
	return pausedDuration
}

func (c *connection) close(isReusable bool) {
	if isReusable && c.writeErr == nil && c.reader.Buffered() == 0 {
		c.pool.releaseConnection(c)
	} else {
		c.abort()
	}
}
