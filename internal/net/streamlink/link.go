package streamlink

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/largecopy"
	"github.com/gulmora/gulmora/internal/core/starvation"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/frame"
)

var (
	// ErrPeerSilent reports that no byte arrived within the silence timeout.
	ErrPeerSilent = errors.New("peer is silent")
	// ErrQueueFull reports that the peer reads more slowly than this end sends.
	ErrQueueFull = errors.New("send queue is full")
)

const (
	readBufferSize = 16 << 10
	// retainedBufferLimit is the largest buffer that is reused, in bytes.
	retainedBufferLimit = 256 << 10
	batchHeaderSize     = frame.HeaderSize + loadSize
)

// link is the part that both ends share: the send queue, heartbeats and the
// read loop.
type link struct {
	conn     net.Conn
	liveness liveness
	// frameInterval is the least time between frames.
	frameInterval time.Duration

	localLoad atomic.Uint32
	sentLoad  atomic.Uint32
	peerLoad  atomic.Uint32
	// startCount is the streams that the peer has started since the last frame to it.
	startCount atomic.Uint32
	source     activityReader
	// sendsReceipts means that the peer has enabled receipts. The reading goroutine owns it.
	sendsReceipts bool
	// onLargeFrameRead, unless it is nil, follows each piece of a frame of minAttachmentSize or more.
	onLargeFrameRead func()
	// monitorPeer ticks clock.
	clock starvation.Clock

	// hasWritten is set by each frame, and cleared by monitorPeer.
	hasWritten atomic.Bool
	// heartbeatDue makes the next flush send a frame even without events.
	heartbeatDue atomic.Bool
	// needsFlush is set by each event, and cleared by Flush.
	needsFlush  atomic.Bool
	flushSignal wakeup.Signal
	// flushRequests is unbuffered, and otherwise acts as flushSignal.
	flushRequests chan struct{}
	closed        chan struct{}

	mutex sync.Mutex
	queue sendQueue
	// closeCause is set once, before closed is closed.
	closeCause error
}

func newLink(conn net.Conn, liveness liveness) *link {
	return &link{
		conn:          conn,
		liveness:      liveness,
		source:        activityReader{reader: conn, createdAt: time.Now()},
		flushSignal:   wakeup.NewSignal(),
		flushRequests: make(chan struct{}),
		closed:        make(chan struct{}),
		queue:         newSendQueue(),
	}
}

// SendState sends message to the peer's HandleState. No message is skipped.
func (l *link) SendState(message proto.Message) {
	l.enqueueMessage(eventState, 0, message)
	l.Flush()
}

// SendEncodedState is SendState for a message that many links send. The caller must not modify encoded afterward.
func (l *link) SendEncodedState(encoded []byte) {
	l.enqueue(event{kind: eventState, payload: encoded})
	l.Flush()
}

// SendSuspects sends updates to the peer's HandleSuspects, without those of a region that the peer may not receive.
// It sends a message even if none is left, because a router's first message subscribes it to the worker's relay.
func (l *link) SendSuspects(updates *workerv1.SuspectUpdates, mayReceive func(core.RegionName) bool) {
	permitted := slices.DeleteFunc(slices.Clone(updates.GetUpdates()), func(update *workerv1.SuspectUpdate) bool { return !mayReceive(core.RegionName(update.GetRegion())) })
	l.enqueueMessage(eventSuspects, 0, &workerv1.SuspectUpdates{Updates: permitted, NeedsPublication: updates.GetNeedsPublication()})
	l.Flush()
}

// Flush sends all queued events in one frame, without waiting for the write.
func (l *link) Flush() {
	hasEvents := l.needsFlush.Load() && l.needsFlush.Swap(false)
	if hasEvents {
		l.flushSignal.Notify()
	}
}

// WaitUntilWritten returns once the socket has every queued event, the link is closed, or ctx ends.
func (l *link) WaitUntilWritten(ctx context.Context) {
	// The writer receives the second request only after it has completed the first.
	for range 2 {
		select {
		case l.flushRequests <- struct{}{}:
		case <-l.closed:
		case <-ctx.Done():
		}
	}
}

func (l *link) enqueueMessage(kind eventKind, streamID StreamID, message proto.Message) {
	payload, err := proto.Marshal(message)
	if err != nil {
		l.close(fmt.Errorf("encode %T: %w", message, err))
		return
	}
	l.enqueue(event{kind: kind, streamID: streamID, payload: payload})
}

// enqueue queues an event that must not be lost while the link is open.
func (l *link) enqueue(e event) {
	if err := l.tryEnqueue(e, batchLimit); err != nil {
		l.close(err)
	}
}

func (l *link) tryEnqueue(e event, byteLimit int) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tryEnqueueLocked(e, byteLimit)
}

func (l *link) tryEnqueueLocked(e event, byteLimit int) error {
	if l.closeCause != nil {
		return l.closeCause
	}
	if err := l.queue.pushEvent(e, byteLimit); err != nil {
		return err
	}
	if !l.needsFlush.Load() {
		l.needsFlush.Store(true)
	}
	return nil
}

func (l *link) close(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeLocked(cause)
}

func (l *link) closeLocked(cause error) {
	if l.closeCause == nil {
		l.closeCause = cause
		close(l.closed)
	}
}

// run serves the link until it fails or ctx ends, and returns the first cause.
func (l *link) run(ctx context.Context, handleEvent func(event) error, handleBatchEnd func()) error {
	var group sync.WaitGroup
	group.Go(l.writeFrames)
	group.Go(func() {
		l.close(l.monitorPeer(ctx))
		l.closeSocket()
	})
	l.close(l.readFrames(handleEvent, handleBatchEnd))
	group.Wait()
	return l.closeCause
}

// closeSocket closes beneath TLS, because tls.Conn.Close waits up to 5 s to
// write its alert to a frozen peer.
func (l *link) closeSocket() {
	socket := l.conn
	if wrapper, ok := socket.(interface{ NetConn() net.Conn }); ok {
		socket = wrapper.NetConn()
	}
	_ = socket.Close()
}

func (l *link) writeFrames() {
	batch := make([]byte, batchHeaderSize)
	heartbeatTimer := time.NewTimer(busyHeartbeatInterval)
	heartbeatTimer.Stop()
	var writtenAt time.Time
	for hasEndParts := false; hasEndParts || l.waitForFlush(heartbeatTimer, writtenAt); {
		l.startCount.Store(0)
		last := l.writeSealedFrames(batch)
		batch, hasEndParts = last.batch, last.hasEndParts
		load := l.localLoad.Load()
		loadChanged := l.sentLoad.Swap(load) != load
		isHeartbeatDue := l.heartbeatDue.Swap(false)
		if isHeartbeatDue || loadChanged || len(batch) > batchHeaderSize || last.followsSealed {
			l.writeFrame(frameBatch, batch, nil, load)
			l.hasWritten.Store(true)
			if writtenAt = time.Now(); load > 0 {
				heartbeatTimer.Reset(computeHeartbeatDelay(writtenAt))
			}
		}
		for _, callback := range last.callbacks {
			callback()
		}
		if cap(batch) > retainedBufferLimit {
			batch = make([]byte, batchHeaderSize)
		}
	}
}

// waitForFlush returns when the frame after that of writtenAt is due.
func (l *link) waitForFlush(heartbeatTimer *time.Timer, writtenAt time.Time) (isOpen bool) {
	select {
	case <-l.closed:
		return false
	case <-heartbeatTimer.C:
		l.heartbeatDue.Store(true)
	case <-l.flushSignal:
	case <-l.flushRequests:
	}
	if delay := l.frameInterval - time.Since(writtenAt); delay > 0 {
		select {
		case <-l.closed:
			return false
		case <-time.After(delay):
		}
	}
	return true
}

// lastFrame is the frame that ends a flush.
type lastFrame struct {
	batch     []byte
	callbacks []func()
	// hasEndParts means that the next frame must follow without a flush.
	followsSealed, hasEndParts bool
}

// writeSealedFrames dequeues one frame at a time, so that Cancel can still remove the
// others. It returns the frame that follows them, in exchange for spareBuffer.
func (l *link) writeSealedFrames(spareBuffer []byte) (last lastFrame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for next := l.queue.popSealedFrame(); next != nil; next = l.queue.popSealedFrame() {
		l.mutex.Unlock()
		l.writeSealedFrame(next)
		last.followsSealed = true
		l.mutex.Lock()
	}
	l.queue.pushNextEndPart()
	last.batch, last.hasEndParts = l.queue.swapPendingFrame(spareBuffer), len(l.queue.splitEnds) > 0 && l.closeCause == nil
	last.callbacks, l.queue.callbacks = l.queue.callbacks, nil
	return last
}

func (l *link) writeSealedFrame(sealed *sealedFrame) {
	if sealed.shouldCompress {
		if compressed := compressFrame(sealed); compressed != nil {
			l.writeFrame(frameCompressedBatch, compressed, nil, l.localLoad.Load())
			return
		}
	}
	l.writeFrame(frameBatch, sealed.batch, sealed.attachment, l.localLoad.Load())
}

// writeFrame closes the link if it fails.
func (l *link) writeFrame(frameType frame.Type, batch, attachment []byte, load uint32) {
	header := frame.AppendHeader(batch[:0], frameType, len(batch)+len(attachment)-frame.HeaderSize)
	binary.BigEndian.PutUint32(batch[len(header):], load)
	_, err := l.conn.Write(batch)
	if err == nil && len(attachment) > 0 {
		_, err = l.conn.Write(attachment)
	}
	if err != nil {
		l.close(fmt.Errorf("write a frame of %d bytes: %w", len(batch)+len(attachment), err))
	}
}

func (l *link) readFrames(handleEvent func(event) error, handleBatchEnd func()) error {
	reader := frame.NewReader(bufio.NewReaderSize(&l.source, readBufferSize), batchLimit+MaxBodySize)
	var retained []byte
	for {
		frameType, payloadSize, err := reader.ReadHeader()
		if err != nil {
			return fmt.Errorf("read frame: %w", err)
		}
		payload := largecopy.Grow(retained[:0], payloadSize)[:payloadSize]
		if cap(payload) <= retainedBufferLimit {
			retained = payload
		}
		if err := l.readPayload(reader, payload); err != nil {
			return fmt.Errorf("read a frame of %d bytes: %w", payloadSize, err)
		}
		if frameType != frameBatch && frameType != frameCompressedBatch || len(payload) < loadSize {
			return fmt.Errorf("%w: type %d, %d bytes", errMalformedBatch, frameType, len(payload))
		}
		l.peerLoad.Store(binary.BigEndian.Uint32(payload))
		events := payload[loadSize:]
		if frameType == frameCompressedBatch {
			events, err = decompressEvents(events)
			if err != nil {
				return err
			}
		}
		err = dispatchEvents(events, handleEvent)
		handleBatchEnd()
		if err != nil {
			return err
		}
		// Any frame may be a ping, because a ping shares its frame with queued events.
		if !l.liveness.sendsPings && l.sentLoad.Load() == 0 {
			l.sendHeartbeat()
		}
	}
}

// readPayload sends heartbeats while a large frame arrives, because the pings that
// an idle Session would answer wait behind it.
func (l *link) readPayload(reader *frame.Reader, payload []byte) error {
	answeredAt := l.source.getLastReadTime()
	for piece := range slices.Chunk(payload, readBufferSize) {
		if err := reader.ReadPayload(piece); err != nil {
			return err
		}
		if len(payload) >= minAttachmentSize && l.onLargeFrameRead != nil {
			l.onLargeFrameRead()
		}
		if readAt := l.source.getLastReadTime(); readAt.Sub(answeredAt) >= busyHeartbeatInterval/2 {
			answeredAt = readAt
			if l.sendsReceipts {
				l.enqueue(event{kind: eventReceipt})
			}
			l.sendHeartbeat()
		}
	}
	return nil
}

func dispatchEvents(encoded []byte, handleEvent func(event) error) error {
	for len(encoded) > 0 {
		next, rest, err := parseEvent(encoded)
		if err != nil {
			return err
		}
		if err := handleEvent(next); err != nil {
			return fmt.Errorf("event of kind %d for stream %d: %w", next.kind, next.streamID, err)
		}
		encoded = rest
	}
	return nil
}

// deliverMessage decodes e's payload into message and passes it to handle.
func deliverMessage[Message proto.Message](e event, message Message, handle func(StreamID, Message)) error {
	if err := proto.Unmarshal(e.payload, message); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	handle(e.streamID, message)
	return nil
}
