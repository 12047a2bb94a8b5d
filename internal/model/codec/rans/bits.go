package rans

import "math/bits"

// maxCodeWidth bounds the significant bits of an exponential Golomb code.
const maxCodeWidth = 20

// bitWriter appends exponential Golomb codes, least significant bit first.
type bitWriter struct {
	output   []byte
	pending  uint64
	bitCount int
}

func (w *bitWriter) writeUnsigned(value uint32) {
	width := bits.Len32(value+1) - 1
	suffix := uint64(value+1) - 1<<width
	w.pending |= (suffix<<1 | 1) << (width + w.bitCount)
	for w.bitCount += 2*width + 1; w.bitCount >= 8; w.bitCount -= 8 {
		w.output = append(w.output, byte(w.pending))
		w.pending >>= 8
	}
}

func (w *bitWriter) writeSigned(value int32) { w.writeUnsigned(uint32(value<<1 ^ value>>31)) }

func (w *bitWriter) finishOutput() []byte {
	if w.bitCount > 0 {
		return append(w.output, byte(w.pending))
	}
	return w.output
}

// bitReader reads the output of a bitWriter. An invalid code sets isCorrupt and reads as 0.
type bitReader struct {
	input     []byte
	offset    int
	pending   uint64
	bitCount  int
	isCorrupt bool
}

func (r *bitReader) readUnsigned() uint32 {
	for ; r.bitCount <= 2*maxCodeWidth && r.offset < len(r.input); r.offset++ {
		r.pending |= uint64(r.input[r.offset]) << r.bitCount
		r.bitCount += 8
	}
	width := bits.TrailingZeros64(r.pending)
	if width > maxCodeWidth || 2*width+1 > r.bitCount {
		r.isCorrupt = true
		return 0
	}
	mask := uint32(1)<<width - 1
	value := uint32(r.pending>>(width+1))&mask + mask
	r.pending >>= 2*width + 1
	r.bitCount -= 2*width + 1
	return value
}

func (r *bitReader) readSigned() int32 {
	value := r.readUnsigned()
	return int32(value>>1) ^ -int32(value&1)
}

// getRemainder returns the bytes of which no bit was read.
func (r *bitReader) getRemainder() []byte { return r.input[r.offset-r.bitCount/8:] }
