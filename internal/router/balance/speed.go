package balance

import (
	"slices"
	"time"
)

const (
	// A median of several windows ignores a single pause, such as another request's long prefill.
	minSpeedWindowCount, maxSpeedWindowCount = 5, 15
	speedLifetime                            = time.Minute
)

// negligibleLoad adds a few milliseconds to a GPU's step. A slow worker accumulates that much by being slow.
var negligibleLoad = Pace{StreamCount: 16, ContextSize: 512 << 10, PrefillSize: 512}

// normalizeInterval returns the interval that worker would have at the load of the median of measured.
func normalizeInterval(worker *Health, measured []*Health, median time.Duration) time.Duration {
	load := worker.pace
	if load.Interval <= median {
		return load.Interval
	}
	load.StreamCount -= negligibleLoad.StreamCount
	load.ContextSize -= negligibleLoad.ContextSize
	load.PrefillSize -= negligibleLoad.PrefillSize
	explained := max(median.Seconds(), explainInterval(worker, load, measured))
	return max(time.Duration(float64(load.Interval)*median.Seconds()/explained), median)
}

// speedMeter keeps a worker's token interval for operators. It does not affect routing.
type speedMeter struct {
	// intervals has each recent window's mean, oldest first.
	intervals []time.Duration
	median    time.Duration
	updatedAt time.Time
}

func (m *speedMeter) addWindow(now time.Time, interval time.Duration) {
	if now.Sub(m.updatedAt) > speedLifetime {
		*m = speedMeter{}
	}
	m.intervals, m.updatedAt = append(m.intervals[max(len(m.intervals)+1-maxSpeedWindowCount, 0):], interval), now
	if len(m.intervals) >= minSpeedWindowCount {
		m.median = slices.Sorted(slices.Values(m.intervals))[len(m.intervals)/2]
	}
}

// GetTokenInterval returns the worker's recent time between tokens, or 0 if that is unknown.
func (h *Health) GetTokenInterval(now time.Time) time.Duration {
	if now.Sub(h.speed.updatedAt) > speedLifetime {
		return 0
	}
	return h.speed.median
}
