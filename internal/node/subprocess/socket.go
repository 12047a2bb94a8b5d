package subprocess

import (
	"net"
	"slices"
)

// SocketID is the kernel's identity of an open socket. A socket that is later
// bound to the same address has another one.
type SocketID uint64

// Listener is a listening TCP socket.
type Listener struct {
	ID      SocketID
	Address net.IP
	Port    int
}

// anyPort makes ListListeners return the sockets of every port.
const anyPort = 0

// ListListeners returns the listening TCP sockets that the tree has open.
func (t *Tree) ListListeners() ([]Listener, error) {
	listeners, err := ListListeners(anyPort)
	sockets := t.ListSockets()
	return slices.DeleteFunc(listeners, func(listener Listener) bool { return !slices.Contains(sockets, listener.ID) }), err
}
