package dispatch

import (
	"bytes"
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/balance"
)

const (
	// lookupBatchSize is the number of outputs whose streams are looked up together.
	lookupBatchSize = 64
	// pendingTextCapacity is in bytes. It holds about 10 records, or 250 ms at 40
	// tokens/s, which is how long a garbage collection can delay a saturated router.
	pendingTextCapacity = 126
)

// frameState is what an upstream accumulates while it reads one frame.
type frameState struct {
	receivedAt   time.Time // Zero before the frame's first output.
	tokenCount   int
	undelivered  []outputEvent
	flushList    *flushList
	observations balance.Observations
}

type outputEvent struct {
	streamID streamlink.StreamID
	output   openaiwire.Output
	// lookUpStreams sets the remaining fields.
	stream   *Stream
	mayMerge bool
}

// pendingText is a stream's latest text records, which its sink has not received.
// It lies in the Stream, so that receiving a token touches no other memory.
type pendingText struct {
	tokenCount, size uint8
	records          [pendingTextCapacity]byte
}

func (p *pendingText) hasCapacityFor(output openaiwire.Output) bool {
	return output.Kind == openaiwire.OutputText && len(output.Data) <= len(p.records)-int(p.size) && output.TokenCount <= math.MaxUint8-int(p.tokenCount)
}

// HandleOutput implements streamlink.Receiver.
func (u *upstream) HandleOutput(streamID streamlink.StreamID, output openaiwire.Output) {
	if u.frame.receivedAt.IsZero() {
		u.frame.receivedAt = time.Now()
	}
	u.frame.undelivered = append(u.frame.undelivered, outputEvent{streamID: streamID, output: output})
	if len(u.frame.undelivered) == lookupBatchSize {
		u.deliverOutputs()
	}
}

// HandleBatchEnd implements streamlink.Receiver.
func (u *upstream) HandleBatchEnd() {
	if u.frame.receivedAt.IsZero() {
		return
	}
	u.deliverOutputs()
	u.submitFlushList()
	u.dispatcher.metrics.tokens.Add(float64(u.frame.tokenCount))
	u.frame.receivedAt, u.frame.tokenCount = time.Time{}, 0
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.frame.observations.MoveTo(&u.observations)
}

// deliverOutputs must precede any other event of a stream, to keep their order.
func (u *upstream) deliverOutputs() {
	events := u.frame.undelivered
	u.lookUpStreams(events)
	for index := range events {
		if event := &events[index]; event.stream != nil {
			if needsFlush := event.stream.receiveOutput(event, &u.frame); needsFlush {
				u.scheduleFlush(event.stream)
			}
		}
	}
	clear(events)
	u.frame.undelivered = events[:0]
}

// lookUpStreams reads each stream's first cache line in a short loop, so that the misses overlap.
func (u *upstream) lookUpStreams(events []outputEvent) {
	u.mutex.Lock()
	for index := range events {
		events[index].stream = u.streams[events[index].streamID]
	}
	u.mutex.Unlock()
	isSaturated := u.dispatcher.isSaturated()
	for index := range events {
		if stream := events[index].stream; stream != nil {
			events[index].mayMerge = !stream.isFromPeer && isSaturated
		}
	}
}

// receiveOutput locks the stream, and reports whether the caller must add it to a flush list.
func (s *Stream) receiveOutput(event *outputEvent, frame *frameState) (needsFlush bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.attempt.id != event.streamID && s.migration.target.id == event.streamID {
		s.handleMigrationOutput()
	}
	if s.attempt.id != event.streamID {
		return false
	}
	tokenCount := event.output.CountNewTokens()
	frame.tokenCount += tokenCount
	if s.attempt.samplesTokens {
		s.attempt.sample.ObserveTokens(tokenCount)
	}
	if s.state == stateMigrating {
		s.migration.withheld = append(s.migration.withheld, cloneOutput(event.output))
		return false
	}
	if !s.pending.hasCapacityFor(event.output) {
		s.movePendingToSink(event.mayMerge)
	}
	s.forwardOutput(event.output)
	switch elapsed := frame.receivedAt.Sub(s.lastProgressAt); {
	case tokenCount == 0:
	case s.state == stateStarting:
		frame.observations.Record(balance.FirstToken, elapsed)
		s.state, s.search, s.lastProgressAt = stateStreaming, search{}, frame.receivedAt
		s.flush(false)
		return false
	default:
		frame.observations.RecordTokenIntervals(elapsed, tokenCount)
		s.lastProgressAt = frame.receivedAt
	}
	needsFlush, s.isFlushPending = !s.isFlushPending, true
	return needsFlush
}

func cloneOutput(output openaiwire.Output) openaiwire.Output {
	output.Data = bytes.Clone(output.Data)
	return output
}

// forwardOutput passes output to the hold or toward the sink, and sets the phase that follows it.
func (s *Stream) forwardOutput(output openaiwire.Output) {
	if s.phase == phaseEmpty {
		s.beginResponse()
	}
	switch {
	case s.phase == phaseHeld:
		s.hold.outputs = append(s.hold.outputs, cloneOutput(output))
		return
	case output.Kind == openaiwire.OutputPrelude:
		s.phase, s.promptTokenCount = phaseResumable, max(s.promptTokenCount, uint32(output.TokenCount))
	case output.Kind == openaiwire.OutputLiteral:
		s.phase = phaseUnresumable
		s.checkpoint.release()
	}
	s.tokenCount += uint32(output.CountNewTokens())
	if s.pending.hasCapacityFor(output) {
		s.pending.size += uint8(copy(s.pending.records[s.pending.size:], output.Data))
		s.pending.tokenCount += uint8(output.TokenCount)
		return
	}
	s.movePendingToSink(false)
	s.appendToSink(output, false)
}

func (s *Stream) movePendingToSink(mayMerge bool) {
	if pending := &s.pending; pending.size > 0 {
		s.appendToSink(openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: int(pending.tokenCount), Data: pending.records[:pending.size]}, mayMerge)
		pending.tokenCount, pending.size = 0, 0
	}
}

func (s *Stream) appendToSink(output openaiwire.Output, mayMerge bool) {
	s.sink.AppendOutput(output, mayMerge)
	if output.Kind == openaiwire.OutputText && s.phase == phaseResumable {
		s.checkpoint.appendRecords(output.Data)
	}
}

// flush can end the stream.
func (s *Stream) flush(mayMerge bool) {
	if !s.isPinned() {
		return
	}
	s.movePendingToSink(mayMerge)
	if isAccepted := s.sink.Flush(); !isAccepted {
		s.fail(failureClientTooSlow)
	}
}
