package benchmark

import (
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"sync"
)

// transportPool decides which connection carries each request.
type transportPool struct {
	isHTTP2 bool
	// shared is empty if each HTTP/2 stream needs a connection to itself.
	shared []*http.Transport

	mutex sync.Mutex
	idle  []*http.Transport
}

func newTransportPool(shape workload) *transportPool {
	pool := &transportPool{isHTTP2: shape.isHTTP2}
	sharedCount := shape.sharedConnectionCount
	if !shape.isHTTP2 {
		sharedCount = 1 // It opens a connection for each concurrent request.
	}
	for range sharedCount {
		pool.shared = append(pool.shared, pool.newTransport())
	}
	return pool
}

func (p *transportPool) newTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(!p.isHTTP2)
	protocols.SetHTTP2(p.isHTTP2)
	return &http.Transport{
		MaxIdleConnsPerHost: 1 << 16,
		Protocols:           &protocols,
		// nginx 1.22 has no post-quantum key exchange, which Go prefers.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}},
	}
}

func (p *transportPool) acquireTransport() *http.Transport {
	if len(p.shared) > 0 {
		return p.shared[rand.IntN(len(p.shared))]
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return p.newTransport()
	}
	transport := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return transport
}

func (p *transportPool) releaseTransport(transport *http.Transport) {
	if len(p.shared) == 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idle = append(p.idle, transport)
	}
}

// closeConnections requires that every transport has been released.
func (p *transportPool) closeConnections() {
	for _, transport := range append(p.idle, p.shared...) {
		transport.CloseIdleConnections()
	}
}
