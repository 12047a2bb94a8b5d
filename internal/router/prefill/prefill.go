// Package prefill estimates what a prompt costs the engines of a site, from one
// router's own requests. It has no I/O and reads no clock.
package prefill

import (
	"math"
	"sync"
	"time"
)

const (
	// BytesPerToken converts between a body's size and its tokens where the engine has not reported them.
	BytesPerToken = 4
	// sampleDecay weights about the last 256 samples.
	sampleDecay = 1 - 1.0/256
	// backlogTimeConstant is the period over which GetMeanBacklog averages.
	backlogTimeConstant = 15 * time.Second
	// minCachedShare of the prompts' tokens shows that the engines have a prefix cache.
	minCachedShare = 0.02
	// maxCachedShare bounds the extrapolation from cached prompts to uncached ones.
	maxCachedShare = 0.95
)

// Estimate is a snapshot of a Meter. The zero value says that prefill is free.
type Estimate struct {
	// TokenInterval is also the least time to a first token.
	TokenInterval time.Duration
	// MeanDuration is that of a mean prompt without a cache.
	MeanDuration time.Duration
	// CachedShare is the part of the prompts' tokens that the engines find in their prefix caches.
	CachedShare    float64
	secondsPerByte float64
}

// HasPrefixCache reports whether an engine is likely to keep a prompt that it has read.
func (e Estimate) HasPrefixCache() bool { return e.CachedShare >= minCachedShare }

// GetDuration returns the time for which byteCount uncached bytes of prompts occupy an engine.
func (e Estimate) GetDuration(byteCount int) time.Duration {
	return time.Duration(e.secondsPerByte * float64(byteCount) * float64(time.Second))
}

// ratio is the quotient of two sums in which older samples count less.
type ratio struct{ numerator, denominator float64 }

func (r *ratio) addSample(numerator, denominator float64) {
	r.numerator, r.denominator = r.numerator*sampleDecay+numerator, r.denominator*sampleDecay+denominator
}

func (r ratio) getValue() float64 {
	if r.denominator == 0 {
		return 0
	}
	return r.numerator / r.denominator
}

// Meter is safe for concurrent use. The zero value has no samples.
type Meter struct {
	mutex sync.Mutex
	// latency and promptSize have the same samples.
	latency, promptSize, tokenInterval, cachedShare ratio
	// waitSeconds is the sum of the times in prefill or in its queue, decayed until waitUpdatedAt.
	waitSeconds   float64
	waitUpdatedAt time.Time
	startedAt     time.Time
}

// RecordFirstToken adds a new stream of byteCount bytes. wasDelayed means that it waited
// behind another prompt of this router or for the router's processors, so that latency overstates its own cost.
func (m *Meter) RecordFirstToken(now time.Time, byteCount int, latency time.Duration, wasDelayed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.startedAt.IsZero() {
		m.startedAt = now
	}
	m.waitSeconds, m.waitUpdatedAt = m.getWaitSecondsLocked(now)+max(latency.Seconds()-m.tokenInterval.getValue(), 0), now
	if !wasDelayed {
		m.latency.addSample(latency.Seconds(), 1)
		m.promptSize.addSample(float64(byteCount), 1)
	}
}

// RecordDecoding adds intervalCount intervals between tokens, which took duration together.
func (m *Meter) RecordDecoding(intervalCount int, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tokenInterval.addSample(duration.Seconds(), float64(intervalCount))
}

// RecordUsage adds an engine's counts for one prompt.
func (m *Meter) RecordUsage(promptTokenCount, cachedTokenCount uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cachedShare.addSample(float64(cachedTokenCount), float64(promptTokenCount))
}

// GetEstimate errs high, because samples include the wait behind other routers' prompts.
func (m *Meter) GetEstimate() Estimate {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	cachedShare := m.cachedShare.getValue()
	meanSeconds := max(m.latency.getValue()-m.tokenInterval.getValue(), 0) / (1 - min(cachedShare, maxCachedShare))
	return Estimate{
		TokenInterval:  time.Duration(m.tokenInterval.getValue() * float64(time.Second)),
		MeanDuration:   time.Duration(meanSeconds * float64(time.Second)),
		CachedShare:    cachedShare,
		secondsPerByte: meanSeconds / max(m.promptSize.getValue(), 1),
	}
}

// GetMeanBacklog returns the recent mean number of new streams that are in a prefill or wait for one.
func (m *Meter) GetMeanBacklog(now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The weights of a young meter sum to less than the time constant.
	age := max(now.Sub(m.startedAt), time.Second)
	return m.getWaitSecondsLocked(now) / (backlogTimeConstant.Seconds() * (1 - computeDecay(age)))
}

func (m *Meter) getWaitSecondsLocked(now time.Time) float64 {
	return m.waitSeconds * computeDecay(now.Sub(m.waitUpdatedAt))
}

func computeDecay(elapsed time.Duration) float64 {
	return math.Exp(-max(elapsed, 0).Seconds() / backlogTimeConstant.Seconds())
}
