package rawsocket

import (
	"net"
	"net/netip"
	"os"
	"syscall"
)

// Acceptor accepts connections of which many may be rejected. After a rejection it takes waiting
// connections as bare descriptors, which saves each further rejection eight system calls.
// It is not safe for concurrent use.
type Acceptor struct {
	listener net.Listener
	// raw is nil for a listener without a descriptor.
	raw         syscall.RawConn
	hasRejected bool
}

// NewAcceptor does not take ownership of listener.
func NewAcceptor(listener net.Listener) *Acceptor {
	acceptor := &Acceptor{listener: listener}
	if tcp, hasDescriptor := listener.(syscall.Conn); hasDescriptor {
		acceptor.raw, _ = tcp.SyscallConn() // Fails only for a nil listener.
	}
	return acceptor
}

// Pending is an accepted connection. The caller must call either Open or Reject.
type Pending struct {
	// Source is the client's IP address, or the zero value if it has none.
	Source   netip.Addr
	acceptor *Acceptor
	// descriptor is valid if conn is nil.
	conn       net.Conn
	descriptor int
}

// Accept blocks as net.Listener's does.
func (a *Acceptor) Accept() (Pending, error) {
	pending := Pending{acceptor: a, descriptor: -1}
	if a.hasRejected && a.raw != nil {
		// listener.Accept reports any lasting error.
		_ = a.raw.Control(func(listener uintptr) { pending.descriptor, pending.Source = acceptDescriptor(listener) })
	}
	if pending.descriptor >= 0 {
		return pending, nil
	}
	conn, err := a.listener.Accept()
	if err != nil {
		return Pending{}, err
	}
	address, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	pending.conn, pending.Source = conn, address.Addr().Unmap().WithZone("")
	return pending, nil
}

// Open fails if the client has reset the connection, or the process has no free descriptor.
func (p Pending) Open() (net.Conn, error) {
	p.acceptor.hasRejected = false
	if p.conn != nil {
		return p.conn, nil
	}
	file := os.NewFile(uintptr(p.descriptor), "accepted")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err == nil && conn.RemoteAddr() == nil {
		_ = conn.Close()
		return nil, syscall.ECONNRESET
	}
	return conn, err
}

// Reject sends response, which must fit an empty socket buffer, and closes the connection.
func (p Pending) Reject(response []byte) {
	p.acceptor.hasRejected = true
	if p.conn != nil {
		_, _ = p.conn.Write(response)
		_ = p.conn.Close()
		return
	}
	if len(response) > 0 {
		_, _ = sendBytes(uintptr(p.descriptor), response)
	}
	_ = syscall.Close(p.descriptor)
}
