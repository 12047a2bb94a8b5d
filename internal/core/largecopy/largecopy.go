// Package largecopy copies bodies of up to hundreds of megabytes in steps. Go cannot preempt one copy, so a
// garbage collection that starts meanwhile stops every goroutine until its end. With page faults
// that can take seconds, in which a node sends no heartbeat.
package largecopy

import (
	"io"
	"runtime"
	"slices"
	"strings"
)

// stepSize is in bytes.
const stepSize = 1 << 20

// Grow is slices.Grow.
func Grow(buffer []byte, size int) []byte {
	neededSize := len(buffer) + size
	if neededSize <= max(cap(buffer), stepSize) {
		return slices.Grow(buffer, size)
	}
	return Append(make([]byte, 0, max(neededSize, len(buffer)+len(buffer)/4)), buffer)
}

// Append is the built-in append.
func Append[Data string | []byte](buffer []byte, data Data) []byte {
	buffer = Grow(buffer, len(data))
	for ; len(data) > stepSize; data = data[stepSize:] {
		buffer = append(buffer, data[:stepSize]...)
		runtime.Gosched()
	}
	return append(buffer, data...)
}

// ReadString is io.ReadAll with a string as its result.
func ReadString(reader io.Reader) (string, error) {
	first, err := io.ReadAll(io.LimitReader(reader, stepSize))
	pieces, totalSize := [][]byte{first}, len(first)
	for size := len(first); err == nil && size == stepSize; totalSize += size {
		piece := make([]byte, stepSize)
		for size = 0; err == nil && size < stepSize; {
			var readSize int
			readSize, err = reader.Read(piece[size:])
			size += readSize
		}
		pieces = append(pieces, piece[:size])
	}
	if err != nil && err != io.EOF { //nolint:errorlint // A reader returns io.EOF unwrapped.
		return "", err
	}
	var content strings.Builder
	content.Grow(totalSize)
	for index, piece := range pieces {
		if index > 0 {
			runtime.Gosched()
		}
		content.Write(piece)
	}
	return content.String(), nil
}
