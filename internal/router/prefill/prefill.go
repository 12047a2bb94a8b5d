// Package prefill estimates what a prompt costs the engines of a site, from one
// router's own requests. It has no I/O and reads no clock.
package prefill

import (
	"math"
	"sync"
	"time"
)

const (
	// sampleDecay weights about the last 256 samples.
	sampleDecay = 1 - 1.0/256
	// backlogTimeConstant is the period over which GetMeanBacklog averages.
	backlogTimeConstant = 15 * time.Second
	// minCachedShare of the prompts' tokens shows that the engines have a prefix cache.
	minCachedShare = 0.02
	// maxCachedShare bounds the extrapolation from cached prompts to uncached ones.
	maxCachedShare = 0.95
	// Backlogs of together minMeasuredPromptCount prompts show how much prompts delay each other.
	minMeasuredPromptCount = 8
	// minSizeDeviation is the standard deviation of the prompts' sizes, relative to their mean, below which they say little about the time for each byte.
	minSizeDeviation = 0.1
	// errorDeviationCount is the standard errors by which a prompt may take longer than its regression says.
	errorDeviationCount = 2
	// delayFactor makes up for unstreamed prompts and late reports, which lengthen the latency without a backlog too.
	delayFactor = 3
)

// Estimate is a snapshot of a Meter. The zero value says that prefill is free.
type Estimate struct {
	TokenInterval time.Duration
	// FixedDuration is the time to the first token of an empty prompt.
	FixedDuration time.Duration
	// MeanDuration is that of a mean prompt without a cache.
	MeanDuration time.Duration
	// MeanDelay is the part of MeanDuration for which that prompt delays others. An engine may prefill several at once.
	MeanDelay time.Duration
	// Until HasMeasuredDelay is set, MeanDelay equals MeanDuration.
	HasMeasuredDelay bool
	// CachedShare is the part of the prompts' tokens that the engines find in their prefix caches.
	CachedShare float64
	// DelayShare is MeanDelay as a share of MeanDuration.
	DelayShare     float64
	secondsPerByte float64
}

// HasPrefixCache reports whether an engine is likely to keep a prompt that it has read.
func (e Estimate) HasPrefixCache() bool { return e.CachedShare >= minCachedShare }

// GetDuration returns the time in which an engine prefills byteCount uncached bytes of prompts.
func (e Estimate) GetDuration(byteCount int) time.Duration {
	return time.Duration(e.secondsPerByte * float64(byteCount) * float64(time.Second))
}

// GetDelay returns the part of GetDuration for which those prompts delay others.
func (e Estimate) GetDelay(byteCount int) time.Duration {
	return time.Duration(float64(e.GetDuration(byteCount)) * e.DelayShare)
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
	// These are the moments of the samples that started on an idle engine.
	latency, promptSize, cachedSize, squaredSize, squaredLatency, sizeLatencyProduct ratio
	tokenInterval, cachedShare                                                       ratio
	// delayShare has the samples that started behind other prompts.
	delayShare ratio
	// recentByteCount is the sum of the samples' ByteCount, decayed until updatedAt.
	recentByteCount float64
	updatedAt       time.Time
	startedAt       time.Time
}

// Backlog is the streamed prompts without a first token that an engine has when another starts.
type Backlog struct {
	// ByteCount is the uncached part of those prompts.
	PromptCount, ByteCount int
	NewestAge              time.Duration
}

// Sample is the first token of a new stream.
type Sample struct {
	// ByteCount is the part of the prompt that the engine had to prefill, and CachedByteCount the rest.
	ByteCount, CachedByteCount int
	Latency                    time.Duration
	Backlog                    Backlog
	// IsRouterSaturated means that Latency includes a wait for the router's processors.
	IsRouterSaturated bool
}

// RecordFirstToken adds sample.
func (m *Meter) RecordFirstToken(now time.Time, sample Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.startedAt.IsZero() {
		m.startedAt = now
	}
	m.recentByteCount, m.updatedAt = m.getRecentByteCountLocked(now)+float64(sample.ByteCount), now
	switch {
	case sample.IsRouterSaturated:
	case sample.Backlog.PromptCount == 0:
		size, seconds := float64(sample.ByteCount), sample.Latency.Seconds()
		m.latency.addSample(seconds, 1)
		m.promptSize.addSample(size, 1)
		m.cachedSize.addSample(float64(sample.CachedByteCount), 1)
		m.squaredSize.addSample(size*size, 1)
		m.squaredLatency.addSample(seconds*seconds, 1)
		m.sizeLatencyProduct.addSample(size*seconds, 1)
	default:
		m.recordDelayLocked(sample)
	}
}

// recordDelayLocked compares the delay of sample with the least that it would have on an engine that prefills one prompt at a time.
// Both depend on the sizes of the prompts: those vary by more than the delay, and a router chooses the engines whose backlog is small.
func (m *Meter) recordDelayLocked(sample Sample) {
	secondsPerByte := m.getPromptSecondsLocked() / max(m.promptSize.getValue(), 1)
	promptSeconds := secondsPerByte * float64(sample.Backlog.ByteCount) / float64(sample.Backlog.PromptCount)
	serialSeconds := max(promptSeconds-sample.Backlog.NewestAge.Seconds(), float64(sample.Backlog.PromptCount-1)*promptSeconds-m.getFixedSecondsLocked())
	// A worker reports a short prompt with its next tokens, so the backlog is half a token interval old.
	if serialSeconds -= m.tokenInterval.getValue() / 2; serialSeconds > 0 {
		m.delayShare.addSample(sample.Latency.Seconds()-m.getFixedSecondsLocked()-secondsPerByte*float64(sample.ByteCount), serialSeconds)
	}
}

// getPromptSecondsLocked returns the prefill time of a mean prompt, with the cache that it had.
func (m *Meter) getPromptSecondsLocked() float64 {
	return max(m.latency.getValue()-m.getFixedSecondsLocked(), 0)
}

// getFixedSecondsLocked returns the time to the first token of an empty prompt: the intercept of a linear regression of the latency
// on the size. It exceeds a token interval only by as much as the regression's error allows, so not if all prompts have about one size.
func (m *Meter) getFixedSecondsLocked() float64 {
	size, latency := m.promptSize.getValue(), m.latency.getValue()
	variance, minVariance := m.squaredSize.getValue()-size*size, max(minSizeDeviation*minSizeDeviation*size*size, 1)
	covariance := max(m.sizeLatencyProduct.getValue()-size*latency, 0)
	intercept, limit := max(latency-covariance/max(variance, minVariance)*size, 0), m.tokenInterval.getValue()
	if sampleCount := m.latency.denominator; variance > minVariance && sampleCount > minMeasuredPromptCount {
		residualVariance := max(m.squaredLatency.getValue()-latency*latency-covariance*covariance/variance, 0)
		limit = max(limit, intercept-errorDeviationCount*size*math.Sqrt(residualVariance/variance/sampleCount))
	}
	return min(intercept, limit)
}

// RecordDecoding adds intervalCount intervals between tokens, which took duration together.
func (m *Meter) RecordDecoding(intervalCount int, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.tokenInterval.denominator == 0 {
		m.delayShare = ratio{} // Its samples took the whole latency of a first token for prefill.
	}
	m.tokenInterval.addSample(duration.Seconds(), float64(intervalCount))
}

// RecordUsage adds an engine's counts for one prompt.
func (m *Meter) RecordUsage(promptTokenCount, cachedTokenCount uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cachedShare.addSample(float64(cachedTokenCount), float64(promptTokenCount))
}

// GetEstimate errs high, because samples include the wait behind prompts that their Backlog lacks.
func (m *Meter) GetEstimate() Estimate {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	promptSeconds, uncachedSize := m.getPromptSecondsLocked(), m.promptSize.getValue()
	wholeSize := max(uncachedSize+m.cachedSize.getValue(), 1)
	meanSeconds := promptSeconds / max(uncachedSize/wholeSize, 1-maxCachedShare)
	delayShare, hasMeasuredDelay := 1.0, m.delayShare.denominator > minMeasuredPromptCount*promptSeconds
	if hasMeasuredDelay {
		delayShare = min(max(delayFactor*m.delayShare.getValue(), 0), 1)
	}
	return Estimate{
		TokenInterval:    time.Duration(m.tokenInterval.getValue() * float64(time.Second)),
		FixedDuration:    time.Duration(m.getFixedSecondsLocked() * float64(time.Second)),
		MeanDuration:     time.Duration(meanSeconds * float64(time.Second)),
		MeanDelay:        time.Duration(delayShare * meanSeconds * float64(time.Second)),
		HasMeasuredDelay: hasMeasuredDelay,
		CachedShare:      m.cachedShare.getValue(),
		DelayShare:       delayShare,
		secondsPerByte:   meanSeconds / wholeSize,
	}
}

// GetMeanBacklog returns the recent mean number of new streams that are in a prefill. It omits those that wait for one, and the network's
// delay: an engine that takes 55 prompts a second would look 5.5% busier for each millisecond of them (journal/prefill-load.md).
func (m *Meter) GetMeanBacklog(now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The weights of a young meter sum to less than the time constant.
	age := max(now.Sub(m.startedAt), time.Second)
	bytesPerSecond := m.getRecentByteCountLocked(now) / (backlogTimeConstant.Seconds() * (1 - computeDecay(age)))
	return bytesPerSecond * m.getPromptSecondsLocked() / max(m.promptSize.getValue(), 1)
}

func (m *Meter) getRecentByteCountLocked(now time.Time) float64 {
	return m.recentByteCount * computeDecay(now.Sub(m.updatedAt))
}

func computeDecay(elapsed time.Duration) float64 {
	return math.Exp(-max(elapsed, 0).Seconds() / backlogTimeConstant.Seconds())
}
