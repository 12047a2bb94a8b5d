package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/net/resolver"
)

// streamsPerConnection is the lowest limit that RFC 9113 recommends to servers.
const streamsPerConnection = 100

// http2Pool shares HTTP/2 connections between requests. A request joins a
// connection that is still being dialed, so a burst dials only as many as it fills.
type http2Pool struct {
	scheme, address string
	transport       *http.Transport

	mutex       sync.Mutex
	connections []*sharedConnection
}

type sharedConnection struct {
	// dialed is closed once client or dialErr is set.
	dialed  chan struct{}
	client  *http.ClientConn
	dialErr error
	// streamCount and isRetired are guarded by http2Pool.mutex. A retired connection
	// gets no new stream, and closes with its last one.
	streamCount int
	isRetired   bool
}

func newHTTP2Pool(scheme, address string, tlsConfig *tls.Config, dialer *net.Dialer) *http2Pool {
	transport := &http.Transport{DialContext: resolver.Default.NewDialFunc(dialer), TLSClientConfig: tlsConfig.Clone(), Protocols: new(http.Protocols), DisableCompression: true}
	if tlsConfig == nil {
		transport.Protocols.SetUnencryptedHTTP2(true)
	} else {
		transport.Protocols.SetHTTP2(true)
		transport.TLSClientConfig.NextProtos = []string{"h2"}
	}
	return &http2Pool{scheme: scheme, address: address, transport: transport}
}

func (p *http2Pool) openExchange(ctx context.Context, timeout time.Duration) (exchange, error) {
	shared, isNew := p.reserveStream()
	if isNew {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		shared.client, shared.dialErr = p.transport.NewClientConn(ctx, p.scheme, p.address)
		close(shared.dialed)
	}
	<-shared.dialed
	if shared.dialErr != nil {
		p.releaseStream(shared, true)
		return nil, shared.dialErr
	}
	stream := &http2Stream{pool: p, shared: shared}
	stream.ctx, stream.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	stream.timer = time.AfterFunc(timeout, func() { stream.cancel(os.ErrDeadlineExceeded) })
	return stream, nil
}

func (p *http2Pool) reserveStream() (shared *sharedConnection, isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, candidate := range p.connections {
		if !candidate.isRetired && candidate.streamCount < streamsPerConnection && candidate.acceptsStreams() {
			candidate.streamCount++
			return candidate, false
		}
	}
	shared = &sharedConnection{dialed: make(chan struct{}), streamCount: 1}
	p.connections = append(p.connections, shared)
	return shared, true
}

// acceptsStreams is false after GOAWAY, after a close and at the server's stream limit.
func (c *sharedConnection) acceptsStreams() bool {
	select {
	case <-c.dialed:
		return c.dialErr == nil && c.client.Available() > 0
	default:
		return true
	}
}

func (p *http2Pool) releaseStream(shared *sharedConnection, hasFailed bool) {
	p.mutex.Lock()
	shared.streamCount--
	shared.isRetired = shared.isRetired || hasFailed
	isUnused := shared.isRetired && shared.streamCount == 0
	if isUnused {
		p.connections = slices.DeleteFunc(p.connections, func(other *sharedConnection) bool { return other == shared })
	}
	p.mutex.Unlock()
	if isUnused && shared.client != nil {
		_ = shared.client.Close()
	}
}

func (p *http2Pool) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, shared := range p.connections {
		_ = shared.client.Close()
	}
	p.connections = nil
}

// http2Stream implements exchange.
type http2Stream struct {
	pool   *http2Pool
	shared *sharedConnection
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
	// body is nil until the response's headers have arrived.
	body io.ReadCloser
}

func (s *http2Stream) roundTrip(host string, sent encodedRequest, onFirstByte func()) (*http.Response, error) {
	message, err := http.NewRequestWithContext(s.ctx, http.MethodPost, s.pool.scheme+"://"+host+sent.path, bytes.NewReader(sent.body))
	if err != nil {
		return nil, err
	}
	if sent.declaredSize > 0 {
		stalled, _ := io.Pipe()
		context.AfterFunc(s.ctx, func() { _ = stalled.Close() })
		message.Body, message.ContentLength = io.NopCloser(io.MultiReader(message.Body, stalled)), int64(sent.declaredSize)
	}
	for _, header := range sent.headers {
		message.Header.Set(header[0], header[1])
	}
	response, err := s.shared.client.RoundTrip(message)
	if err != nil {
		return nil, cmp.Or(context.Cause(s.ctx), err)
	}
	onFirstByte()
	s.body, response.Body = response.Body, io.NopCloser(s)
	if response.ProtoMajor != 2 {
		return nil, fmt.Errorf("%s answered with %s, expected HTTP/2", s.pool.address, response.Proto)
	}
	return response, nil
}

// Read reads the response's body, and reports a timeout as such.
func (s *http2Stream) Read(buffer []byte) (int, error) {
	byteCount, err := s.body.Read(buffer)
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(s.ctx), err)
	}
	return byteCount, err
}

func (s *http2Stream) setTimeout(timeout time.Duration) { s.timer.Reset(timeout) }

// paceReads does not pause, because one read of the socket already serves many streams.
func (*http2Stream) paceReads(time.Duration) time.Duration { return 0 }

func (s *http2Stream) abort() { s.cancel(nil) }

// close retires the connection if no response arrived, because its peer may have crashed silently.
func (s *http2Stream) close(bool) {
	s.timer.Stop()
	s.abort()
	if s.body != nil {
		_ = s.body.Close()
	}
	s.pool.releaseStream(s.shared, s.body == nil)
}
