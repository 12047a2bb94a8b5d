package streamlink

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
)

// Events of a size outside these bounds are sent as they are. The upper one bounds the time for which a link's other events wait.
const minCompressedSize, maxCompressedSize = 512, 2 << 20

// decompressor is what flate.NewReader returns.
type decompressor interface {
	io.Reader
	flate.Resetter
}

var (
	compressors = sync.Pool{New: func() any {
		writer, _ := flate.NewWriter(nil, flate.BestSpeed) // Only an invalid level fails.
		return writer
	}}
	decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// compressFrame returns a frameCompressedBatch with the events of sealed, after batchHeaderSize
// reserved bytes. It returns nil if that is not smaller.
func compressFrame(sealed *sealedFrame) []byte {
	events := sealed.batch[batchHeaderSize:]
	size := len(events) + len(sealed.attachment)
	if size < minCompressedSize || size > maxCompressedSize {
		return nil
	}
	compressed := bytes.NewBuffer(binary.AppendUvarint(make([]byte, batchHeaderSize, batchHeaderSize+size/2), uint64(size)))
	writer := compressors.Get().(*flate.Writer)
	defer compressors.Put(writer)
	writer.Reset(compressed)
	_, eventsErr := writer.Write(events)
	_, attachmentErr := writer.Write(sealed.attachment)
	err := errors.Join(eventsErr, attachmentErr, writer.Close())
	if err != nil || compressed.Len() >= batchHeaderSize+size {
		return nil
	}
	return compressed.Bytes()
}

// decompressEvents returns a new buffer with the events of a frameCompressedBatch.
func decompressEvents(compressed []byte) ([]byte, error) {
	size, headerSize := binary.Uvarint(compressed)
	if headerSize <= 0 || size > maxCompressedSize {
		return nil, fmt.Errorf("%w: the size of its compressed events is invalid or above %d bytes", errMalformedBatch, maxCompressedSize)
	}
	reader := decompressors.Get().(decompressor)
	defer decompressors.Put(reader)
	events := make([]byte, size)
	err := reader.Reset(bytes.NewReader(compressed[headerSize:]), nil)
	if err == nil {
		_, err = io.ReadFull(reader, events)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: decompress %d bytes of events: %w", errMalformedBatch, size, err)
	}
	return events, nil
}
