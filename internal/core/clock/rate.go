package clock

import (
	"cmp"
	"math"
	"time"
)

// maxRateRatio follows from the highest max_clock_rate_error that a control node accepts.
const maxRateRatio = 1.05 / 0.95

// ToUpperBound returns a duration that is, on any clock, no shorter than duration on any other.
// rateRatio is the largest ratio between the rates of two clocks, or 0 if it is unknown.
func ToUpperBound(duration time.Duration, rateRatio float64) time.Duration {
	return time.Duration(math.Ceil(float64(max(duration, 0)) * cmp.Or(rateRatio, maxRateRatio)))
}
