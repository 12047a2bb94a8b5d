package inject

import (
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
)

// skewedClock adds a rate error to both clocks of base, and an offset to its
// wall clock. The boot clock stays continuous when the rate error changes.
type skewedClock struct {
	base clock.Clock

	mutex      sync.RWMutex
	wallOffset time.Duration
	rateError  float64
	// priorDrift is the drift accumulated up to rateChangedAt.
	priorDrift    time.Duration
	rateChangedAt clock.Instant
}

func newSkewedClock(base clock.Clock) *skewedClock { return &skewedClock{base: base} }

func (c *skewedClock) setSkew(wallOffset time.Duration, rateError float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.base.Now().Boot
	c.priorDrift, c.rateChangedAt = c.computeDrift(now), now
	c.wallOffset, c.rateError = wallOffset, rateError
}

// Now implements clock.Clock.
func (c *skewedClock) Now() clock.Reading {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	now := c.base.Now()
	drift := c.computeDrift(now.Boot)
	return clock.Reading{Boot: now.Boot.Add(drift), Wall: now.Wall.Add(drift + c.wallOffset)}
}

func (c *skewedClock) computeDrift(now clock.Instant) time.Duration {
	return c.priorDrift + time.Duration(float64(now.Sub(c.rateChangedAt))*c.rateError)
}
