package clock

import "time"

// Deadline passes when either the boot clock or the wall clock reaches it. The
// wall clock covers a hypervisor pause that the boot clock does not count. The
// zero value has passed.
type Deadline struct {
	Start    Reading
	Duration time.Duration
}

// GetRemaining returns the time until d, or 0 if it has passed.
func (d Deadline) GetRemaining(now Reading) time.Duration {
	if d.Duration <= 0 {
		return 0
	}
	return max(d.Duration-max(now.Boot.Sub(d.Start.Boot), now.Wall.Sub(d.Start.Wall)), 0)
}

// HasPassed reports whether now is at or after d.
func (d Deadline) HasPassed(now Reading) bool { return d.GetRemaining(now) == 0 }

// Extend replaces d with other if other is later.
func (d *Deadline) Extend(now Reading, other Deadline) {
	if other.GetRemaining(now) > d.GetRemaining(now) {
		*d = other
	}
}
