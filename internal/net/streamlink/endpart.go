package streamlink

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/core/largecopy"
)

const (
	// endPartSize bytes of a large End share each frame with the link's other events.
	endPartSize = 32 << 10
	// An End whose body exceeds maxUnsplitBodySize bytes is sent in parts.
	maxUnsplitBodySize = 256 << 10
)

// splitEnd is the unsent rest of an End, and the encoded events that wait for its last part.
type splitEnd struct {
	event
	laterEvents []byte
}

// EnableEndParts makes the peer send a large response in parts, so that it does not delay the other streams. A message of
// SendState waits for all but the last of the large responses that precede it, and so still measures their backlog.
// The peer must support cluster version 5. Calls must either precede Run or come from its callbacks.
func (c *Client) EnableEndParts() {
	if !c.acceptsEndParts {
		c.acceptsEndParts = true
		c.enqueue(event{kind: eventEndPart})
		c.Flush()
	}
}

// pushSplitEnd queues end behind the other split ones. Other streams' events overtake it.
func (q *sendQueue) pushSplitEnd(end event) error {
	if err := q.checkAttachment(end.body); err != nil {
		return err
	}
	end.kind, end.tokenCount = eventEndPart, len(end.payload)+len(end.body)
	q.splitEnds, q.sealedSize = append(q.splitEnds, splitEnd{event: end}), q.sealedSize+int64(len(end.body))
	return nil
}

// pushNextEndPart moves the next part of the oldest split End, if there is one, to the last frame.
func (q *sendQueue) pushNextEndPart() {
	if len(q.splitEnds) == 0 {
		return
	}
	rest := &q.splitEnds[0]
	part := rest.event
	part.body = part.body[:min(len(part.body), endPartSize)]
	q.pending, q.sealedSize = append(appendEvent(q.pending, part), part.body...), q.sealedSize-int64(len(part.body))
	if rest.payload, rest.body = nil, rest.body[len(part.body):]; len(rest.body) == 0 {
		q.pending = append(q.pending, rest.laterEvents...)
		*rest, q.splitEnds = splitEnd{}, q.splitEnds[1:]
	}
}

// joinEndPart adds part to c.partialEnd, and delivers that once it is complete.
func (c *Client) joinEndPart(part event, receiver Receiver) error {
	joined := &c.partialEnd
	if joined.payload == nil && part.tokenCount <= batchLimit+MaxBodySize {
		*joined = event{kind: eventEnd, streamID: part.streamID, tokenCount: part.tokenCount, payload: largecopy.Grow(nil, part.tokenCount)}
	}
	if part.streamID != joined.streamID || part.tokenCount != joined.tokenCount || len(joined.payload)+len(part.payload) > joined.tokenCount {
		return fmt.Errorf("%w: %d bytes of an End of %d follow %d of %d for stream %d", errMalformedBatch, len(part.payload), part.tokenCount, len(joined.payload), joined.tokenCount, joined.streamID)
	}
	if joined.payload = append(joined.payload, part.payload...); len(joined.payload) < joined.tokenCount {
		return nil
	}
	end := *joined
	*joined = event{}
	return deliverToReceiver(end, receiver)
}
