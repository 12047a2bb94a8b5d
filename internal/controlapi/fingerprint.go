package controlapi

import (
	"bytes"
	"fmt"
	"math"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// logprobTolerance bounds the mean absolute difference of logprobs, which autotuned kernels can cause.
const logprobTolerance = 0.01

// DescribeFingerprintDifference returns what other differs from reference in, such as "its parameters", or "" if
// they are equal. Both must have one scope. Prefill and decoding run different kernels and graphs, so each has its own mean.
func DescribeFingerprintDifference(reference, other *controlv1.Fingerprint) string {
	hasDerivedDigests := len(reference.GetDerivedDigest()) > 0 && len(other.GetDerivedDigest()) > 0
	switch {
	case !bytes.Equal(reference.GetParameterDigest(), other.GetParameterDigest()):
		return "its parameters"
	case hasDerivedDigests && !bytes.Equal(reference.GetDerivedDigest(), other.GetDerivedDigest()):
		return "a tensor that the engine derives from the weights"
	case len(reference.GetLogprobs()) != len(other.GetLogprobs()) || len(other.GetLogprobs()) == 0:
		return fmt.Sprintf("its logprobs, of which it has %d for %d", len(other.GetLogprobs()), len(reference.GetLogprobs()))
	}
	expected, actual := reference.GetLogprobs(), other.GetLogprobs()
	prefillCount := max(len(expected)-int(max(reference.GetDecodeLogprobCount(), other.GetDecodeLogprobCount())), 0)
	// The negated comparisons are also true for NaN.
	if distance := computeMeanDistance(expected[:prefillCount], actual[:prefillCount]); !(distance <= logprobTolerance) {
		return fmt.Sprintf("its logprobs, by %.2g on average", distance)
	}
	if distance := computeMeanDistance(expected[prefillCount:], actual[prefillCount:]); !(distance <= logprobTolerance) {
		return fmt.Sprintf("its logprobs in decoding, by %.2g on average", distance)
	}
	return ""
}

func computeMeanDistance(first, second []float32) (distance float64) {
	for index := range first {
		distance += math.Abs(float64(first[index]-second[index])) / float64(len(first))
	}
	return distance
}
