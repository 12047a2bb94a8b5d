// Package tensor locates the tensors in safetensors and GGUF files. It reads only
// headers, and treats them as untrusted input.
package tensor

import (
	"cmp"
	"errors"
	"fmt"
	"io"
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
var ErrFormat = errors.New("unrecognized tensor file")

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
	source := &errorRecorder{reader: io.NewSectionReader(file, 0, min(size, maxHeaderSize))}
	tensors, err := parseHeader(source)
	if err == nil {
		tensors = slices.DeleteFunc(tensors, func(t Tensor) bool { return t.Length == 0 })
		slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.Offset, b.Offset) })
		err = validateRanges(tensors, size)
	}
	switch {
	case source.err != nil:
		return nil, source.err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return tensors, nil
}

func parseHeader(reader io.Reader) ([]Tensor, error) {
	var prefix [8]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	if slices.Contains(ggufPrefixes, string(prefix[:])) {
		return parseGGUF(reader)
	}
	return parseSafetensors(prefix, reader)
}

func validateRanges(sorted []Tensor, size int64) error {
	var previousEnd int64
	for _, t := range sorted {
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
