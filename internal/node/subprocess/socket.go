package subprocess

import "net"

// SocketID is the kernel's identity of an open socket. A socket that is later
// bound to the same address has another one.
type SocketID uint64

// Listener is a listening TCP socket.
type Listener struct {
	ID      SocketID
	Address net.IP
}
