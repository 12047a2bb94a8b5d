package streamlink

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// DefaultSilenceTimeout suits a link inside a site. It detects a frozen worker
// within 1.25 s, or 2 s if the worker had no streams.
const DefaultSilenceTimeout = 4 * busyHeartbeatInterval

var (
	requestBuffers    = sync.Pool{New: func() any { return new([]byte) }}
	requestBodyNumber = findBodyNumber(&workerv1.Request{})
)

// Receiver handles what a Session sends. Events of a cancelled stream may still
// arrive.
type Receiver interface {
	// HandleAccept receives the labels of a spilled stream.
	HandleAccept(streamID StreamID, accept *workerv1.Accept)
	// HandleOutput receives the next part of a streamed response. output.Data stays
	// valid until HandleBatchEnd returns.
	HandleOutput(streamID StreamID, output openaiwire.Output)
	// HandleEnd receives a stream's last event.
	HandleEnd(streamID StreamID, end *workerv1.End)
	// HandleState receives an encoded message of the peer's SendState: from a
	// worker, a workerv1.Status. An error closes the link.
	HandleState(encoded []byte) error
	// HandleSuspects receives the argument of the peer's SendSuspects.
	HandleSuspects(updates *workerv1.SuspectUpdates)
	// HandleBatchEnd follows each frame, heartbeats included.
	HandleBatchEnd()
}

// Client is the end of a link that starts streams.
type Client struct {
	*link
	receipts receiptTracker
	credit   creditTracker
	// The reading goroutine owns acceptsEndParts and partialEnd, the End whose parts are arriving.
	acceptsEndParts bool
	partialEnd      event
	// It also owns the buffer blockChanges, and hasPaceSubscription.
	blockChanges        []BlockChange
	hasPaceSubscription bool
	pace                atomic.Pointer[workerv1.Pace]
}

// NewClient wraps conn. Run fails with ErrPeerSilent after silenceTimeout
// without a byte from the peer, or 750 ms later if the peer's load is 0.
func NewClient(conn net.Conn, silenceTimeout time.Duration) *Client {
	client := &Client{link: newLink(conn, liveness{checkInterval: busyHeartbeatInterval, silenceTimeout: silenceTimeout, sendsPings: true})}
	client.credit.setCredit(Credit{StartLimit: noLimit, BurstLimit: noLimit, MaxRank: MaxRank})
	return client
}

// EnableCompression compresses each later request.
func (c *Client) EnableCompression() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue.compressesStarts = true
}

// Start opens a stream. It retains only request.Body, whose bytes must not change.
// After an error nothing was sent, and other streams are unaffected.
func (c *Client) Start(streamID StreamID, request *workerv1.Request) error {
	buffer := requestBuffers.Get().(*[]byte)
	defer requestBuffers.Put(buffer)
	request.NeedsReceipt = c.receipts.isEnabled
	start, err := newBodyEvent(eventStart, streamID, (*buffer)[:0], request, requestBodyNumber, &request.Body)
	if err != nil {
		return err
	}
	if cap(start.payload) <= retainedBufferLimit {
		*buffer = start.payload
	}
	c.expectReceipt(streamID)
	// The other half of the queue is reserved for events that cannot be refused.
	if err := c.tryEnqueue(start, batchLimit/2); err != nil {
		c.endReceiptWait(streamID, false)
		return err
	}
	c.credit.startCount.Add(1)
	c.Flush()
	return nil
}

// Cancel ends a stream and frees its slot. The peer does not acknowledge it.
// A backlogged request is removed from the queue, and never sent.
func (c *Client) Cancel(streamID StreamID) {
	c.mutex.Lock()
	isRemoved := c.queue.removeStart(streamID)
	c.mutex.Unlock()
	if isRemoved {
		c.credit.startCount.Add(-1)
		c.endReceiptWait(streamID, false)
	} else {
		c.enqueue(event{kind: eventCancel, streamID: streamID})
		c.Flush()
	}
}

// IsBacklogged reports whether the request of streamID is waiting for the connection to accept earlier ones.
func (c *Client) IsBacklogged(streamID StreamID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.starts[streamID] != nil
}

// HasBacklog reports whether IsBacklogged is true for any stream.
func (c *Client) HasBacklog() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue.starts) > 0
}

// PeerLoad returns the value of the peer's SetLoad as of its latest frame: for
// a worker, its open streams from all routers.
func (c *Client) PeerLoad() int { return int(c.peerLoad.Load() & maxLoad) }

// PeerPreemptibleLoad returns the part of PeerLoad that has low priority.
func (c *Client) PeerPreemptibleLoad() int { return int(c.peerLoad.Load() >> loadBitCount) }

// Run serves the link until it fails or ctx ends. The error is never nil.
func (c *Client) Run(ctx context.Context, receiver Receiver) error {
	return c.run(ctx, func(e event) error {
		switch e.kind {
		case eventReceipt:
			c.endReceiptWait(e.streamID, true)
			return nil
		case eventLagProbe:
			c.sendLagProbe()
			return nil
		case eventCredit:
			return c.credit.receiveCredit(e)
		case eventEndPart:
			return c.joinEndPart(e, receiver)
		case eventPromptLoad:
			return c.receivePromptLoad(e, receiver)
		case eventPace:
			return c.receivePace(e)
		default:
			return deliverToReceiver(e, receiver)
		}
	}, receiver.HandleBatchEnd)
}

func deliverToReceiver(e event, receiver Receiver) error {
	if e.isOutput() {
		receiver.HandleOutput(e.streamID, openaiwire.Output{Kind: openaiwire.OutputKind(e.kind - eventOutput), TokenCount: e.tokenCount, Data: e.payload})
		return nil
	}
	switch e.kind {
	case eventSuspects:
		return deliverMessage(e, &workerv1.SuspectUpdates{}, func(_ StreamID, updates *workerv1.SuspectUpdates) { receiver.HandleSuspects(updates) })
	case eventAccept:
		return deliverMessage(e, &workerv1.Accept{}, receiver.HandleAccept)
	case eventEnd:
		end := &workerv1.End{}
		if err := decodeBodyEvent(e, end, endBodyNumber, &end.Body); err != nil {
			return err
		}
		receiver.HandleEnd(e.streamID, end)
		return nil
	case eventState:
		return receiver.HandleState(e.payload)
	default:
		return errMalformedBatch
	}
}
