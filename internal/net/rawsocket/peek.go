package rawsocket

import (
	"errors"
	"net"
	"syscall"
)

// Input is what the next read of a socket would find.
type Input uint8

const (
	// InputNone is also the state of a connection without a descriptor.
	InputNone Input = iota
	// InputUnread is at least one byte.
	InputUnread
	// InputClosed is the peer's close or reset.
	InputClosed
)

// PeekInput inspects the socket beneath conn without reading or blocking, even during another goroutine's Read.
func PeekInput(conn net.Conn) (input Input) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return PeekInput(conn.NetConn())
	case syscall.Conn:
		raw, _ := conn.SyscallConn() // Fails only for a nil conn.
		input = InputClosed
		_ = raw.Control(func(descriptor uintptr) {
			switch byteCount, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK); {
			case errors.Is(err, syscall.EAGAIN), errors.Is(err, syscall.EINTR):
				input = InputNone
			case err == nil && byteCount > 0:
				input = InputUnread
			}
		})
	}
	return input
}

// NetConn returns the wrapped connection.
func (c *Conn) NetConn() net.Conn { return c.Conn }
