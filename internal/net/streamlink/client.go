package streamlink

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// DefaultSilenceTimeout suits a link inside a site. It detects a frozen worker
// within 1.25 s, or 2 s if the worker had no streams.
const DefaultSilenceTimeout = 4 * busyHeartbeatInterval

var requestBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Receiver handles what a Session sends. Events of a cancelled stream may still
// arrive.
type Receiver interface {
	// HandleAccept receives the labels of a spilled stream.
	HandleAccept(streamID StreamID, accept *workerv1.Accept)
	// HandleTokens receives the UTF-8 text of a stream's next tokenCount tokens.
	// text stays valid until HandleBatchEnd returns.
	HandleTokens(streamID StreamID, text []byte, tokenCount int)
	// HandleEnd receives a stream's last event.
	HandleEnd(streamID StreamID, end *workerv1.End)
	// HandleState receives an encoded message of the peer's SendState: from a
	// worker, a workerv1.Status. An error closes the link.
	HandleState(encoded []byte) error
	// HandleBatchEnd follows each frame, heartbeats included.
	HandleBatchEnd()
}

// Client is the end of a link that starts streams.
type Client struct{ *link }

// NewClient wraps conn. Run fails with ErrPeerSilent after silenceTimeout
// without a byte from the peer, or 750 ms later if the peer's load is 0.
func NewClient(conn net.Conn, silenceTimeout time.Duration) *Client {
	return &Client{newLink(conn, liveness{checkInterval: busyHeartbeatInterval, silenceTimeout: silenceTimeout, sendsPings: true})}
}

// Start opens a stream. It does not retain request. After an error nothing was
// sent, and other streams are unaffected.
func (c *Client) Start(streamID StreamID, request *workerv1.Request) error {
	buffer := requestBuffers.Get().(*[]byte)
	defer requestBuffers.Put(buffer)
	payload, err := proto.MarshalOptions{}.MarshalAppend((*buffer)[:0], request)
	if err != nil {
		return fmt.Errorf("encode request: %w", err)
	}
	if cap(payload) <= retainedBufferLimit {
		*buffer = payload
	}
	// The other half of the queue is reserved for events that cannot be refused.
	if err := c.tryEnqueue(event{kind: eventStart, streamID: streamID, payload: payload}, queueLimit/2); err != nil {
		return err
	}
	c.Flush()
	return nil
}

// Cancel ends a stream and frees its slot. The peer does not acknowledge it.
func (c *Client) Cancel(streamID StreamID) {
	c.enqueue(event{kind: eventCancel, streamID: streamID})
	c.Flush()
}

// PeerLoad returns the value of the peer's SetLoad as of its latest frame: for
// a worker, its open streams from all routers.
func (c *Client) PeerLoad() int { return int(c.peerLoad.Load()) }

// Run serves the link until it fails or ctx ends. The error is never nil.
func (c *Client) Run(ctx context.Context, receiver Receiver) error {
	return c.run(ctx, func(e event) error { return deliverToReceiver(e, receiver) }, receiver.HandleBatchEnd)
}

func deliverToReceiver(e event, receiver Receiver) error {
	switch e.kind {
	case eventTokens:
		receiver.HandleTokens(e.streamID, e.payload, e.tokenCount)
		return nil
	case eventAccept:
		return deliverMessage(e, &workerv1.Accept{}, receiver.HandleAccept)
	case eventEnd:
		return deliverMessage(e, &workerv1.End{}, receiver.HandleEnd)
	case eventState:
		return receiver.HandleState(e.payload)
	default:
		return errMalformedBatch
	}
}
