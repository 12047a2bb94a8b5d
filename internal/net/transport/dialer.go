// Package transport connects nodes over mutual TLS. A node has one port. ALPN
// selects HTTP or one of the raw protocols, and each handler names the roles
// that may call it.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

const (
	// connectTimeout ends a dial before TCP spaces its attempts by more than 2 s, so
	// that a caller which redials notices the end of a partition within that time.
	connectTimeout   = 4 * time.Second
	handshakeTimeout = 10 * time.Second
	protocolHTTP2    = "h2"
	protocolHTTP1    = "http/1.1"
	// An HTTP/2 connection that is silent for pingInterval gets a ping, and is
	// closed if that has no reply within pingTimeout. This ends connections
	// that a silent partition or a power loss left open.
	pingInterval = 2 * time.Second
	pingTimeout  = 5 * time.Second
	idleTimeout  = 90 * time.Second
)

// Conn is an authenticated connection.
type Conn struct {
	*tls.Conn
	Peer pki.Identity
	// Protocol is the negotiated ALPN name.
	Protocol string
}

// Dialer opens connections to members. It is safe for concurrent use.
type Dialer struct {
	credentials *pki.Credentials
	network     Network
	addressMap  *reload.Value[map[string]string] // Nil without an AddressMapFile.
	// The handshakes of DialStreaming inside this site, and with other sites.
	localHandshakes, remoteHandshakes *handshakeLimiter

	mutex       sync.Mutex
	httpClients map[core.Member]*http.Client
}

// NewDialer returns a Dialer that authenticates with credentials.
func NewDialer(credentials *pki.Credentials, config NetworkConfig) (*Dialer, error) {
	network, err := NewNetwork(config)
	if err != nil {
		return nil, err
	}
	dialer := &Dialer{
		credentials: credentials, network: network, httpClients: map[core.Member]*http.Client{},
		localHandshakes: newHandshakeLimiter(maxHandshakeCount), remoteHandshakes: newHandshakeLimiter(minRemoteHandshakeCount),
	}
	if config.AddressMapFile != "" {
		if dialer.addressMap, err = reload.Open(parseAddressMap, config.AddressMapFile); err != nil {
			return nil, fmt.Errorf("network.address_map_file: %w", err)
		}
	}
	return dialer, nil
}

// Fork returns a Dialer that shares everything with d but the connections of HTTPClient, so that Close ends only its own.
func (d *Dialer) Fork() *Dialer {
	return &Dialer{
		credentials: d.credentials, network: d.network, addressMap: d.addressMap, httpClients: map[core.Member]*http.Client{},
		localHandshakes: d.localHandshakes, remoteHandshakes: d.remoteHandshakes,
	}
}

func parseAddressMap(contents [][]byte) (map[string]string, error) {
	var addresses map[string]string
	err := yamlfile.Decode(contents[0], &addresses)
	return addresses, err
}

// Dial connects to member with one of the ALPN protocols, and checks that the
// peer's certificate has member's name and role, and is not revoked. ctx bounds only the handshake.
func (d *Dialer) Dial(ctx context.Context, member core.Member, protocols ...string) (*Conn, error) {
	return d.DialWithConnectTimeout(ctx, member, connectTimeout, protocols...)
}

// DialWithConnectTimeout is Dial with a timeout for TCP alone. A peer that has accepted the connection is at most slow, and another handshake would make it slower.
func (d *Dialer) DialWithConnectTimeout(ctx context.Context, member core.Member, timeout time.Duration, protocols ...string) (*Conn, error) {
	socket, err := d.connect(ctx, member, timeout)
	if err != nil {
		return nil, err
	}
	return d.runHandshake(ctx, member, socket, wrapSocket(socket), protocols)
}

// DialStreaming is Dial for a protocol whose messages are small and frequent. To another
// site, a write waits while maxUnsentBytes are unsent, so the caller can still discard a backlog.
// A caller may dial hundreds of members at once, whose handshakes take turns.
func (d *Dialer) DialStreaming(ctx context.Context, member core.Member, protocol string) (*Conn, error) {
	socket, err := d.connect(ctx, member, connectTimeout)
	if err != nil {
		return nil, err
	}
	isRemote, limiter, connectedAt := member.Site != d.credentials.Identity().Site, d.localHandshakes, time.Now()
	if isRemote {
		limiter = d.remoteHandshakes
	}
	release, err := limiter.acquireSlot(ctx, member.Site)
	if err != nil {
		_ = socket.Close()
		return nil, newDialError(member, err)
	}
	defer release()
	// The peer's handshakeTimeout has run during the wait.
	if time.Since(connectedAt) > handshakeTimeout/2 {
		_ = socket.Close()
		if socket, err = d.connect(ctx, member, connectTimeout); err != nil {
			return nil, err
		}
	}
	if isRemote {
		limitUnsentBytes(socket)
	}
	return d.runHandshake(ctx, member, socket, rawsocket.Wrap(socket), []string{protocol})
}

// HasWaitingRemoteHandshakes reports whether a call of DialStreaming is waiting for its turn, to another site with which no handshake is open.
func (d *Dialer) HasWaitingRemoteHandshakes() bool { return d.remoteHandshakes.hasWaitingSite() }

func newDialError(member core.Member, cause error) error {
	return fmt.Errorf("connect to %s %s: %w", member.Role, member.Name, cause)
}

func (d *Dialer) connect(ctx context.Context, member core.Member, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, err := d.network.Dial(ctx, d.mapAddress(member.Address))
	if err != nil {
		return nil, newDialError(member, err)
	}
	return socket, nil
}

// runHandshake runs TLS over wrapped, which is socket or its wrapper. It closes socket after an error.
func (d *Dialer) runHandshake(ctx context.Context, member core.Member, socket, wrapped net.Conn, protocols []string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	var peer pki.Identity
	config := d.credentials.NewTLSConfig(protocols...)
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if peer, err = pki.ParseIdentity(state.PeerCertificates[0]); err != nil {
			return err
		}
		if peer.Name != member.Name || peer.Role != member.Role {
			return fmt.Errorf("the peer's certificate is for %s", peer)
		}
		return nil
	}
	connection := tls.Client(wrapped, config)
	err := connection.HandshakeContext(ctx)
	if err == nil {
		d.credentials.CloseOnRevocation(connection, peer)
		err = d.credentials.CheckRevocation(peer)
	}
	if err != nil {
		_ = socket.Close()
		return nil, newDialError(member, err)
	}
	selectCongestionControl(socket, d.credentials.Identity(), peer)
	return &Conn{Conn: connection, Peer: peer, Protocol: connection.ConnectionState().NegotiatedProtocol}, nil
}

func (d *Dialer) mapAddress(advertised string) string {
	if d.addressMap != nil {
		if mapped, ok := d.addressMap.Get()[advertised]; ok {
			return mapped
		}
	}
	return advertised
}

// HTTPClient returns the shared HTTP/2 client for member, and member's base URL.
func (d *Dialer) HTTPClient(member core.Member) (*http.Client, string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	client, ok := d.httpClients[member]
	if !ok {
		client = &http.Client{Transport: &http.Transport{
			ForceAttemptHTTP2: true,
			// Each request would otherwise begin a handshake of its own while a slow one is pending. A full HTTP/2 connection does not count.
			MaxConnsPerHost: 1,
			IdleConnTimeout: idleTimeout,
			HTTP2:           &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
			DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				connection, err := d.Dial(ctx, member, protocolHTTP2)
				if err != nil {
					return nil, err
				}
				return connection.Conn, nil
			},
		}}
		d.httpClients[member] = client
	}
	return client, "https://" + member.Address
}

// Close closes the idle connections of every HTTPClient.
func (d *Dialer) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, client := range d.httpClients {
		client.CloseIdleConnections()
	}
}
