package balance

import (
	"slices"
	"time"
)

const (
	// RampDuration is how long a new or returning worker takes to reach full weight.
	RampDuration  = 5 * time.Second
	initialWeight = 0.1

	// An ejection lasts minEjection, and doubles up to maxEjection each time
	// that the worker is ejected again within maxEjection of its return.
	minEjection = 10 * time.Second
	maxEjection = 2 * time.Minute
	// slowWindowLimit is the number of consecutive slow windows that eject a worker.
	slowWindowLimit = 3
)

// Signal is a kind of observed latency.
type Signal int

// The latencies by which a worker is compared with its site.
const (
	// TokenInterval is the time between two tokens of a stream.
	TokenInterval Signal = iota
	// FirstToken is the time from starting a stream to its first token.
	FirstToken
	signalCount
)

var signalLimits = [signalCount]struct {
	// windowSize is the least number of observations that give an estimate.
	windowSize int
	// tolerance is the excess over the site's median that is never slow.
	tolerance time.Duration
}{
	TokenInterval: {windowSize: 16, tolerance: 20 * time.Millisecond},
	FirstToken:    {windowSize: 4, tolerance: 100 * time.Millisecond},
}

// Observations accumulates one worker's latencies. The zero value is empty.
type Observations [signalCount]window

type window struct {
	count        int
	sum, minimum time.Duration
}

// Record adds one latency.
func (o *Observations) Record(signal Signal, latency time.Duration) {
	o[signal].merge(window{count: 1, sum: latency, minimum: latency})
}

// RecordTokenIntervals adds the intervals of tokenCount tokens that arrived together after elapsed.
func (o *Observations) RecordTokenIntervals(elapsed time.Duration, tokenCount int) {
	o[TokenInterval].merge(window{count: tokenCount, sum: elapsed})
}

// Discard forgets the observations of signal.
func (o *Observations) Discard(signal Signal) { o[signal] = window{} }

// MoveTo adds the observations to destination, and empties o.
func (o *Observations) MoveTo(destination *Observations) {
	for signal := range o {
		destination[signal].merge(o[signal])
	}
	*o = Observations{}
}

func (w *window) merge(other window) {
	if w.count == 0 || other.count > 0 && other.minimum < w.minimum {
		w.minimum = other.minimum
	}
	w.count += other.count
	w.sum += other.sum
}

// estimateLatency uses the minimum for FirstToken, whose mean depends more on
// the prompts' lengths than on the worker.
func (w *window) estimateLatency(signal Signal) time.Duration {
	if signal == FirstToken {
		return w.minimum
	}
	return w.sum / time.Duration(w.count)
}

// Health is a worker's ejection and ramp state.
type Health struct {
	// Observations are the latencies that EjectOutliers has not used yet.
	Observations Observations

	estimates        [signalCount]time.Duration // 0 is unknown.
	slowWindowCounts [signalCount]int
	// rampStart is in the future while the worker is ejected.
	rampStart    time.Time
	lastEjection time.Duration
	speed        speedMeter
}

// NewHealth returns the Health of a worker that starts to serve at now.
func NewHealth(now time.Time) Health { return Health{rampStart: now} }

// IsEjected reports whether the worker is to be used only as a last resort.
func (h *Health) IsEjected(now time.Time) bool { return now.Before(h.rampStart) }

// GetWeight returns the value for Worker.Weight.
func (h *Health) GetWeight(now time.Time) float64 {
	return min(max(float64(now.Sub(h.rampStart))/float64(RampDuration), initialWeight), 1)
}

func (h *Health) eject(now time.Time) {
	duration := minEjection
	if now.Sub(h.rampStart) < maxEjection {
		duration = min(max(2*h.lastEjection, minEjection), maxEjection)
	}
	*h = Health{rampStart: now.Add(duration), lastEjection: duration, speed: h.speed}
}

// EjectOutliers ends a window of observations. It ejects the workers whose
// latency has repeatedly exceeded factor times the site's median, and returns
// their indexes. A slowdown of the whole site ejects none.
func EjectOutliers(now time.Time, workers []*Health, factor float64) (ejected []int) {
	for signal := range signalCount {
		updated, median := updateEstimates(workers, signal)
		limit := max(time.Duration(factor*float64(median)), median+signalLimits[signal].tolerance)
		for _, index := range updated {
			worker := workers[index]
			if signal == TokenInterval {
				worker.speed.addWindow(now, worker.estimates[signal])
			}
			if worker.estimates[signal] <= limit || worker.IsEjected(now) {
				worker.slowWindowCounts[signal] = 0
				continue
			}
			worker.slowWindowCounts[signal]++
			if worker.slowWindowCounts[signal] == slowWindowLimit {
				worker.eject(now)
				ejected = append(ejected, index)
			}
		}
	}
	return ejected
}

// updateEstimates consumes each full window of signal. It returns the indexes of
// those workers, and the lower median of all known estimates.
func updateEstimates(workers []*Health, signal Signal) (updated []int, median time.Duration) {
	var estimates []time.Duration
	for index, worker := range workers {
		if observed := &worker.Observations[signal]; observed.count >= signalLimits[signal].windowSize {
			worker.estimates[signal] = observed.estimateLatency(signal)
			*observed = window{}
			updated = append(updated, index)
		}
		if worker.estimates[signal] > 0 {
			estimates = append(estimates, worker.estimates[signal])
		}
	}
	if len(estimates) == 0 {
		return nil, 0
	}
	slices.Sort(estimates)
	return updated, estimates[(len(estimates)-1)/2]
}
