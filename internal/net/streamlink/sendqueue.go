package streamlink

import (
	"encoding/binary"
	"fmt"
)

// sendQueue is the events that a link has not begun to write, in order.
type sendQueue struct {
	// sealed is the frames that precede pending. sealedSize is their size in bytes, and that of the bodies of splitEnds.
	sealed     []*sealedFrame
	sealedSize int64
	// starts has each frame of sealed whose last event is an eventStart that is large or follows a backlog.
	starts map[StreamID]*sealedFrame
	// pending is the last frame: batchHeaderSize reserved bytes, then events.
	pending []byte
	// compressesStarts seals a frame after each eventStart. No two requests then share a
	// dictionary, through which a frame's size would reveal one's text to the other's client.
	compressesStarts bool
	// splitsEnds means that the peer accepts eventEndPart.
	splitsEnds bool
	splitEnds  []splitEnd
	// sealsOutput is set by PermitBacklog.
	sealsOutput bool
	// callbacks follow the write of pending.
	callbacks []func()
}

// sealedFrame is a frame whose last event begins at lastEventOffset of batch, and ends with attachment.
type sealedFrame struct {
	batch, attachment []byte
	lastEventOffset   int
	lastStreamID      StreamID
	shouldCompress    bool
}

func (f *sealedFrame) getSize() int64 { return int64(len(f.batch) + len(f.attachment)) }

func newSendQueue() sendQueue {
	return sendQueue{starts: map[StreamID]*sealedFrame{}, pending: make([]byte, batchHeaderSize)}
}

// pushEvent fails if the copied bytes of the last frame would exceed byteLimit.
func (q *sendQueue) pushEvent(e event, byteLimit int) error {
	const eventHeaderLimit = 1 + 3*binary.MaxVarintLen64
	if e.kind == eventEnd && q.splitsEnds && len(e.body) > maxUnsplitBodySize {
		return q.pushSplitEnd(e)
	}
	if e.kind == eventState && len(q.splitEnds) > 1 {
		awaited := &q.splitEnds[len(q.splitEnds)-2]
		awaited.laterEvents = appendEvent(awaited.laterEvents, e)
		return nil
	}
	offset := len(q.pending)
	if size := offset + eventHeaderLimit + len(e.payload); size > byteLimit {
		return fmt.Errorf("%w: %d bytes of events, limit %d", ErrQueueFull, size, byteLimit)
	}
	// A request behind a backlog ends its frame, so that removeStart can remove it.
	isStart, isLarge := e.kind == eventStart, len(e.body) >= minAttachmentSize
	isBacklogged := isStart && (isLarge || len(q.starts) > 0 || q.sealedSize+int64(offset) >= minAttachmentSize)
	shouldCompress := isStart && q.compressesStarts
	isFull := q.sealsOutput && e.isOutput() && offset+len(e.payload) >= outputFrameSize
	if !isLarge && !isBacklogged && !shouldCompress && !isFull {
		q.pending = append(appendEvent(q.pending, e), e.body...)
		return nil
	}
	if err := q.checkAttachment(e.body); err != nil {
		return err
	}
	sealed := &sealedFrame{batch: appendEvent(q.pending, e), attachment: e.body, lastEventOffset: offset, lastStreamID: e.streamID, shouldCompress: shouldCompress}
	q.sealed, q.pending = append(q.sealed, sealed), make([]byte, batchHeaderSize)
	q.sealedSize += sealed.getSize()
	if isBacklogged {
		q.starts[e.streamID] = sealed
	}
	return nil
}

// checkAttachment fails if body would exceed attachmentLimit.
func (q *sendQueue) checkAttachment(body []byte) error {
	if size := q.sealedSize + int64(len(body)); size > attachmentLimit {
		return fmt.Errorf("%w: %d bytes of sealed frames, limit %d", ErrQueueFull, size, int64(attachmentLimit))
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
