package controlapi

import (
	"math"
	"time"
)

// AgeLimitCount is the length of LoadReport.YoungerStreamCounts.
const AgeLimitCount = 20

// GetAgeLimit returns the age below which LoadReport.YoungerStreamCounts[index] counts a stream.
func GetAgeLimit(index int) time.Duration {
	return time.Duration(math.Exp2(float64(index)/2-1) * float64(time.Second))
}
