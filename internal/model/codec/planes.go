package codec

import (
	"encoding/binary"
	"fmt"

	"github.com/gulmora/gulmora/internal/model/codec/rans"
)

// A payload of planes has a varint length and the coded bytes for each plane.
// A length of storedPlane means that the plane's words follow uncoded.
const storedPlane = 0

// planeEncoder holds reusable buffers.
type planeEncoder struct {
	entropy                              rans.Encoder
	values, predictions, contexts, coded []byte
}

// appendPlanes codes data against prediction. Both are a positive number of whole groups.
func (e *planeEncoder) appendPlanes(output []byte, l layout, data, prediction []byte) []byte {
	for _, plane := range l.listPlanes(l.splitPlanes(data, &e.values), l.splitPlanes(prediction, &e.predictions), &e.contexts) {
		var isCoded bool
		e.coded, isCoded = e.entropy.AppendPlane(e.coded[:0], &plane)
		if isCoded && len(e.coded) < len(plane.Values) {
			output = append(binary.AppendUvarint(output, uint64(len(e.coded))), e.coded...)
		} else {
			output = append(append(output, storedPlane), plane.Values...)
		}
	}
	return output
}

// planeDecoder holds reusable buffers.
type planeDecoder struct {
	entropy         rans.Decoder
	words, contexts []byte
}

// decodePlanes replaces the prediction in data with the decoded bytes.
func (d *planeDecoder) decodePlanes(data []byte, l layout, payload []byte) error {
	if l.groupSize == 0 || len(data) == 0 || len(data)%l.groupSize != 0 {
		return fmt.Errorf("%w: segment length %d is not a positive multiple of group size %d", ErrCorrupt, len(data), l.groupSize)
	}
	words := l.splitPlanes(data, &d.words)
	reader := fieldReader{input: payload}
	for _, plane := range l.listPlanes(words, words, &d.contexts) {
		length := int(reader.readNumber("plane length", int64(len(payload))))
		if length == storedPlane {
			copy(plane.Values, reader.readBytes(len(plane.Values)))
		} else if err := d.entropy.DecodePlane(&plane, reader.readBytes(length)); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	}
	l.mergePlanes(data, words)
	return reader.err
}
