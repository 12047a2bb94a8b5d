package streamlink

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

// receiptTracker detects a Session that keeps sending, but receives nothing. link.mutex guards pending.
type receiptTracker struct {
	isEnabled bool
	// pending is the started streams without a receipt, in the order of their requests.
	pending []StreamID
	// waitOffset is the time after activityReader.createdAt since which neither a receipt nor a large frame has arrived, or 0 while it is empty.
	waitOffset atomic.Int64
}

// EnableReceipts makes the peer confirm each request. The peer must support cluster version 5.
// The first call must precede Start, and must either precede Run or come from one of its callbacks.
func (c *Client) EnableReceipts() {
	if c.receipts.isEnabled {
		return
	}
	c.receipts.isEnabled, c.onLargeFrameRead = true, c.restartReceiptWait
	c.enqueue(event{kind: eventReceipt})
	c.Flush()
}

// restartReceiptWait allows for receipts that are behind a large response, or behind the backlog that has made a frame large.
func (c *Client) restartReceiptWait() {
	if offset := c.receipts.waitOffset.Load(); offset != 0 {
		c.receipts.waitOffset.CompareAndSwap(offset, c.getOffset())
	}
}

// expectReceipt precedes the request of streamID.
func (c *Client) expectReceipt(streamID StreamID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.receipts.isEnabled {
		c.receipts.pending = append(c.receipts.pending, streamID)
		c.receipts.waitOffset.CompareAndSwap(0, c.getOffset())
	}
}

func (c *Client) getOffset() int64 { return max(int64(time.Since(c.source.createdAt)), 1) }

// endReceiptWait applies a receipt, or else the removal of a request that was not sent.
func (c *Client) endReceiptWait(streamID StreamID, isReceived bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tracker := &c.receipts
	tracker.pending = slices.DeleteFunc(tracker.pending, func(listed StreamID) bool { return listed == streamID })
	if len(tracker.pending) == 0 {
		tracker.waitOffset.Store(0)
	} else if isReceived {
		tracker.waitOffset.Store(c.getOffset())
	}
}

// IsReceiptOverdue reports whether requests wait, and the peer has confirmed none in the last timeout for which this end has run.
func (c *Client) IsReceiptOverdue(now time.Time, timeout time.Duration) bool {
	offset := c.receipts.waitOffset.Load()
	startedAt := c.source.createdAt.Add(time.Duration(offset))
	return offset != 0 && now.Sub(startedAt) > timeout && c.clock.Since(startedAt) > timeout && rawsocket.PeekInput(c.conn) != rawsocket.InputUnread
}

// AwaitsReceipt reports whether the peer has yet to confirm the request of streamID.
func (c *Client) AwaitsReceipt(streamID StreamID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(c.receipts.pending, streamID)
}

// HasReceipt reports whether the peer has confirmed the request of streamID, which must have started.
func (c *Client) HasReceipt(streamID StreamID) bool {
	return c.receipts.isEnabled && !c.AwaitsReceipt(streamID)
}
