package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	readBufferByteCount = 2 << 10
	// maxIdleTime is below any server's idle timeout, so that a request never
	// races with the server's close.
	maxIdleTime = 5 * time.Second
	// minHealthCheckTimeout leaves time for a handshake over a wide-area link.
	minHealthCheckTimeout = time.Second
)

// endpoint is one router's client address, with its idle connections.
//
// http.Transport would add two goroutines and 8 KiB of buffers to each stream,
// and would hide when a request's first byte is written.
type endpoint struct {
	url       *url.URL
	address   string
	tlsConfig *tls.Config
	// isWithdrawn is set while the latest health check has failed.
	isWithdrawn atomic.Bool

	mutex sync.Mutex
	// idle is ordered by idleSince.
	idle []*connection
}

type connection struct {
	net.Conn
	socket    *pacedSocket
	reader    *bufio.Reader
	idleSince time.Time
}

func newEndpoint(rawURL string, tlsConfig *tls.Config) (*endpoint, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return nil, fmt.Errorf("parse URL: %w", err)
	}
	if (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" || len(parsed.Path) > 1 {
		return nil, fmt.Errorf("URL is %q, expected http://HOST:PORT or https://HOST:PORT", rawURL)
	}
	created := &endpoint{url: parsed, address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))}
	if parsed.Scheme == "https" {
		created.tlsConfig = cmp.Or(tlsConfig.Clone(), &tls.Config{MinVersion: tls.VersionTLS12})
		created.tlsConfig.ServerName = cmp.Or(created.tlsConfig.ServerName, parsed.Hostname())
		created.tlsConfig.NextProtos = []string{"http/1.1"}
	}
	return created, nil
}

// acquireConnection returns an open idle connection or dials a new one.
func (e *endpoint) acquireConnection(ctx context.Context, timeout time.Duration) (*connection, error) {
	for reused := e.popIdleConnection(); reused != nil; reused = e.popIdleConnection() {
		if time.Since(reused.idleSince) < maxIdleTime && reused.isOpen() {
			return reused, nil
		}
		reused.abort()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	dialer := net.Dialer{KeepAlive: -1, Control: enableAllSourcePorts}
	raw, err := dialer.DialContext(ctx, "tcp", e.address)
	if err != nil {
		return nil, err
	}
	socket := &pacedSocket{TCPConn: raw.(*net.TCPConn)}
	dialed := &connection{Conn: socket, socket: socket}
	if e.tlsConfig != nil {
		secured := tls.Client(socket, e.tlsConfig)
		if err := secured.HandshakeContext(ctx); err != nil {
			dialed.abort()
			return nil, fmt.Errorf("TLS handshake with %s: %w", e.address, err)
		}
		dialed.Conn = secured
	}
	dialed.reader = bufio.NewReaderSize(dialed.Conn, readBufferByteCount)
	return dialed, nil
}

func (e *endpoint) popIdleConnection() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle) == 0 {
		return nil
	}
	newest := e.idle[len(e.idle)-1]
	e.idle = e.idle[:len(e.idle)-1]
	return newest
}

// releaseConnection retains a connection whose response was read completely.
func (e *endpoint) releaseConnection(released *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	released.idleSince = time.Now()
	e.idle = append(e.idle, released)
	if oldest := e.idle[0]; released.idleSince.Sub(oldest.idleSince) > maxIdleTime {
		e.idle = e.idle[1:]
		oldest.abort()
	}
}

func (e *endpoint) closeIdleConnections() {
	for idle := e.popIdleConnection(); idle != nil; idle = e.popIdleConnection() {
		idle.abort()
	}
}

// runHealthChecks polls /readyz until ctx ends. An interval of 0 disables it.
func (e *endpoint) runHealthChecks(ctx context.Context, interval time.Duration) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: e.tlsConfig}, Timeout: max(interval, minHealthCheckTimeout)}
	defer client.CloseIdleConnections()
	for interval > 0 && backoff.Sleep(ctx, interval) == nil {
		if isReady := e.checkReadiness(ctx, client); ctx.Err() == nil {
			e.isWithdrawn.Store(!isReady)
		}
	}
}

func (e *endpoint) checkReadiness(ctx context.Context, client *http.Client) bool {
	check, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url.JoinPath("readyz").String(), http.NoBody)
	if err != nil {
		return false
	}
	response, err := client.Do(check)
	if err != nil {
		return false
	}
	_, err = io.Copy(io.Discard, response.Body)
	return errors.Join(err, response.Body.Close()) == nil && response.StatusCode == http.StatusOK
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
