package streamlink

import (
	"encoding/binary"
	"fmt"
)

// sendQueue is the events that a link has not begun to write, in order.
type sendQueue struct {
	// sealed is the frames that precede pending, and sealedSize is their size in bytes.
	sealed     []*sealedFrame
	sealedSize int64
	// starts has each frame of sealed whose last event is an eventStart.
	starts map[StreamID]*sealedFrame
	// pending is the last frame: batchHeaderSize reserved bytes, then events.
	pending []byte
}

// sealedFrame is a frame whose last event begins at lastEventOffset of batch, and ends with attachment.
type sealedFrame struct {
	batch, attachment []byte
	lastEventOffset   int
	lastStreamID      StreamID
}

func (f *sealedFrame) getSize() int64 { return int64(len(f.batch) + len(f.attachment)) }

func newSendQueue() sendQueue {
	return sendQueue{starts: map[StreamID]*sealedFrame{}, pending: make([]byte, batchHeaderSize)}
}

// pushEvent fails if the copied bytes of the last frame would exceed byteLimit.
func (q *sendQueue) pushEvent(e event, byteLimit int) error {
	const eventHeaderLimit = 1 + 3*binary.MaxVarintLen64
	offset := len(q.pending)
	if size := offset + eventHeaderLimit + len(e.payload); size > byteLimit {
		return fmt.Errorf("%w: %d bytes of events, limit %d", ErrQueueFull, size, byteLimit)
	}
	// A request behind a backlog ends its frame, so that removeStart can remove it.
	isBacklogged := e.kind == eventStart && (len(q.sealed) > 0 || offset >= minAttachmentSize)
	if len(e.body) < minAttachmentSize && !isBacklogged {
		q.pending = append(appendEvent(q.pending, e), e.body...)
		return nil
	}
	if size := q.sealedSize + int64(len(e.body)); size > attachmentLimit {
		return fmt.Errorf("%w: %d bytes of bodies, limit %d", ErrQueueFull, size, int64(attachmentLimit))
	}
	sealed := &sealedFrame{batch: appendEvent(q.pending, e), attachment: e.body, lastEventOffset: offset, lastStreamID: e.streamID}
	q.sealed, q.pending = append(q.sealed, sealed), make([]byte, batchHeaderSize)
	q.sealedSize += sealed.getSize()
	if e.kind == eventStart {
		q.starts[e.streamID] = sealed
	}
	return nil
}

// removeStart removes the eventStart of streamID, and reports whether q.starts had it.
func (q *sendQueue) removeStart(streamID StreamID) bool {
	sealed := q.starts[streamID]
	if sealed == nil {
		return false
	}
	delete(q.starts, streamID)
	q.sealedSize -= sealed.getSize() - int64(sealed.lastEventOffset)
	sealed.batch, sealed.attachment = sealed.batch[:sealed.lastEventOffset], nil
	return true
}

// popSealedFrame returns the first sealed frame that has an event, or nil.
func (q *sendQueue) popSealedFrame() *sealedFrame {
	for len(q.sealed) > 0 {
		first := q.sealed[0]
		q.sealed[0] = nil
		q.sealed = q.sealed[1:]
		q.sealedSize -= first.getSize()
		delete(q.starts, first.lastStreamID)
		if len(first.batch) > batchHeaderSize {
			return first
		}
	}
	return nil
}

// swapPendingFrame returns the last frame, and starts the next in buffer. It requires that no frame is sealed.
func (q *sendQueue) swapPendingFrame(buffer []byte) (batch []byte) {
	batch, q.pending = q.pending, buffer[:batchHeaderSize]
	return batch
}
