package balance

import (
	"cmp"
	"math"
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
	// slowPaceLimit is the number of slow paces, without a normal one between them, that eject a worker.
	slowPaceLimit = 3
	// probationPaceCount consecutive paces above the limit, whatever explains them, put a worker on probation.
	// That ends with a normal pace, or probationDuration after the last one.
	probationPaceCount = 2
	probationDuration  = 5 * time.Second
	// intervalTolerance is the excess over the median that is never slow.
	intervalTolerance = 20 * time.Millisecond
	// loadMargin is the multiple of the interval that a worker's load explains, up to which it is not slow.
	loadMargin = 1.5
	// maxEjectedShare of a site's workers, and at least one, can be ejected at a time. Each
	// ejection moves streams, whose prefills burden the other workers.
	maxEjectedShare = 0.2
	// maxPeerCount bounds the comparisons for each pace.
	maxPeerCount = 32
)

// Pace is a worker's time between tokens, and the load under which it was measured.
type Pace struct {
	Interval time.Duration
	// A step's duration is a constant plus a multiple of each of these.
	StreamCount, ContextSize, PrefillSize float64
}

func (p Pace) hasUnboundedPrefill() bool { return math.IsInf(p.PrefillSize, 1) }

// boundInterval returns the longest interval that the engine of p can have under the load of other, in seconds. It may be infinite.
func (p Pace) boundInterval(other Pace) float64 {
	if other.hasUnboundedPrefill() {
		return math.Inf(1)
	}
	getRatio := func(own, larger float64) float64 {
		if larger <= own {
			return 1
		}
		return larger / own
	}
	return p.Interval.Seconds() * max(getRatio(p.StreamCount, other.StreamCount), getRatio(p.ContextSize, other.ContextSize), getRatio(p.PrefillSize, other.PrefillSize))
}

// Health is a worker's ejection and ramp state.
type Health struct {
	// pace is the latest, and has no Interval if that is unknown. EjectOutliers judges it once.
	pace      Pace
	isPaceNew bool
	// baseline is the latest pace without prefill that was near the median. It has no Interval if there was none.
	baseline Pace
	// excessCount is the consecutive paces above the limit, and slowCount those of them that the load does not explain.
	excessCount, slowCount int
	probationEndsAt        time.Time
	// rampStart is in the future while the worker is ejected.
	rampStart    time.Time
	lastEjection time.Duration
	speed        speedMeter
}

// NewHealth returns the Health of a worker that starts to serve at now.
func NewHealth(now time.Time) Health { return Health{rampStart: now} }

// SetPace stores the worker's latest measurement.
func (h *Health) SetPace(pace Pace) { h.pace, h.isPaceNew = pace, pace.Interval > 0 }

// IsEjected reports whether the worker is to be used only as a last resort.
func (h *Health) IsEjected(now time.Time) bool { return now.Before(h.rampStart) }

// IsOnProbation reports whether the worker should get a request only if no other of its site can take it. A slow engine
// accumulates streams and prompts, which would explain its pace for as long as more arrive.
func (h *Health) IsOnProbation(now time.Time) bool {
	return h.excessCount >= probationPaceCount && now.Before(h.probationEndsAt)
}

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

// EjectOutliers judges the new paces of a site. Each of groups has the workers of one version, and
// only those are compared. A pace is slow if it exceeds factor times their median, and its load does not
// explain it. A slowdown of a whole group ejects none. EjectOutliers returns the ejected workers, slowest first.
func EjectOutliers(now time.Time, groups [][]*Health, factor float64) []*Health {
	var outliers []*Health
	workerCount, ejectedCount := 0, 0
	for _, workers := range groups {
		judgePaces(now, workers, factor)
		for _, worker := range workers {
			workerCount++
			if worker.IsEjected(now) {
				ejectedCount++
			} else if worker.slowCount >= slowPaceLimit {
				outliers = append(outliers, worker)
			}
		}
	}
	slices.SortStableFunc(outliers, func(a, b *Health) int { return cmp.Compare(b.pace.Interval, a.pace.Interval) })
	allowedCount := max(int(maxEjectedShare*float64(workerCount)), 1) - ejectedCount
	outliers = outliers[:min(len(outliers), max(allowedCount, 0))]
	for _, worker := range outliers {
		worker.eject(now)
	}
	return outliers
}

func judgePaces(now time.Time, workers []*Health, factor float64) {
	measured := slices.DeleteFunc(slices.Clone(workers), func(worker *Health) bool { return worker.pace.Interval <= 0 })
	if len(measured) == 0 {
		return
	}
	slices.SortFunc(measured, func(a, b *Health) int { return cmp.Compare(a.pace.Interval, b.pace.Interval) })
	median := measured[(len(measured)-1)/2].pace.Interval
	limit := max(time.Duration(factor*float64(median)), median+intervalTolerance)
	for _, worker := range measured {
		if !worker.isPaceNew {
			continue
		}
		worker.isPaceNew = false
		interval := worker.pace.Interval
		if !worker.pace.hasUnboundedPrefill() {
			worker.speed.addWindow(now, normalizeInterval(worker, measured, median))
		}
		if worker.pace.PrefillSize == 0 && interval.Seconds() <= loadMargin*median.Seconds() {
			worker.baseline = worker.pace
		}
		if interval <= limit || worker.IsEjected(now) {
			worker.excessCount, worker.slowCount = 0, 0
			continue
		}
		worker.excessCount, worker.probationEndsAt = worker.excessCount+1, now.Add(probationDuration)
		if interval.Seconds() > loadMargin*max(median.Seconds(), explainInterval(worker, worker.pace, measured)) {
			worker.slowCount++
		}
	}
}

// explainInterval returns the longest interval that a healthy engine can have under load, in seconds.
// Each healthy peer gives such a bound. The lower quartile of those is tight, and depends on no single peer of a large site.
// The worker's baseline gives another, which is tighter if it has always had more load than its peers.
func explainInterval(worker *Health, load Pace, measured []*Health) float64 {
	bounds := make([]float64, 0, maxPeerCount)
	for index := 0; index < len(measured); index += (len(measured) + maxPeerCount - 1) / maxPeerCount {
		if peer := measured[index]; peer != worker {
			bounds = append(bounds, peer.pace.boundInterval(load))
		}
	}
	bound := math.Inf(1)
	if worker.baseline.Interval > 0 {
		bound = worker.baseline.boundInterval(load)
	}
	if slices.Sort(bounds); len(bounds) > 0 {
		bound = min(bound, bounds[(len(bounds)-1)/4])
	}
	return bound
}
