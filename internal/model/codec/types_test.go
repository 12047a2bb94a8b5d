package codec

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

// roundFloat returns the bits of the nearest finite value in a binary floating-point format.
func roundFloat(value float64, exponentBits, mantissaBits int) uint32 {
	bias := 1<<(exponentBits-1) - 1
	exponent := max(math.Ilogb(value), 1-bias)
	bits := uint32(exponent+bias-1)<<mantissaBits + uint32(math.RoundToEven(math.Ldexp(math.Abs(value), mantissaBits-exponent)))
	if value < 0 {
		bits |= 1 << (exponentBits + mantissaBits)
	}
	return bits
}

func newFloatEncoder(exponentBits, mantissaBits int, scale float64) func([]float64) []byte {
	return func(weights []float64) (data []byte) {
		for _, weight := range weights {
			encoded := binary.LittleEndian.AppendUint32(nil, roundFloat(scale*weight, exponentBits, mantissaBits))
			data = append(data, encoded[:(1+exponentBits+mantissaBits)/8]...)
		}
		return data
	}
}

// newQuantizer returns an encoder of Q8_0 or Q4_0: an F16 scale and 32 integers of bitCount bits.
func newQuantizer(bitCount int) func([]float64) []byte {
	return func(weights []float64) (data []byte) {
		for group := range slices.Chunk(weights, 32) {
			scale := max(slices.Max(group), -slices.Min(group)) / float64(int(1)<<(bitCount-1)-1)
			data = binary.LittleEndian.AppendUint16(data, uint16(roundFloat(scale, 5, 10)))
			quantizeWeight := func(index int) byte { return byte(int8(math.Round(group[index] / scale))) }
			for i := range 4 * bitCount {
				if bitCount == 8 {
					data = append(data, quantizeWeight(i))
				} else {
					data = append(data, quantizeWeight(i)+8|(quantizeWeight(i+16)+8)<<4)
				}
			}
		}
		return data
	}
}

// newTensorFile puts data at an odd offset, so that block boundaries divide its elements.
func newTensorFile(t testing.TB, elementType tensor.Type, data []byte) []byte {
	header, err := tensor.EncodeSafetensorsHeader([]tensor.Tensor{
		{Name: "flag", Type: "BOOL", Length: 1},
		{Name: "weight", Type: elementType, Length: int64(len(data))},
	})
	require.NoError(t, err)
	return slices.Concat(header, []byte{1}, data)
}

// generateTypedReleases returns a fine-tune in each element type, with its base and without.
func generateTypedReleases(t testing.TB, weightCount int) (releases []release) {
	random := rand.New(rand.NewPCG(1, 2))
	before, after := make([]float64, weightCount), make([]float64, weightCount)
	for i := range before {
		before[i] = 0.048 * random.NormFloat64() * math.Exp(0.35*random.NormFloat64())
		after[i] = before[i] + 3.4e-4*random.NormFloat64()
	}
	for _, format := range []struct {
		elementType                         tensor.Type
		encodeWeights                       func([]float64) []byte
		maxPercentAlone, maxPercentFineTune float64
	}{
		{tensor.BF16, newFloatEncoder(8, 7, 1), 68, 23},
		{tensor.F16, newFloatEncoder(5, 10, 1), 88, 43},
		{tensor.F32, newFloatEncoder(8, 23, 1), 84, 62},
		{tensor.F8E4M3, newFloatEncoder(4, 3, 256), 85, 12},
		{tensor.F8E5M2, newFloatEncoder(5, 2, 256), 73, 9},
		{"Q8_0", newQuantizer(8), 95, 16},
		{"Q4_0", newQuantizer(4), 87, 7},
	} {
		base := newMemoryModel(newTensorFile(t, format.elementType, format.encodeWeights(before)))
		target := newMemoryModel(newTensorFile(t, format.elementType, format.encodeWeights(after)))
		releases = append(releases,
			release{string(format.elementType) + "-no-base", target, newMemoryModel(), format.maxPercentAlone},
			release{string(format.elementType) + "-fine-tune", target, base, format.maxPercentFineTune})
	}
	return releases
}
