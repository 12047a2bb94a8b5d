package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// compareLength is the number of bytes that one comparison can skip.
const compareLength = 32

const wordLength = 8

// loadWord returns the first bytes of data as a little-endian number, padded with zeros.
func loadWord(data []byte) uint64 {
	if len(data) >= wordLength {
		return binary.LittleEndian.Uint64(data)
	}
	var padded [wordLength]byte
	copy(padded[:], data)
	return binary.LittleEndian.Uint64(padded[:])
}

// appendChanges appends, for each byte of data that differs from base, a varint
// count of the equal bytes before it, and the byte. It stops with isComplete
// false once output is longer than maxLength.
func appendChanges(output, data, base []byte, maxLength int) (result []byte, isComplete bool) {
	runStart := 0
	for start := 0; start < len(data) && len(output) <= maxLength; start += compareLength {
		end := min(start+compareLength, len(data))
		if bytes.Equal(data[start:end], base[start:end]) {
			continue
		}
		for word := start; word < end; word += wordLength {
			changed := loadWord(data[word:end]) ^ loadWord(base[word:end])
			for changed != 0 {
				position := bits.TrailingZeros64(changed) / 8
				changed &^= 0xff << (8 * position)
				output = append(binary.AppendUvarint(output, uint64(word+position-runStart)), data[word+position])
				runStart = word + position + 1
			}
		}
	}
	return output, len(output) <= maxLength
}

// applyChanges turns the base in data into the changed bytes.
func applyChanges(data, changes []byte) error {
	for len(changes) > 0 {
		runLength, size := binary.Uvarint(changes)
		if size <= 0 || size == len(changes) || runLength >= uint64(len(data)) {
			return fmt.Errorf("%w: a change after %d of %d remaining bytes is truncated or out of range", ErrCorrupt, runLength, len(data))
		}
		data[runLength] = changes[size]
		data, changes = data[runLength+1:], changes[size+1:]
	}
	return nil
}
