package wan

import (
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/units"
)

// burstDuration is the idle capacity that a bucket saves. It covers the delay
// with which a proxy wakes up, which would otherwise be lost bandwidth.
const burstDuration = 20 * time.Millisecond

// bucket is a lock-free token bucket, kept as a virtual transmission schedule.
type bucket struct {
	bytesPerSecond atomic.Int64 // 0 is unlimited.
	busyUntil      atomic.Int64 // The clock.Instant at which every reserved byte has been transmitted.
	byteCount      atomic.Int64
}

// setRate also drops the schedule, which was computed for the previous rate.
func (b *bucket) setRate(rate units.Bandwidth) {
	if b.bytesPerSecond.Swap(int64(rate)) != int64(rate) {
		b.busyUntil.Store(0)
	}
}

// reserve charges size bytes, and returns when their transmission ends. That can be before now.
func (b *bucket) reserve(now clock.Instant, size int) clock.Instant {
	b.byteCount.Add(int64(size))
	rate := b.bytesPerSecond.Load()
	if rate == 0 {
		return now
	}
	cost := int64(size) * int64(time.Second) / rate
	for {
		previous := b.busyUntil.Load()
		next := max(previous, int64(now.Add(-burstDuration))) + cost
		if b.busyUntil.CompareAndSwap(previous, next) {
			return clock.Instant(next)
		}
	}
}
