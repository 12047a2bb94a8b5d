// Package clock reads a monotonic clock that keeps running while the machine
// is suspended. Go's own monotonic clock stops then, so it cannot bound a lease.
package clock

import (
	"fmt"
	"time"
)

// Instant is nanoseconds since one machine's boot. Instants of different
// machines are not comparable.
type Instant int64

// Add returns the Instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Reading is the boot clock and the wall clock, sampled together.
type Reading struct {
	Boot Instant
	// Wall has no monotonic component, so differences show steps of the wall clock.
	Wall time.Time
}

// Clock is a source of Readings. It is safe for concurrent use.
type Clock interface {
	Now() Reading
}

// System is the machine's Clock.
type System struct{}

// Now implements Clock.
func (System) Now() Reading {
	boot, err := readBootClock()
	if err != nil {
		panic(fmt.Errorf("read boot clock: %w", err))
	}
	return Reading{Boot: Instant(boot.Nano()), Wall: time.Now().Round(0)}
}

// Virtual is the Clock of a testing/synctest bubble, where the boot clock would not advance
// with timers. It derives both readings from package time, so it cannot bound a real lease.
type Virtual struct{}

// Now implements Clock.
func (Virtual) Now() Reading {
	now := time.Now().Round(0)
	return Reading{Boot: Instant(now.UnixNano()), Wall: now}
}
