package controlapi

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestDescribeFingerprintDifference(t *testing.T) {
	const prefillCount, decodeCount = 160, 7
	reference := &controlv1.Fingerprint{
		ParameterDigest: []byte("parameters"), DerivedDigest: []byte("derived"),
		Logprobs: slices.Repeat([]float32{-5}, prefillCount+decodeCount), DecodeLogprobCount: decodeCount,
	}
	shiftLogprobs := func(start, end int, difference float32) func(*controlv1.Fingerprint) {
		return func(other *controlv1.Fingerprint) {
			for index := start; index < end; index++ {
				other.Logprobs[index] += difference
			}
		}
	}
	for name, test := range map[string]struct {
		change   func(*controlv1.Fingerprint)
		expected string
	}{
		"rounding":            {shiftLogprobs(0, prefillCount+decodeCount, 0.009), ""},
		"no derived digest":   {func(other *controlv1.Fingerprint) { other.DerivedDigest = nil }, ""},
		"no decode count":     {func(other *controlv1.Fingerprint) { other.DecodeLogprobCount = 0 }, ""},
		"excess decode count": {func(other *controlv1.Fingerprint) { other.DecodeLogprobCount = math.MaxInt32 }, ""},
		"parameters":          {func(other *controlv1.Fingerprint) { other.ParameterDigest = nil }, "its parameters"},
		"derived tensor":      {func(other *controlv1.Fingerprint) { other.DerivedDigest = []byte("stale") }, "a tensor that the engine derives from the weights"},
		"no logprobs":         {func(other *controlv1.Fingerprint) { other.Logprobs = nil }, "its logprobs, of which it has 0 for 167"},
		"prefill":             {shiftLogprobs(0, prefillCount, 0.02), "its logprobs, by 0.02 on average"},
		"NaN":                 {shiftLogprobs(3, 4, float32(math.NaN())), "its logprobs, by NaN on average"},
		// The mean of all logprobs is 0.008.
		"decoding": {shiftLogprobs(prefillCount, prefillCount+decodeCount, 0.2), "its logprobs in decoding, by 0.2 on average"},
	} {
		t.Run(name, func(t *testing.T) {
			other := proto.CloneOf(reference)
			test.change(other)
			require.Equal(t, test.expected, DescribeFingerprintDifference(reference, other))
		})
	}
}
