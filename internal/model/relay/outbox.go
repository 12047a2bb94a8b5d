package relay

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// maxQueuedPayloadCount and maxQueuedMessageBytes bound the memory that a peer
	// which does not read can occupy. A correct peer stays far below both.
	maxQueuedPayloadCount = 2 * scheduler.MaxBatchSize * scheduler.MaxWindowSize
	maxQueuedMessageBytes = 16 << 20
)

// outbox queues the messages of one connection, so that no sender blocks. Small
// messages overtake queued payloads.
type outbox struct {
	ready          wakeup.Signal
	isLossTolerant bool

	mutex   sync.Mutex
	encoded []byte
	// payloads holds BlockData and ManifestData, whose bytes are read when they are written.
	payloads []scheduler.Message
	// upcomingCount is the number of payloads that takeUpcomingBlocks has passed.
	upcomingCount int
	hasOverflowed bool
}

func newOutbox(conn *transport.Conn) *outbox {
	return &outbox{ready: wakeup.NewSignal(), isLossTolerant: conn.IsLossTolerant()}
}

func (o *outbox) enqueueMessage(message scheduler.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	defer o.ready.Notify()
	if len(o.payloads) >= maxQueuedPayloadCount || len(o.encoded) >= maxQueuedMessageBytes {
		o.hasOverflowed = true
		return
	}
	if _, isPong := message.(scheduler.Pong); isPong {
		message = scheduler.Pong{IsLossTolerant: o.isLossTolerant}
	}
	switch message.(type) {
	case scheduler.BlockData, scheduler.ManifestData:
		o.payloads = append(o.payloads, message)
	default:
		o.encoded = appendMessage(o.encoded, message, 0)
	}
}

// takeBatch removes all small messages and the first payload message, if any.
func (o *outbox) takeBatch() (encoded []byte, payload scheduler.Message, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.hasOverflowed {
		return nil, nil, fmt.Errorf("%w: more than %d payloads or %d bytes of messages are queued",
			scheduler.ErrProtocol, maxQueuedPayloadCount, maxQueuedMessageBytes)
	}
	encoded, o.encoded = o.encoded, nil
	if len(o.payloads) > 0 {
		payload, o.payloads = o.payloads[0], o.payloads[1:]
		o.upcomingCount = max(o.upcomingCount-1, 0)
	}
	if len(o.payloads) > 0 {
		o.ready.Notify()
	}
	return encoded, payload, nil
}

// writeMessages writes what is queued in queue until ctx ends or a write fails.
func (s *Service) writeMessages(ctx context.Context, writer countingStream, queue *outbox, coding *codingSession) error {
	var readAhead errgroup.Group
	readAhead.SetLimit(readAheadCount + 1)
	defer func() { _ = readAhead.Wait() }() // A block that is not coded is sent plain.
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-queue.ready:
		}
		encoded, payload, err := queue.takeBatch()
		if err == nil && len(encoded) > 0 {
			err = writer.writeFrames(coding.prependBases(encoded, s.bases.Load()), nil)
		}
		if err == nil && payload != nil {
			s.encodeUpcomingBlocks(&readAhead, queue, coding)
			err = s.writePayload(writer, payload, coding)
		}
		if err != nil {
			return err
		}
	}
}
