package scheduler

import "time"

const (
	// MaxWindowSize is the largest number of requests for one version in flight to one source.
	MaxWindowSize = 1024
	// DefaultPipelineDuration is the default of Options.PipelineDuration. It covers a
	// TCP retransmission timeout on a long path.
	DefaultPipelineDuration = 800 * time.Millisecond
	// localPipelineDuration is its counterpart for sources in the same site.
	localPipelineDuration = 50 * time.Millisecond
	// originPipelineDuration is longer, because no other source makes up for the time
	// in which a slow origin waits for a busy worker.
	originPipelineDuration = 5 * localPipelineDuration
	// windowRoundTripCount is the number of round trips that a window covers besides the pipeline duration.
	windowRoundTripCount = 2
	// queueTaperDivisor limits the pipeline duration to a fraction of the time left.
	queueTaperDivisor = 8
	// maxWindowGrowth is the most that a delivered byte adds to a window. It keeps
	// a token bucket's burst from opening the window to a slow source.
	maxWindowGrowth = 1
	// A site's first windows to other sites sum to 1/initialWindowDivisor of the version, which
	// bounds what a wrong guess costs on a slow path, and to at most maxInitialWindowBytes.
	initialWindowDivisor  = 64
	maxInitialWindowBytes = 128 << 20
	// A smaller one only lets the first sites take an unequal share.
	minInitialWindowBytes = 512 << 10
	// smoothingDivisor is the inverse weight of a sample in a moving average.
	smoothingDivisor = 8
)

// window limits the bytes requested from one source to what the source delivers in
// the window's duration. That bounds the queue on the path in time, whatever its
// bandwidth, and the blocks that wait for a slow source.
type window struct {
	// productBytes is the moving average of the delivery rate times the window's duration.
	productBytes   float64
	inFlightBytes  int
	deliveredBytes int
}

// getWindowDuration shortens the queues to other sites toward the end, so that slow
// sources hold few of the last blocks, and an owner that is behind gets more bandwidth.
func (e *environment) getWindowDuration(source *peer, timeLeft time.Duration) time.Duration {
	queueDuration := localPipelineDuration
	switch source.distance {
	case distanceRemote:
		queueDuration = min(e.pipelineDuration, localPipelineDuration+timeLeft/queueTaperDivisor)
	case distanceLocalOrigin:
		queueDuration = originPipelineDuration
	}
	return windowRoundTripCount*source.RoundTrip + queueDuration
}

// getInitialWindowBytes guesses the window to another site before any measurement.
func (e *environment) getInitialWindowBytes() int {
	windowBytes := int(min(e.expectedBytes/initialWindowDivisor, maxInitialWindowBytes)) / e.topology.local.countOwners() / max(len(e.topology.contacts[0]), 1)
	if windowBytes < minInitialWindowBytes {
		return 0
	}
	return windowBytes
}

// hasRoom allows a spare request for each connection, which keeps it busy, and makes
// competing flows converge to equal shares.
func (w *window) hasRoom(requestCount, connectionCount int) bool {
	if requestCount <= connectionCount {
		return requestCount < MaxWindowSize
	}
	spareBytes := w.inFlightBytes * connectionCount / requestCount
	return requestCount < MaxWindowSize && w.inFlightBytes-spareBytes <= int(w.productBytes)
}

func (w *window) recordDelivery(delivered request, latency, duration time.Duration) {
	w.deliveredBytes += delivered.byteCount
	sample := float64(w.deliveredBytes-delivered.deliveredBytes) * duration.Seconds() / max(latency, time.Millisecond).Seconds()
	change := min((sample-w.productBytes)/2, maxWindowGrowth*float64(delivered.byteCount))
	if delivered.deliveredBytes == 0 && latency < duration {
		// The first responses understate the rate, because nothing arrived during most of their latency.
		change = max(change, 0)
	}
	w.productBytes += change
}

func smoothLatency(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/smoothingDivisor
}
