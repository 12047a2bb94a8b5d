package rans

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// generatePlane returns a plane in which one word in changePeriod differs from its prediction, by up to 2^magnitude.
func generatePlane(random *rand.Rand, wordCount, changePeriod, magnitude int) *Plane {
	plane := &Plane{ContextShift: 7}
	for range wordCount {
		prediction, difference := uint16(random.Uint32()), int16(0)
		if random.IntN(changePeriod) == 0 {
			difference = int16(random.Uint32()) >> (15 - random.IntN(magnitude+1))
		}
		plane.Predictions = binary.LittleEndian.AppendUint16(plane.Predictions, prediction)
		plane.Values = binary.LittleEndian.AppendUint16(plane.Values, prediction+uint16(difference))
	}
	plane.Contexts = plane.Predictions
	return plane
}

// runOnEachKernel runs the portable loops, then the processor's best kernels.
func runOnEachKernel(run func()) {
	original := hasVectorKernels
	defer func() { hasVectorKernels = original }()
	for _, hasVectorKernels = range []bool{false, original} {
		run()
	}
}

var (
	testEncoder Encoder
	testDecoder Decoder
)

func requireRoundTrip(t *testing.T, plane *Plane) []byte {
	var outputs [][]byte
	runOnEachKernel(func() {
		coded, isCoded := testEncoder.AppendPlane(nil, plane)
		outputs = append(outputs, coded)
		if !isCoded {
			return
		}
		decoded := *plane
		decoded.Values = make([]byte, len(plane.Values))
		require.NoError(t, testDecoder.DecodePlane(&decoded, coded))
		for i := 1; plane.IsNarrow && i < len(plane.Values); i += WordSize {
			decoded.Values[i] = plane.Values[i]
		}
		require.True(t, bytes.Equal(plane.Values, decoded.Values))
	})
	require.True(t, bytes.Equal(outputs[0], outputs[1]), "the kernels' outputs differ")
	return outputs[0]
}

// Nodes with different binaries and processors exchange coded blocks, so the digest changes only with the format version.
func TestKernelsProduceOneStableFormat(t *testing.T) {
	random, digest := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for _, wordCount := range []int{0, 1, 31, 32, 33, 1000, 70_001} {
		for _, changePeriod := range []int{1, 3, 1000} {
			for magnitude := 0; magnitude < 16; magnitude += 3 {
				plane := generatePlane(random, wordCount, changePeriod, magnitude)
				digest.Write(requireRoundTrip(t, plane))
				plane.IsNarrow = true
				digest.Write(requireRoundTrip(t, plane))
			}
		}
	}
	require.Equal(t, "64c39d8cc6a21546", fmt.Sprintf("%.8x", digest.Sum(nil)))
}

func TestFrequenciesArePositiveAndFillAllSlots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		table := make([]tableEntry, slotCount-random.IntN(1<<random.IntN(slotBits+1)))
		for i := range table {
			table[i].weight = 1 + random.Int32N(maxWeight>>random.IntN(17))
		}
		assignFrequencies(table)
		sum, lowest := uint32(0), uint32(slotCount)
		for _, entry := range table {
			sum, lowest = sum+entry.frequency, min(lowest, entry.frequency)
		}
		require.EqualValues(t, slotCount, sum)
		require.Positive(t, lowest)
	}
}

func FuzzRoundTrip(f *testing.F) {
	plane := generatePlane(rand.New(rand.NewPCG(1, 2)), 100, 1, 8)
	f.Add(plane.Values, plane.Predictions, false)
	f.Fuzz(func(t *testing.T, values, predictions []byte, isNarrow bool) {
		length := min(len(values), len(predictions)) / WordSize * WordSize
		requireRoundTrip(t, &Plane{Values: values[:length], Predictions: predictions[:length], Contexts: predictions[:length], IsNarrow: isNarrow})
	})
}

func FuzzKernelsAgreeOnCorruptInput(f *testing.F) {
	plane := generatePlane(rand.New(rand.NewPCG(1, 2)), 300, 1, 8)
	coded, _ := testEncoder.AppendPlane(nil, plane)
	f.Add(coded)
	f.Add(coded[:len(coded)-41])
	f.Fuzz(func(t *testing.T, coded []byte) {
		var results []string
		runOnEachKernel(func() {
			if err := testDecoder.DecodePlane(plane, coded); err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
				clear(plane.Values)
			}
			results = append(results, string(plane.Values))
		})
		require.Equal(t, results[0], results[1])
	})
}
