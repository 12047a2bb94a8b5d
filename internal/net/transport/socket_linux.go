package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasLowWaterMark means that lowering SO_RCVLOWAT wakes a waiting reader, and that
// raising it enlarges the receive buffer to match.
const hasLowWaterMark = true

// deferPortSelection makes the kernel choose the source port at connect
// instead of at bind, so that connections to different peers share ports.
func deferPortSelection(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionErr)
}
