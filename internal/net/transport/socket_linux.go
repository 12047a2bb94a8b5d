package transport

import (
	"errors"
	"syscall"
	"time"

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

// setCongestionControl leaves the algorithm unchanged if name is not loaded or not
// in net.ipv4.tcp_allowed_congestion_control.
func setCongestionControl(descriptor int, name string) {
	_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func getCongestionControl(descriptor int) string {
	name, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name
}

func countOutOfOrderPackets(descriptor int) uint32 {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return info.Rcv_ooopack
}

func setAcknowledgementTimeout(descriptor int, timeout time.Duration) {
	// The option fails only on a closed socket, which the next read reports.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
