package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// compareLength is the number of bytes that one comparison can skip.
const compareLength = 32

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
		var changed uint32
		for i := start; i < end; i++ {
			changed |= (uint32(data[i]^base[i]) + 0xff) >> 8 << ((i - start) % compareLength)
		}
		for ; changed != 0; changed &= changed - 1 {
			i := start + bits.TrailingZeros32(changed)
			output = append(binary.AppendUvarint(output, uint64(i-runStart)), data[i])
			runStart = i + 1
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
