package clock

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC includes the time spent asleep.
func readBootClock() (boot unix.Timespec, err error) {
	err = unix.ClockGettime(unix.CLOCK_MONOTONIC, &boot)
	return boot, err
}
