package codec

import (
	"encoding/binary"
	"slices"

	"github.com/gulmora/gulmora/internal/model/codec/rans"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	maxGroupSize     = 1 << 10
	maxExponentShift = 15
)

// layout says how a tensor's bytes become planes of 16-bit words.
//
// A 2-byte float is a word. A 4-byte float has one word in each of two planes.
// For all other types, each byte is the low half of a word.
type layout struct {
	groupSize int
	// exponentShift is the position of a float's exponent in its most significant word. It is 0 for other types.
	exponentShift uint
}

var exponentShifts = map[tensor.Type]uint{tensor.BF16: 7, tensor.F16: 10, tensor.F32: 7, tensor.F8E4M3: 3, tensor.F8E5M2: 2}

func getLayout(elementType tensor.Type) layout {
	return layout{groupSize: elementType.GroupSize(), exponentShift: exponentShifts[elementType]}
}

func (l layout) isFloat(size int) bool { return l.exponentShift > 0 && l.groupSize == size }

func (l layout) isNarrow() bool { return !l.isFloat(2) && !l.isFloat(4) }

// resizeBuffer sets the length of a reusable buffer, and returns it. Its content is undefined.
func resizeBuffer(buffer *[]byte, length int) []byte {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return *buffer
}

// splitPlanes returns the concatenated planes of data, least significant first. The result is data or buffer.
func (l layout) splitPlanes(data []byte, buffer *[]byte) []byte {
	switch {
	case l.isFloat(2):
		return data
	case l.isFloat(4):
		words := resizeBuffer(buffer, len(data))
		deinterleaveWords(words[:len(words)/2], words[len(words)/2:], data)
		return words
	}
	words := resizeBuffer(buffer, rans.WordSize*len(data))
	widenBytes(words, data)
	return words
}

// mergePlanes reverses splitPlanes.
func (l layout) mergePlanes(data, words []byte) {
	switch {
	case l.isFloat(4):
		interleaveWords(data, words[:len(words)/2], words[len(words)/2:])
	case l.isNarrow():
		narrowWords(data, words)
	}
}

// listPlanes describes the results of splitPlanes to the entropy coder.
//
// A float's context is its prediction's exponent, because the same change to a
// weight is twice as many units in the last place for each lower exponent. The
// plane that holds the exponents is last, so decoding may overwrite predictions.
func (l layout) listPlanes(values, predictions []byte, contextBuffer *[]byte) []rans.Plane {
	plane := rans.Plane{Values: values, Predictions: predictions, Contexts: predictions, ContextShift: l.exponentShift, IsNarrow: l.isNarrow()}
	if l.exponentShift == 0 {
		plane.Contexts = resizeBuffer(contextBuffer, len(values))
		l.fillPositionContexts(plane.Contexts)
	}
	if !l.isFloat(4) {
		return []rans.Plane{plane}
	}
	middle := len(values) / 2
	plane.Contexts = predictions[middle:]
	low, high := plane, plane
	low.Values, low.Predictions = values[:middle], predictions[:middle]
	high.Values, high.Predictions = values[middle:], predictions[middle:]
	return []rans.Plane{low, high}
}

// fillPositionContexts separates the fields of a quantization block. Its scales
// are in the first 4 or the last 2 bytes, and its arrays are at least 32 bytes long.
func (l layout) fillPositionContexts(contexts []byte) {
	const headLength, tailLength, arrayLength = 4, 2, 32
	for position := range l.groupSize {
		context := headLength + tailLength + (position+arrayLength/2)/arrayLength
		if position < headLength {
			context = position
		} else if distanceToEnd := l.groupSize - 1 - position; distanceToEnd < tailLength {
			context = headLength + distanceToEnd
		}
		binary.LittleEndian.PutUint16(contexts[position*rans.WordSize:], uint16(context))
	}
	for filled := l.groupSize * rans.WordSize; filled < len(contexts); filled *= 2 {
		copy(contexts[filled:], contexts[:filled])
	}
}
