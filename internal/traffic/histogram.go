package traffic

import (
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	bucketsPerDoubling = 4
	// bucketCount covers 1 ms to 131 s. The outer buckets also hold what lies beyond them.
	bucketCount = 17 * bucketsPerDoubling
)

// histogram has the buckets of a TrafficReport. A difference stays correct when a count wraps around.
type histogram [bucketCount]uint32

func (h *histogram) addLatency(latency time.Duration) {
	index := int(bucketsPerDoubling * math.Log2(max(float64(latency)/float64(time.Millisecond), 1)))
	h[min(index, bucketCount-1)]++
}

func (h *histogram) addCounts(counts []uint32) {
	for index, count := range counts {
		h[min(index, bucketCount-1)] += count
	}
}

// encodeIncrease returns the counts since earlier, without trailing zeros.
func (h *histogram) encodeIncrease(earlier *histogram) []uint32 {
	counts, length := make([]uint32, bucketCount), 0
	for index := range h {
		if counts[index] = h[index] - earlier[index]; counts[index] > 0 {
			length = index + 1
		}
	}
	return counts[:length]
}

// computeLatency returns nil for an empty histogram.
func (h *histogram) computeLatency() *controlv1.Latency {
	var sampleCount int64
	for _, count := range h {
		sampleCount += int64(count)
	}
	if sampleCount == 0 {
		return nil
	}
	return &controlv1.Latency{
		SampleCount: sampleCount,
		P50Seconds:  h.interpolateSeconds(0.5 * float64(sampleCount)),
		P95Seconds:  h.interpolateSeconds(0.95 * float64(sampleCount)),
	}
}

// interpolateSeconds requires a rank above 0 and below the number of samples.
func (h *histogram) interpolateSeconds(rank float64) float64 {
	index := 0
	for ; rank > float64(h[index]); index++ {
		rank -= float64(h[index])
	}
	return math.Exp2((float64(index)+rank/float64(h[index]))/bucketsPerDoubling) * time.Millisecond.Seconds()
}
