package rawsocket

import (
	"errors"
	"net/netip"
	"syscall"
)

// macOS supports system calls only through its C library, so these are the ordinary ones.

func receiveBytes(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return convertError(syscall.Read(int(descriptor), buffer))
}

func sendBytes(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return convertError(syscall.Write(int(descriptor), data))
}

func convertError(byteCount int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return byteCount, errno
}

func getPeerWindow(uintptr) int { return 0 }

func acceptDescriptor(uintptr) (descriptor int, source netip.Addr) { return -1, source }
