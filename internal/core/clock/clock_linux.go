package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBootClock makes a raw system call. An ordinary one wakes the runtime's monitor
// thread, which costs a router more than the admission that reads the clock.
func readBootClock(result *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(result)), 0); errno != 0 {
		return errno
	}
	return nil
}
