package rawsocket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes the connections that listener accepts take no more data while about
// byteCount bytes wait to be sent. Bytes in flight do not count, so it does not limit a long path.
func LimitUnsentBytes(listener net.Listener, byteCount int) {
	if tcp, hasDescriptor := listener.(syscall.Conn); hasDescriptor {
		raw, _ := tcp.SyscallConn() // Fails only for a nil listener.
		// The option fails only on a closed socket, which Accept reports.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
		})
	}
}

// GetPeerWindow returns the receive window that the peer has last announced, in bytes, or 0 if it is unknown.
func (c *Conn) GetPeerWindow() (window int) {
	if c.hasDescriptor {
		_ = c.raw.Control(func(descriptor uintptr) { window = getPeerWindow(descriptor) })
	}
	return window
}
