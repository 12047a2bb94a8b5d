// Package starvation measures the time for which this process could not run, so that
// a failure detector does not count it as a peer's silence.
//
// A deadline on which safety depends, such as that of a lease, must not use it.
package starvation

import (
	"runtime"
	"sync"
	"time"
)

const (
	// tolerance is the lateness of a timer in a healthy process.
	tolerance = 10 * time.Millisecond
	// maxStallCount bounds the history. Older stalls count as running time in Since.
	maxStallCount = 64
)

// Clock stops while the ticks of a detector's own loop are late: during a pause, or a
// wait for a processor or for Go's scheduler. The zero value never stops until its first
// Tick. It is safe for concurrent use.
type Clock struct {
	mutex sync.Mutex
	// lateAt is when the next tick becomes late.
	lateAt time.Time
	// stalls are oldest first, and stalledDuration is the sum of all that there have been.
	stalls          []stall
	stalledDuration time.Duration
}

type stall struct{ start, end time.Time }

// Tick first lets the goroutines run that input has woken, because timers overtake them.
// The next call is due after nextDelay. The caller must hold no mutex.
func (c *Clock) Tick(nextDelay time.Duration) {
	runtime.Gosched()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if stalledDuration := c.getOngoingStall(now); stalledDuration > 0 {
		c.stalls = append(c.stalls[max(len(c.stalls)+1-maxStallCount, 0):], stall{c.lateAt, now})
		c.stalledDuration += stalledDuration
	}
	c.lateAt = now.Add(nextDelay + tolerance)
}

func (c *Clock) getOngoingStall(now time.Time) time.Duration {
	if c.lateAt.IsZero() {
		return 0
	}
	return max(now.Sub(c.lateAt), 0)
}

// Now returns the time less all stalls. It is comparable only with other results of Now.
func (c *Clock) Now() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	return now.Add(-c.stalledDuration - c.getOngoingStall(now))
}

// Since returns the time for which the process has run since start, a result of time.Now.
func (c *Clock) Since(start time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	elapsed := now.Sub(start)
	running := elapsed - min(c.getOngoingStall(now), elapsed)
	for index := len(c.stalls) - 1; index >= 0 && c.stalls[index].end.After(start); index-- {
		past := c.stalls[index]
		running -= min(past.end.Sub(past.start), past.end.Sub(start))
	}
	return running
}

// FindStallStart returns the start of the earliest stall that overlaps the period from start to end.
func (c *Clock) FindStallStart(start, end time.Time) (stallStart time.Time, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, past := range c.stalls {
		if past.end.After(start) && past.start.Before(end) {
			return past.start, true
		}
	}
	return c.lateAt, c.getOngoingStall(end) > 0
}
