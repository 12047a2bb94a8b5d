package transport

import (
	"net"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/net/pki"
)

// lossTolerantAlgorithm keeps its rate under random packet loss. At 0.1% loss and
// 250 ms, CUBIC carries about 3 Mbit/s on one connection.
const lossTolerantAlgorithm = "bbr"

// maxUnsentBytes does not count the bytes in flight, so it does not limit the rate.
const maxUnsentBytes = 64 << 10

func limitUnsentBytes(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		// The option fails only on a closed socket, which the next read reports.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// LimitUnsentBytes makes a write wait while maxUnsentBytes are unsent, so that the caller decides what is sent next.
func (c *Conn) LimitUnsentBytes() { limitUnsentBytes(c.NetConn()) }

// selectCongestionControl makes a connection to another site use BBR, if the
// kernel permits that. Inside a site, the system's default stays.
func selectCongestionControl(socket net.Conn, self, peer pki.Identity) {
	if self.Site != peer.Site {
		controlSocket(socket, func(descriptor int) {
			if !strings.HasPrefix(getCongestionControl(descriptor), lossTolerantAlgorithm) {
				setCongestionControl(descriptor, lossTolerantAlgorithm)
			}
		})
	}
}

// IsLossTolerant reports whether this end of c sends with BBR.
func (c *Conn) IsLossTolerant() (isTolerant bool) {
	controlSocket(c.NetConn(), func(descriptor int) {
		isTolerant = strings.HasPrefix(getCongestionControl(descriptor), lossTolerantAlgorithm)
	})
	return isTolerant
}

// CountOutOfOrderPackets returns the number of packets that c has received out of
// order, which rises after each loss. It is 0 where the kernel does not count them.
func (c *Conn) CountOutOfOrderPackets() (count uint32) {
	controlSocket(c.NetConn(), func(descriptor int) { count = countOutOfOrderPackets(descriptor) })
	return count
}

// SetAcknowledgementTimeout makes c fail once the peer's kernel has left sent bytes
// unacknowledged for timeout. Otherwise TCP doubles the interval between retransmissions, and
// resumes up to a partition's length after its end. It does nothing outside Linux.
func (c *Conn) SetAcknowledgementTimeout(timeout time.Duration) {
	controlSocket(c.NetConn(), func(descriptor int) { setAcknowledgementTimeout(descriptor, timeout) })
}

// controlSocket calls operation with the descriptor of socket, unless it has none or is closed.
func controlSocket(socket net.Conn, operation func(descriptor int)) {
	if systemSocket, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		if raw, err := systemSocket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { operation(int(descriptor)) })
		}
	}
}
