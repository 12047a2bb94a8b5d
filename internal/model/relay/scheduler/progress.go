package scheduler

import "time"

const (
	// rateTimeConstant is the time over which a progressMeter averages its rate.
	rateTimeConstant = time.Second
	// lagHorizon is the time to catch up beyond which a counter is far behind. It
	// exceeds the age of the blocks that are merely in flight.
	lagHorizon = 3 * time.Second
	// minLagBlockCount is a lead that is normal at any rate.
	minLagBlockCount = 2 * StripeCount
	// slownessFactor is the ratio of two rates from which one is much slower.
	slownessFactor = 3
)

// progressMeter follows a growing number of blocks. Every decision that depends on
// speed compares such meters, so none needs to know a bandwidth or a block size.
type progressMeter struct {
	count int
	// rate and peakRate are in blocks a second.
	rate, peakRate float64
	updatedAt      time.Duration
}

func (m *progressMeter) setCount(now time.Duration, count int) {
	gain := float64(max(count-m.count, 0))
	m.rate = (m.rate*rateTimeConstant.Seconds() + gain) / (rateTimeConstant + now - m.updatedAt).Seconds()
	m.count, m.peakRate, m.updatedAt = count, max(m.peakRate, m.rate), now
}

func (m *progressMeter) addCount(now time.Duration, gain int) { m.setCount(now, m.count+gain) }

// countWithin returns the blocks that the current rate adds in duration.
func (m *progressMeter) countWithin(duration time.Duration) int {
	return int(m.rate * duration.Seconds())
}

// isFarBehind reports whether m needs more than lagHorizon to reach count.
func (m *progressMeter) isFarBehind(count int) bool {
	return count-m.count > m.countWithin(lagHorizon)+minLagBlockCount
}

func (m *progressMeter) isMuchSlowerThan(rate float64) bool { return slownessFactor*m.rate < rate }
