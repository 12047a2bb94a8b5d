package integrity

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	// rowSuffixSize is the number of zero bytes that does not occur by chance at the end of a row of trained weights.
	rowSuffixSize    = 64
	minJoinedRowSize = 16 * rowSuffixSize
)

// checkTrailingZeros finds a download that stopped in a preallocated file. Padding and zero-initialized layers consist
// of whole rows or columns, whereas a download stops at any byte. tensors are sorted by offset.
func checkTrailingZeros(reader io.ReaderAt, size int64, tensors []tensor.Tensor) error {
	// A bias may be zero, but not every matrix of a file.
	if !slices.ContainsFunc(tensors, isMatrix) {
		return nil
	}
	zerosOffset, err := findTrailingZeros(reader, tensors[0].Offset, size)
	if err != nil {
		return err
	}
	if zerosOffset == tensors[0].Offset {
		return errors.New("it has only zeros after its header, as an unfinished download does")
	}
	index := slices.IndexFunc(tensors, func(t tensor.Tensor) bool { return isMatrix(t) && t.Offset < zerosOffset && zerosOffset < t.End() })
	if index < 0 {
		return nil
	}
	matrix := tensors[index]
	rowSize := getRowSize(matrix)
	if rowSize < rowSuffixSize {
		return nil
	}
	rowOffset := zerosOffset - 1 - (zerosOffset-1-matrix.Offset)%rowSize
	rowEnd := rowOffset + rowSize
	if rowOffset == matrix.Offset || rowEnd-zerosOffset < rowSuffixSize || size-rowEnd < rowSize ||
		isZeroFilled(io.NewSectionReader(reader, rowOffset-rowSuffixSize, rowSuffixSize)) {
		return nil
	}
	return fmt.Errorf("its last %d bytes are zeros, from the middle of a row of tensor %q, as in an unfinished download", size-zerosOffset, matrix.Name)
}

// getRowSize joins the inner dimensions of a matrix, such as its blocks of quantized values, until they have minJoinedRowSize bytes.
func getRowSize(matrix tensor.Tensor) int64 {
	rowSize := matrix.Length / max(matrix.Shape[0], 1)
	for _, dimension := range matrix.Shape[1 : len(matrix.Shape)-1] {
		if rowSize/max(dimension, 1) < minJoinedRowSize {
			break
		}
		rowSize /= max(dimension, 1)
	}
	return rowSize
}

func isMatrix(t tensor.Tensor) bool { return len(t.Shape) > 1 && t.Length > 0 }

// findTrailingZeros returns the lowest offset, from start, after which there are only zeros until end.
func findTrailingZeros(reader io.ReaderAt, start, end int64) (int64, error) {
	buffer := make([]byte, readBufferSize)
	for end > start {
		part := buffer[:min(end-start, readBufferSize)]
		end -= int64(len(part))
		if length, err := reader.ReadAt(part, end); length < len(part) {
			return 0, err
		}
		if length := len(bytes.TrimRight(part, "\x00")); length > 0 {
			return end + int64(length), nil
		}
	}
	return start, nil
}

// isZeroFilled is false after a read error, which the hashing then reports.
func isZeroFilled(section *io.SectionReader) bool {
	offset, err := findTrailingZeros(section, 0, section.Size())
	return err == nil && offset == 0
}
