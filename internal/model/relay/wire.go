package relay

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/net/frame"
)

// Each message is one frame. Except in Ping and Pong, the frame begins with the
// 8-byte version key. Other integers are unsigned varints, and a list of blocks
// is the differences between consecutive indexes up to the end of the frame.
// BlockData has fixed-width fields, so that its payload can be read in place.
const (
	typePing frame.Type = iota + 1
	typePong
	typeSubscribe
	typeUnsubscribe
	typeBlockRequest
	typeUnsentRequest
	typeHoldings
	typeManifestRequest
	typeReject
	typeAnnouncement
	typeUnavailable
	typeBlockData
	typeManifestData
	// These are variants of Pong, UnsentRequest and Announcement.
	typeLossTolerantPong
	typeBatchRequest
	// typeSizedAnnouncement begins with IsAwaitingOrigin, the number of sizes, and the complement of each.
	typeSizedAnnouncement
)

// The scheduler never sees these frames.
const (
	typeBases frame.Type = iota + 64
	typeCodedBlockData
)

const (
	versionKeyBytes      = 8
	blockDataFieldBytes  = versionKeyBytes + 4 + 4
	codedBlockFieldBytes = blockDataFieldBytes + versionKeyBytes
	// maxFieldBytes limits a message without a payload. The longest is an Announcement.
	maxFieldBytes = versionKeyBytes + (7+scheduler.MaxListedBlockCount)*binary.MaxVarintLen32
)

// appendMessage appends the frame of message, without the payloadSize bytes that
// the caller must write after a BlockData or a ManifestData.
func appendMessage(buffer []byte, message scheduler.Message, payloadSize int) []byte {
	switch m := message.(type) {
	case scheduler.Ping:
		return frame.AppendHeader(buffer, typePing, 0)
	case scheduler.Pong:
		if m.IsLossTolerant {
			return frame.AppendHeader(buffer, typeLossTolerantPong, 0)
		}
		return frame.AppendHeader(buffer, typePong, 0)
	case scheduler.Subscribe:
		return appendFields(buffer, typeSubscribe, m.Version, nil, uint32(m.Stripes))
	case scheduler.Unsubscribe:
		return appendFields(buffer, typeUnsubscribe, m.Version, nil)
	case scheduler.BlockRequest:
		return appendFields(buffer, typeBlockRequest, m.Version, nil, uint32(m.ID), uint32(m.Block))
	case scheduler.UnsentRequest:
		if m.AcceptsBatch {
			return appendFields(buffer, typeBatchRequest, m.Version, nil, uint32(m.ID), uint32(m.Stripes))
		}
		return appendFields(buffer, typeUnsentRequest, m.Version, nil, uint32(m.ID), uint32(m.Stripes))
	case scheduler.Holdings:
		return appendFields(buffer, typeHoldings, m.Version, m.Blocks)
	case scheduler.ManifestRequest:
		return appendFields(buffer, typeManifestRequest, m.Version, nil)
	case scheduler.Reject:
		return appendFields(buffer, typeReject, m.Version, nil, uint32(m.Block))
	case scheduler.Announcement:
		return appendAnnouncement(buffer, m)
	case scheduler.Unavailable:
		return appendFields(buffer, typeUnavailable, m.Version, nil, uint32(m.ID))
	case scheduler.BlockData:
		return appendBlockFields(frame.AppendHeader(buffer, typeBlockData, blockDataFieldBytes+payloadSize), m)
	case codedBlockData:
		buffer = appendBlockFields(frame.AppendHeader(buffer, typeCodedBlockData, codedBlockFieldBytes+payloadSize), m.BlockData)
		return binary.BigEndian.AppendUint64(buffer, uint64(m.base))
	case scheduler.ManifestData:
		buffer = frame.AppendHeader(buffer, typeManifestData, versionKeyBytes+payloadSize)
		return binary.BigEndian.AppendUint64(buffer, uint64(m.Version))
	default:
		panic(fmt.Sprintf("relay: message %T has no encoding", message))
	}
}

func appendBlockFields(buffer []byte, message scheduler.BlockData) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(message.Version))
	return binary.BigEndian.AppendUint64(buffer, uint64(message.ID)<<32|uint64(message.Block))
}

func appendAnnouncement(buffer []byte, m scheduler.Announcement) []byte {
	frameType, fields := typeAnnouncement, make([]uint32, 0, 7+len(m.Sizes))
	if m.Sizes != nil || m.Status.IsAwaitingOrigin {
		frameType, fields = typeSizedAnnouncement, append(fields, encodeBool(m.Status.IsAwaitingOrigin), uint32(len(m.Sizes)))
		for _, size := range m.Sizes {
			fields = append(fields, uint32(^size))
		}
	}
	fields = append(fields, uint32(m.Status.Health), encodeBool(m.Status.HasManifest), encodeBool(m.Status.HasYielded),
		uint32(m.Status.UnsentStripes), m.HeldCount)
	return appendFields(buffer, frameType, m.Version, m.Blocks, fields...)
}

func appendFields(buffer []byte, frameType frame.Type, key scheduler.VersionKey, blocks []scheduler.BlockIndex, fields ...uint32) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(frame.AppendHeader(buffer, frameType, 0), uint64(key))
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, uint64(field))
	}
	var previous scheduler.BlockIndex
	for _, block := range blocks {
		buffer, previous = binary.AppendUvarint(buffer, uint64(block-previous)), block
	}
	frame.SetLength(buffer[start:])
	return buffer
}

func encodeBool(value bool) uint32 {
	if value {
		return 1
	}
	return 0
}

// messageReader decodes the messages of a stream.
type messageReader struct {
	*frame.Reader
	coding *codingSession
	fields []byte
}

func newMessageReader(stream io.Reader, coding *codingSession) *messageReader {
	return &messageReader{Reader: frame.NewReader(stream, versionKeyBytes+manifest.MaxEncodedSize), coding: coding}
}

// readMessage returns the next message. The caller must then read payloadSize
// bytes with ReadPayload; payloadSize is positive for BlockData and ManifestData.
func (r *messageReader) readMessage() (message scheduler.Message, payloadSize int, err error) {
	frameType, size, err := r.ReadHeader()
	for err == nil && frameType == typeBases {
		if err = r.coding.readBases(r.Reader, size); err == nil {
			frameType, size, err = r.ReadHeader()
		}
	}
	if err != nil {
		return nil, 0, err
	}
	fieldSize, minSize, maxSize := size, 0, maxFieldBytes
	switch frameType {
	case typeBlockData:
		fieldSize, minSize, maxSize = blockDataFieldBytes, blockDataFieldBytes+1, blockDataFieldBytes+manifest.MaxBlockSize
	case typeCodedBlockData:
		fieldSize, minSize, maxSize = codedBlockFieldBytes, codedBlockFieldBytes+1, codedBlockFieldBytes+manifest.MaxBlockSize
	case typeManifestData:
		fieldSize, minSize, maxSize = versionKeyBytes, versionKeyBytes+1, versionKeyBytes+manifest.MaxEncodedSize
	}
	if size < minSize || size > maxSize {
		return nil, 0, fmt.Errorf("%w: frame of type %d has %d bytes, expected %d to %d", scheduler.ErrProtocol, frameType, size, minSize, maxSize)
	}
	r.fields = slices.Grow(r.fields[:0], fieldSize)[:fieldSize]
	if err := r.ReadPayload(r.fields); err != nil {
		return nil, 0, err
	}
	decoder := fieldDecoder{remaining: r.fields}
	message = decoder.decodeMessage(frameType)
	if message == nil || decoder.isInvalid || len(decoder.remaining) > 0 {
		return nil, 0, fmt.Errorf("%w: malformed frame of type %d with %d bytes", scheduler.ErrProtocol, frameType, size)
	}
	return message, size - fieldSize, nil
}

// fieldDecoder consumes the fields of one message. A missing or oversized field
// sets isInvalid and reads as 0.
type fieldDecoder struct {
	remaining []byte
	isInvalid bool
}

// decodeMessage returns nil for an unknown frameType.
func (d *fieldDecoder) decodeMessage(frameType frame.Type) scheduler.Message {
	switch frameType {
	case typePing:
		return scheduler.Ping{}
	case typePong, typeLossTolerantPong:
		return scheduler.Pong{IsLossTolerant: frameType == typeLossTolerantPong}
	}
	key := scheduler.VersionKey(d.readFixed64())
	switch frameType {
	case typeSubscribe:
		return scheduler.Subscribe{Version: key, Stripes: d.readStripes()}
	case typeUnsubscribe:
		return scheduler.Unsubscribe{Version: key}
	case typeBlockRequest:
		return scheduler.BlockRequest{Version: key, ID: d.readRequestID(), Block: d.readBlock()}
	case typeUnsentRequest, typeBatchRequest:
		return scheduler.UnsentRequest{Version: key, ID: d.readRequestID(), Stripes: d.readStripes(), AcceptsBatch: frameType == typeBatchRequest}
	case typeHoldings:
		return scheduler.Holdings{Version: key, Blocks: d.readBlockList()}
	case typeManifestRequest:
		return scheduler.ManifestRequest{Version: key}
	case typeReject:
		return scheduler.Reject{Version: key, Block: d.readBlock()}
	case typeAnnouncement:
		return d.readAnnouncement(key)
	case typeSizedAnnouncement:
		return d.readSizedAnnouncement(key)
	case typeUnavailable:
		return scheduler.Unavailable{Version: key, ID: d.readRequestID()}
	case typeBlockData:
		return d.readBlockData(key)
	case typeCodedBlockData:
		return codedBlockData{BlockData: d.readBlockData(key), base: scheduler.VersionKey(d.readFixed64())}
	case typeManifestData:
		return scheduler.ManifestData{Version: key}
	default:
		return nil
	}
}

func (d *fieldDecoder) readAnnouncement(key scheduler.VersionKey) scheduler.Announcement {
	return scheduler.Announcement{Version: key, Status: d.readStatus(), HeldCount: d.readVarint(manifest.MaxBlockCount), Blocks: d.readBlockList()}
}

func (d *fieldDecoder) readSizedAnnouncement(key scheduler.VersionKey) scheduler.Announcement {
	isAwaitingOrigin := d.readVarint(1) == 1
	var sizes []scheduler.WireSize
	for range d.readVarint(scheduler.MaxListedBlockCount) {
		sizes = append(sizes, ^scheduler.WireSize(d.readVarint(math.MaxUint8)))
	}
	announcement := d.readAnnouncement(key)
	announcement.Status.IsAwaitingOrigin, announcement.Sizes = isAwaitingOrigin, sizes
	if sizes != nil && len(sizes) != len(announcement.Blocks) {
		d.markInvalid()
	}
	return announcement
}

func (d *fieldDecoder) markInvalid() { d.remaining, d.isInvalid = nil, true }

func (d *fieldDecoder) readFixed64() uint64 {
	if len(d.remaining) < 8 {
		d.markInvalid()
		return 0
	}
	value := binary.BigEndian.Uint64(d.remaining)
	d.remaining = d.remaining[8:]
	return value
}

func (d *fieldDecoder) readVarint(limit uint32) uint32 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 || value > uint64(limit) {
		d.markInvalid()
		return 0
	}
	d.remaining = d.remaining[length:]
	return uint32(value)
}

func (d *fieldDecoder) readBlockData(key scheduler.VersionKey) scheduler.BlockData {
	fields := d.readFixed64()
	return scheduler.BlockData{Version: key, ID: scheduler.RequestID(fields >> 32), Block: scheduler.BlockIndex(fields)}
}

func (d *fieldDecoder) readRequestID() scheduler.RequestID {
	return scheduler.RequestID(d.readVarint(math.MaxUint32))
}

func (d *fieldDecoder) readStripes() scheduler.StripeMask {
	return scheduler.StripeMask(d.readVarint(uint32(scheduler.AllStripes)))
}

func (d *fieldDecoder) readBlock() scheduler.BlockIndex {
	return scheduler.BlockIndex(d.readVarint(manifest.MaxBlockCount))
}

func (d *fieldDecoder) readStatus() scheduler.Status {
	return scheduler.Status{
		Health:        scheduler.Health(d.readVarint(uint32(scheduler.HealthGood))),
		HasManifest:   d.readVarint(1) == 1,
		HasYielded:    d.readVarint(1) == 1,
		UnsentStripes: d.readStripes(),
	}
}

func (d *fieldDecoder) readBlockList() []scheduler.BlockIndex {
	var blocks []scheduler.BlockIndex
	var block uint32
	for len(d.remaining) > 0 {
		block += d.readVarint(manifest.MaxBlockCount - block)
		blocks = append(blocks, scheduler.BlockIndex(block))
	}
	return blocks
}
