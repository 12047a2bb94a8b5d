package dispatch

import (
	"bytes"
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/balance"
)

const (
	// lookupBatchSize is the number of token events whose streams are looked up together.
	lookupBatchSize = 64
	// pendingTextCapacity is in bytes. It holds the tokens of about 100 ms.
	pendingTextCapacity = 45
)

// frameState is what an upstream accumulates while it reads one frame.
type frameState struct {
	receivedAt   time.Time // Zero before the frame's first token.
	tokenCount   int
	undelivered  []tokenEvent
	flushList    *flushList
	observations balance.Observations
}

type tokenEvent struct {
	streamID   streamlink.StreamID
	text       []byte
	tokenCount int
	// lookUpStreams sets the remaining fields.
	stream   *Stream
	mayMerge bool
}

// pendingTokens is a stream's latest tokens, which its sink has not received. It
// lies in the Stream, so that receiving a token touches no other memory.
type pendingTokens struct {
	tokenCount, textSize uint8
	text                 [pendingTextCapacity]byte
}

func (p *pendingTokens) hasCapacityFor(event *tokenEvent) bool {
	return len(event.text) <= len(p.text)-int(p.textSize) && event.tokenCount <= math.MaxUint8-int(p.tokenCount)
}

// HandleTokens implements streamlink.Receiver.
func (u *upstream) HandleTokens(streamID streamlink.StreamID, text []byte, tokenCount int) {
	if u.frame.receivedAt.IsZero() {
		u.frame.receivedAt = time.Now()
	}
	u.frame.undelivered = append(u.frame.undelivered, tokenEvent{streamID: streamID, text: text, tokenCount: tokenCount})
	if len(u.frame.undelivered) == lookupBatchSize {
		u.deliverTokenEvents()
	}
}

// HandleBatchEnd implements streamlink.Receiver.
func (u *upstream) HandleBatchEnd() {
	if u.frame.receivedAt.IsZero() {
		return
	}
	u.deliverTokenEvents()
	u.submitFlushList()
	u.dispatcher.metrics.tokens.Add(float64(u.frame.tokenCount))
	u.frame.receivedAt, u.frame.tokenCount = time.Time{}, 0
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.frame.observations.MoveTo(&u.observations)
}

// deliverTokenEvents must precede any other event of a stream, to keep their order.
func (u *upstream) deliverTokenEvents() {
	events := u.frame.undelivered
	u.lookUpStreams(events)
	for index := range events {
		if event := &events[index]; event.stream != nil && u.deliverTokenEvent(event) {
			u.scheduleFlush(event.stream)
		}
	}
	clear(events)
	u.frame.undelivered = events[:0]
}

// lookUpStreams reads each stream's first two cache lines in a short loop, so that the misses overlap.
func (u *upstream) lookUpStreams(events []tokenEvent) {
	u.mutex.Lock()
	for index := range events {
		events[index].stream = u.streams[events[index].streamID]
	}
	u.mutex.Unlock()
	isSaturated := u.dispatcher.countQueuedPerFlusher() >= saturationStreamCount
	for index := range events {
		if stream := events[index].stream; stream != nil {
			events[index].mayMerge = !stream.isStreamed || isSaturated && !stream.isFromPeer
		}
	}
}

func (u *upstream) deliverTokenEvent(event *tokenEvent) (needsFlush bool) {
	stream := event.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.id != event.streamID {
		return false
	}
	if elapsed := u.frame.receivedAt.Sub(stream.lastProgressAt); stream.attemptHasTokens {
		u.frame.observations.RecordTokenIntervals(elapsed, event.tokenCount)
	} else {
		u.frame.observations.Record(balance.FirstToken, elapsed)
	}
	u.frame.tokenCount += event.tokenCount
	stream.lastProgressAt = u.frame.receivedAt
	return stream.deliverTokens(event)
}

// The remaining methods require s.mutex, and that the stream is not done.

// deliverTokens reports whether the caller must add the stream to a flush list.
func (s *Stream) deliverTokens(event *tokenEvent) (needsFlush bool) {
	s.tokenCount += event.tokenCount
	isFirst := !s.attemptHasTokens
	if isFirst {
		s.attemptHasTokens = true
		s.excluded, s.failureCount, s.routeDeadline = nil, 0, time.Time{}
		s.beginResponse()
	}
	if s.hold != nil {
		s.hold.tokens = append(s.hold.tokens, heldTokens{bytes.Clone(event.text), event.tokenCount})
		return false
	}
	s.bufferTokens(event)
	if isFirst {
		s.flush()
		return false
	}
	needsFlush = s.isStreamed && !s.isFlushPending
	s.isFlushPending = s.isStreamed
	return needsFlush
}

func (s *Stream) bufferTokens(event *tokenEvent) {
	if !event.mayMerge || !s.pending.hasCapacityFor(event) {
		s.movePendingToSink()
	}
	if !s.pending.hasCapacityFor(event) {
		s.sink.AppendTokens(event.text, event.tokenCount)
		return
	}
	s.pending.textSize += uint8(copy(s.pending.text[s.pending.textSize:], event.text))
	s.pending.tokenCount += uint8(event.tokenCount)
}

func (s *Stream) movePendingToSink() {
	if pending := &s.pending; pending.tokenCount > 0 || pending.textSize > 0 {
		s.sink.AppendTokens(pending.text[:pending.textSize], int(pending.tokenCount))
		pending.tokenCount, pending.textSize = 0, 0
	}
}

func (s *Stream) flush() {
	if s.movePendingToSink(); s.isStreamed && !s.sink.Flush() {
		s.fail(failureClientTooSlow)
	}
}
