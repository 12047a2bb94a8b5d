// Package codec codes the blocks of a model losslessly, alone or against a base
// model whose tensors have the same names, types and shapes.
//
// A coded block is one byte of format version, then segments. It names the ranges
// of the base that it needs, so decoding reads no headers. The caller must:
//
//  1. give DecodeBlock the same base as NewEncoder;
//  2. check the decoded bytes against the manifest, because a corrupt base or
//     block can decode without an error.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

const formatVersion = 1

// MaxOverhead bounds how much longer than its data a coded block is.
const MaxOverhead = 2 + binary.MaxVarintLen32

// ErrCorrupt means that a coded block is malformed, or names a range that the base lacks.
var ErrCorrupt = errors.New("corrupt coded block")

// method is how a segment's payload represents its bytes.
type method uint8

const (
	methodRaw     method = iota // The bytes themselves.
	methodEntropy               // Entropy-coded planes (planes.go).
	methodSparse                // The base, with a list of changed bytes (sparse.go). An empty list is a copy.
	methodDense                 // Entropy-coded planes of differences from the base.
)

func (m method) hasBase() bool   { return m == methodSparse || m == methodDense }
func (m method) hasLayout() bool { return m == methodEntropy || m == methodDense }

// segment is a run of a block's bytes. Its encoding is the fields that its
// method has, in this order, as unsigned varints. A raw payload has no length.
type segment struct {
	method        method
	length        int
	baseFileIndex int
	baseOffset    int64
	layout        layout
	payload       []byte
}

func (s segment) appendTo(output []byte) []byte {
	output = binary.AppendUvarint(append(output, byte(s.method)), uint64(s.length))
	if s.method.hasBase() {
		output = binary.AppendUvarint(output, uint64(s.baseFileIndex))
		output = binary.AppendUvarint(output, uint64(s.baseOffset))
	}
	if s.method.hasLayout() {
		output = binary.AppendUvarint(output, uint64(s.layout.groupSize))
		output = binary.AppendUvarint(output, uint64(s.layout.exponentShift))
	}
	if s.method != methodRaw {
		output = binary.AppendUvarint(output, uint64(len(s.payload)))
	}
	return append(output, s.payload...)
}

func appendRawSegment(output, data []byte) []byte {
	if len(data) == 0 {
		return output
	}
	return segment{method: methodRaw, length: len(data), payload: data}.appendTo(output)
}

// fieldReader keeps its first error. After that, its methods return zero values.
type fieldReader struct {
	input []byte
	err   error
}

func (r *fieldReader) readSegment(maxLength int) (s segment) {
	s.method = method(r.readNumber("method", int64(methodDense)))
	s.length = int(r.readNumber("segment length", int64(maxLength)))
	if s.method.hasBase() {
		s.baseFileIndex = int(r.readNumber("base file index", math.MaxInt32))
		s.baseOffset = r.readNumber("base offset", math.MaxInt64)
	}
	if s.method.hasLayout() {
		s.layout.groupSize = int(r.readNumber("group size", maxGroupSize))
		s.layout.exponentShift = uint(r.readNumber("exponent shift", maxExponentShift))
	}
	payloadLength := s.length
	if s.method != methodRaw {
		payloadLength = int(r.readNumber("payload length", math.MaxInt32))
	}
	s.payload = r.readBytes(payloadLength)
	return s
}

func (r *fieldReader) readNumber(name string, limit int64) int64 {
	value, length := binary.Uvarint(r.input)
	if r.err == nil && (length <= 0 || value > uint64(limit)) {
		r.err = fmt.Errorf("%w: %s %d is truncated or exceeds %d", ErrCorrupt, name, value, limit)
	}
	if r.err != nil {
		return 0
	}
	r.input = r.input[length:]
	return int64(value)
}

func (r *fieldReader) readBytes(length int) (data []byte) {
	if r.err == nil && length > len(r.input) {
		r.err = fmt.Errorf("%w: a payload of %d bytes exceeds the remaining %d", ErrCorrupt, length, len(r.input))
	}
	if r.err == nil {
		data, r.input = r.input[:length], r.input[length:]
	}
	return data
}
