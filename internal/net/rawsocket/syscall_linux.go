package rawsocket

import (
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// recvfrom and sendto skip the file layer that read and write pass through.

func receiveBytes(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return callSocket(syscall.SYS_RECVFROM, descriptor, buffer, 0)
}

func sendBytes(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return callSocket(syscall.SYS_SENDTO, descriptor, data, syscall.MSG_NOSIGNAL)
}

func callSocket(trap, descriptor uintptr, buffer []byte, flags uintptr) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	return int(byteCount), errno
}

// getPeerWindow returns 0 before Linux 5.4. unix.GetsockoptTCPInfo would wake the runtime's monitor thread (journal/overload.md).
func getPeerWindow(descriptor uintptr) int {
	var info unix.TCPInfo
	infoSize := uint32(unix.SizeofTCPInfo)
	_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&infoSize)), 0)
	if errno != 0 {
		return 0
	}
	return int(info.Snd_wnd)
}

// acceptDescriptor returns a negative descriptor if no connection waits, or after an error.
func acceptDescriptor(listener uintptr) (descriptor int, source netip.Addr) {
	descriptor, address, err := syscall.Accept4(int(listener), syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK)
	if err != nil {
		return -1, source
	}
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		source = netip.AddrFrom4(address.Addr)
	case *syscall.SockaddrInet6:
		source = netip.AddrFrom16(address.Addr).Unmap()
	}
	return descriptor, source
}
