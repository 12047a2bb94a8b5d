// Package frame is the framing of every raw protocol between nodes: one type
// byte, a big-endian uint32 payload length, and the payload.
package frame

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// HeaderSize is the number of bytes before a frame's payload.
const HeaderSize = 5

// Type is a frame's kind. Each protocol defines its own values.
type Type byte

// ErrTooLarge reports a payload length above the Reader's limit.
var ErrTooLarge = errors.New("frame too large")

// AppendHeader appends the header of a frame with payloadSize bytes.
func AppendHeader(buffer []byte, frameType Type, payloadSize int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(frameType)), uint32(payloadSize))
}

// Append appends a whole frame.
func Append(buffer []byte, frameType Type, payload []byte) []byte {
	return append(AppendHeader(buffer, frameType, len(payload)), payload...)
}

// SetLength sets the length in the header at encoded[0] to cover the rest of
// encoded. It completes a frame whose size was unknown to AppendHeader.
func SetLength(encoded []byte) {
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-HeaderSize))
}

// Reader decodes frames from a stream.
type Reader struct {
	source       *bufio.Reader
	payloadLimit int
	header       [HeaderSize]byte
	payload      []byte
}

// NewReader returns a Reader that rejects payloads above payloadLimit bytes.
// Pass a *bufio.Reader to choose a larger read buffer.
func NewReader(source io.Reader, payloadLimit int) *Reader {
	return &Reader{source: bufio.NewReader(source), payloadLimit: payloadLimit}
}

// Next returns the next frame. The payload is valid until the next call. The
// error is io.EOF only between frames.
func (r *Reader) Next() (Type, []byte, error) {
	frameType, payloadSize, err := r.ReadHeader()
	if err != nil {
		return 0, nil, err
	}
	r.payload = slices.Grow(r.payload[:0], payloadSize)[:payloadSize]
	if err := r.ReadPayload(r.payload); err != nil {
		return 0, nil, err
	}
	return frameType, r.payload, nil
}

// ReadHeader returns the next frame's type and payload size. The caller must
// then consume exactly that many bytes with ReadPayload.
func (r *Reader) ReadHeader() (Type, int, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, 0, err
	}
	payloadSize := int64(binary.BigEndian.Uint32(r.header[1:]))
	if payloadSize > int64(r.payloadLimit) {
		return 0, 0, fmt.Errorf("%w: type %d has %d bytes, limit %d", ErrTooLarge, r.header[0], payloadSize, r.payloadLimit)
	}
	return Type(r.header[0]), int(payloadSize), nil
}

// ReadPayload fills destination with the next bytes of the current payload.
func (r *Reader) ReadPayload(destination []byte) error {
	_, err := io.ReadFull(r.source, destination)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
