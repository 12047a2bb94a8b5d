package clock

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC includes the time spent asleep.
func readBootClock(result *unix.Timespec) error {
	return unix.ClockGettime(unix.CLOCK_MONOTONIC, result)
}
