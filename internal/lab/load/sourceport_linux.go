package load

import (
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// enableAllSourcePorts lets connect choose among all ephemeral ports. By default Linux
// scans every even port before any odd one, so beyond about 14,000 connections to one
// router each connect costs 40 times as much. See journal/full-size.md.
func enableAllSourcePorts(_, _ string, socket syscall.RawConn) error {
	// The high 16 bits are the upper bound, and the kernel intersects the range with its own.
	const unrestrictedRange = ^math.MaxUint16
	return socket.Control(func(descriptor uintptr) {
		// A kernel without the option keeps the slower scan.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, unrestrictedRange)
	})
}
