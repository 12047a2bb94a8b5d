package clock

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC includes the time spent asleep.
const bootClockID = unix.CLOCK_MONOTONIC
