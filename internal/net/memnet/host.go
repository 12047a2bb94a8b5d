package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	firstEphemeralPort = 32768
	ephemeralPortCount = 1<<16 - firstEphemeralPort
)

// Host is one machine of a Network. It implements transport.Network.
type Host struct {
	network *Network
	ip      netip.Addr
	site    core.SiteName

	listeners      map[uint16]*listener
	allocatedCount int
}

// GetAddress returns the host:port of port on h.
func (h *Host) GetAddress(port uint16) string { return netip.AddrPortFrom(h.ip, port).String() }

func (h *Host) allocatePort() uint16 {
	h.allocatedCount++
	return uint16(firstEphemeralPort + h.allocatedCount%ephemeralPortCount)
}

func (h *Host) newTCPAddr(port uint16) *net.TCPAddr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.ip, port))
}

// Listen binds a result of GetAddress. Port 0 selects a free port.
func (h *Host) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	port := parsed.Port()
	switch {
	case err != nil:
	case parsed.Addr() != h.ip:
		err = syscall.EADDRNOTAVAIL
	case h.listeners[port] != nil:
		err = syscall.EADDRINUSE
	case port == 0:
		port = h.allocatePort()
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(parsed), Err: err}
	}
	h.listeners[port] = &listener{host: h, port: port, changed: sync.NewCond(&h.network.mutex)}
	return h.listeners[port], nil
}

// Dial connects to an IP address and port, which takes one round trip. The result is a *Conn.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	parsed, err := netip.ParseAddrPort(address)
	var conn *Conn
	if err == nil {
		conn, err = h.connect(ctx, parsed)
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(parsed), Err: err}
	}
	return conn, nil
}

// DialContext is Dial with the signature that http.Transport needs.
func (h *Host) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return h.Dial(ctx, address)
}

func (h *Host) connect(ctx context.Context, address netip.AddrPort) (*Conn, error) {
	remote, err := h.completeRoundTrip(ctx, address.Addr())
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	bound := remote.listeners[address.Port()]
	if bound == nil {
		return nil, syscall.ECONNREFUSED
	}
	changed := sync.NewCond(&h.network.mutex)
	dialed := &Conn{host: h, port: h.allocatePort(), changed: changed}
	accepted := &Conn{host: remote, port: bound.port, changed: changed, peer: dialed}
	dialed.peer = accepted
	h.network.connections[dialed], h.network.connections[accepted] = struct{}{}, struct{}{}
	bound.backlog = append(bound.backlog, accepted)
	bound.changed.Broadcast()
	return dialed, nil
}

// completeRoundTrip waits until the host that has ip is reachable, and for the round trip to it.
func (h *Host) completeRoundTrip(ctx context.Context, ip netip.Addr) (*Host, error) {
	network := h.network
	for ctx.Err() == nil {
		network.mutex.Lock()
		remote, healed := network.hosts[ip], network.healed
		if remote == nil {
			network.mutex.Unlock()
			return nil, syscall.EHOSTUNREACH
		}
		isBlocked := network.isBlocked(h, remote) || network.isBlocked(remote, h)
		roundTrip := 2 * network.getLink(h.site, remote.site).Latency
		network.mutex.Unlock()
		if !isBlocked {
			return remote, backoff.Sleep(ctx, roundTrip)
		}
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// ResetConnections aborts each connection of h, as a firewall or a restarted machine does.
// Both ends get ECONNRESET, the remote one as soon as it is reachable.
func (h *Host) ResetConnections() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for conn := range h.network.connections {
		if conn.host == h {
			conn.isAborted = true
			conn.sendReset()
		}
	}
}

// listener completes connections before Accept, as a kernel does. One that is never
// accepted from therefore behaves as a frozen process.
type listener struct {
	host     *Host
	port     uint16
	changed  *sync.Cond
	backlog  []*Conn
	isClosed bool
}

func (l *listener) Addr() net.Addr { return l.host.newTCPAddr(l.port) }

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 && !l.isClosed {
		l.changed.Wait()
	}
	if l.isClosed {
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	l.isClosed = true
	delete(l.host.listeners, l.port)
	for _, unaccepted := range l.backlog {
		unaccepted.isClosed = true
		unaccepted.sendReset()
	}
	l.changed.Broadcast()
	return nil
}
