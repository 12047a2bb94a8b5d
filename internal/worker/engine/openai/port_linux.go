package openai

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"
)

// skfAdRandom is SKF_AD_OFF + SKF_AD_RANDOM of linux/filter.h: the offset from which a filter loads a random number.
const skfAdRandom = math.MaxUint32 + 1 - 0x1000 + 56

// excludeLaterListeners makes the kernel give each connection to one of the present listeners, whatever joins them with SO_REUSEPORT.
// It joins their group for an instant, to leave a filter there. That selects a listener by index, and later ones get higher indexes.
func (e portEndpoint) excludeLaterListeners() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		// Connections of the port's earlier server, in TIME_WAIT, would otherwise fail the bind.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Port: e.port, Addr: [4]byte{127, 0, 0, 1}}),
	)
	if errors.Is(err, unix.EADDRINUSE) {
		return nil // The listeners admit no other of this user.
	}
	if err != nil {
		return err
	}
	// A process that another goroutine forks shares the descriptor until its exec, so closing it may not end the listener.
	defer func() { _ = unix.Shutdown(descriptor, unix.SHUT_RDWR) }()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: skfAdRandom},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(len(e.listeners))},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	if err := unix.Listen(descriptor, 1); err != nil {
		return err
	}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}
