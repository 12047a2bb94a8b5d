package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBootClock makes a raw system call, because unix.ClockGettime would wake the
// runtime's monitor thread for each admitted request (journal/router-cpu.md).
func readBootClock() (boot unix.Timespec, err error) {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&boot)), 0); errno != 0 {
		err = errno
	}
	return boot, err
}
