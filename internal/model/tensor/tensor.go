// Package tensor locates the tensors in safetensors and GGUF files. It reads only
// headers, and treats them as untrusted input.
package tensor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
)

// These limits bound the memory that one header can occupy.
const (
	maxTensorCount = 1 << 18
	maxNameLength  = 512
	maxRank        = 8
	maxHeaderSize  = 64 << 20
)

// ErrFormat means that a file is neither valid safetensors nor valid GGUF, or exceeds a limit.
var ErrFormat = errors.New("truncated or malformed tensor file")

// Tensor is a named array and its position in a file.
type Tensor struct {
	Name string
	Type Type
	// Shape starts with the outermost dimension in both file formats.
	Shape  []int64
	Offset int64
	Length int64
}

// End returns the offset of the first byte after the tensor.
func (t Tensor) End() int64 { return t.Offset + t.Length }

// ReadHeader returns the non-empty tensors of a file of size bytes. They are
// sorted by offset, disjoint, and inside the file. An error is ErrFormat unless
// file returned it.
func ReadHeader(file io.ReaderAt, size int64) ([]Tensor, error) {
	h, err := readHeader(file, size)
	return slices.DeleteFunc(h.tensors, func(t Tensor) bool { return t.Length == 0 }), err
}

// SignatureSize is the number of bytes that HasSignature needs.
const SignatureSize = safetensorsPrefixSize + 1

// HasSignature reports whether a file that starts with prefix is meant to be safetensors or GGUF.
func HasSignature(prefix []byte) bool {
	return len(prefix) >= SignatureSize && (slices.Contains(ggufPrefixes, string(prefix[:safetensorsPrefixSize])) ||
		prefix[safetensorsPrefixSize] == '{' && binary.LittleEndian.Uint64(prefix) <= math.MaxUint32)
}

// CheckFile returns all tensors of a file, empty ones included, or an error if its header contradicts itself or the size.
func CheckFile(file io.ReaderAt, size int64) ([]Tensor, error) {
	h, err := readHeader(file, size)
	if err != nil || h.allowsPadding {
		return h.tensors, err
	}
	end := h.dataOffset
	for _, t := range h.tensors {
		if !t.hasLengthOfShape() {
			return nil, fmt.Errorf("%w: tensor %q of type %s and shape %v has %d bytes", ErrFormat, t.Name, t.Type, t.Shape, t.Length)
		}
		end = max(end, t.End())
	}
	if end != size {
		return nil, fmt.Errorf("%w: its header describes %d bytes, but it has %d", ErrFormat, end, size)
	}
	return h.tensors, nil
}

// hasLengthOfShape checks a tensor of a safetensors file. It is true for an unknown type.
func (t Tensor) hasLengthOfShape() bool {
	elementSize, isKnown := safetensorsElementSizes[t.Type]
	expected := big.NewInt(elementSize)
	for _, dimension := range t.Shape {
		expected.Mul(expected, big.NewInt(dimension))
	}
	return !isKnown || expected.Cmp(big.NewInt(t.Length)) == 0
}

// header is the start of a tensor file.
type header struct {
	tensors    []Tensor
	dataOffset int64
	// allowsPadding is whether bytes may follow the last tensor.
	allowsPadding bool
}

func readHeader(file io.ReaderAt, size int64) (header, error) {
	source := &errorRecorder{reader: io.NewSectionReader(file, 0, min(size, maxHeaderSize))}
	h, err := parseHeader(source, size)
	if err == nil {
		sortByOffset(h.tensors)
		err = validateRanges(h.tensors, size)
	}
	switch {
	case source.err != nil:
		return header{}, source.err
	case err != nil:
		return header{}, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return h, nil
}

func sortByOffset(tensors []Tensor) {
	slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Length, b.Length)) })
}

func parseHeader(reader io.Reader, size int64) (header, error) {
	var prefix [8]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return header{}, err
	}
	if slices.Contains(ggufPrefixes, string(prefix[:])) {
		return parseGGUF(reader, size)
	}
	tensors, err := parseSafetensors(prefix, reader)
	return header{tensors: tensors, dataOffset: safetensorsPrefixSize + int64(binary.LittleEndian.Uint64(prefix[:]))}, err
}

func validateRanges(sorted []Tensor, size int64) error {
	var previousEnd int64
	for _, t := range sorted {
		if t.Length == 0 {
			continue
		}
		if t.Offset < previousEnd || t.Length < 0 || t.Length > size-t.Offset {
			return fmt.Errorf("tensor %q of %d bytes at offset %d overlaps another or exceeds the file's %d bytes", t.Name, t.Length, t.Offset, size)
		}
		previousEnd = t.End()
	}
	return nil
}

// errorRecorder distinguishes a failed read from a truncated header.
type errorRecorder struct {
	reader io.Reader
	err    error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	length, err := r.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return length, err
}
