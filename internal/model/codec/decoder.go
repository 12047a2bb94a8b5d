package codec

import (
	"fmt"
	"sync"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

var planeDecoders = sync.Pool{New: func() any { return new(planeDecoder) }}

// DecodeBlock fills output, which has the length of the original block. base may
// be nil. An error is ErrCorrupt unless base returned it. DecodeBlock is safe for
// concurrent use, and needs at most 5 times the block's length in memory.
func DecodeBlock(output, coded []byte, base manifest.ModelReader) error {
	if len(coded) == 0 || coded[0] != formatVersion {
		return fmt.Errorf("%w: it does not start with format version %d", ErrCorrupt, formatVersion)
	}
	for reader := (fieldReader{input: coded[1:]}); len(reader.input) > 0; {
		s := reader.readSegment(len(output))
		if reader.err != nil {
			return reader.err
		}
		if err := decodeSegment(output[:s.length], s, base); err != nil {
			return err
		}
		output = output[s.length:]
	}
	if len(output) > 0 {
		return fmt.Errorf("%w: no segment covers the last %d bytes", ErrCorrupt, len(output))
	}
	return nil
}

func decodeSegment(output []byte, s segment, base manifest.ModelReader) error {
	if s.method == methodRaw {
		copy(output, s.payload)
		return nil
	}
	if err := readPrediction(output, s, base); err != nil {
		return err
	}
	if s.method == methodSparse {
		return applyChanges(output, s.payload)
	}
	decoder := planeDecoders.Get().(*planeDecoder)
	defer planeDecoders.Put(decoder)
	return decoder.decodePlanes(output, s.layout, s.payload)
}

// readPrediction fills output with the segment's range of base, or with zeros if its method has none.
func readPrediction(output []byte, s segment, base manifest.ModelReader) error {
	if !s.method.hasBase() {
		clear(output)
		return nil
	}
	if base == nil || s.baseFileIndex >= len(base.Files()) || s.baseOffset > base.Files()[s.baseFileIndex].Size-int64(len(output)) {
		return fmt.Errorf("%w: the base lacks %d bytes at offset %d of file %d", ErrCorrupt, len(output), s.baseOffset, s.baseFileIndex)
	}
	_, err := base.ReadExtent(manifest.Extent{FileIndex: s.baseFileIndex, Offset: s.baseOffset, Length: len(output)}, output)
	return err
}
