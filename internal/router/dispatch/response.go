package dispatch

import (
	"bytes"
	"context"
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// pendingTextCapacity is in bytes. It holds about 10 records, or 250 ms at 40
// tokens/s, which is how long a garbage collection can delay a saturated router.
const pendingTextCapacity = 126

// responsePhase is what a client has, and so what follows a failed attempt.
type responsePhase uint8

const (
	// phaseEmpty: the client has nothing. The request is admitted again, and restarts.
	phaseEmpty responsePhase = iota
	// phaseHeld: as phaseEmpty, but output waits until clients may see its epoch.
	phaseHeld
	// phaseResumable: the label is final, and the checkpoint covers all that the client has.
	phaseResumable
	// phaseUnresumable: the label is final, and the response ends with its attempt.
	phaseUnresumable
)

// response is the client's side of a Stream, which outlasts the attempts.
type response struct {
	// The fields that each token touches come first, to share cache lines.
	phase responsePhase
	// tokenCount is the tokens in pending and in the sink.
	tokenCount uint32
	pending    pendingText
	sink       Sink
	// checkpoint is all text records before those in pending. It is kept only in phaseResumable.
	checkpoint checkpoint

	label Label
	// hold is not nil exactly in phaseHeld.
	hold             *hold
	promptTokenCount uint32
	// lastOutputAt is the latest keep-alive, or the sweep that first saw observedTokenCount.
	observedTokenCount uint32
	lastOutputAt       time.Time
}

// hold keeps a response's events until clients may see its epoch.
type hold struct {
	cancel  context.CancelFunc
	outputs []openaiwire.Output
	end     *workerv1.End
}

// pendingText is a response's latest text records, which are not in its checkpoint.
// It lies in the Stream, so that receiving a token touches no other memory, and a flush no checkpoint.
type pendingText struct {
	// The sink has the first sentSize bytes. tokenCount counts the tokens in the others.
	tokenCount, sentSize, size uint8
	records                    [pendingTextCapacity]byte
}

func (p *pendingText) hasCapacityFor(output openaiwire.Output) bool {
	return output.Kind == openaiwire.OutputText && len(output.Data) <= len(p.records)-int(p.size) && output.TokenCount <= math.MaxUint8-int(p.tokenCount)
}

// isPinned reports whether the client has seen the label.
func (r *response) isPinned() bool { return r.phase >= phaseResumable }

// observeOutput is called at each sweep, which saves each token a write.
func (r *response) observeOutput(now time.Time) {
	if r.tokenCount != r.observedTokenCount || !r.isPinned() || r.lastOutputAt.IsZero() {
		r.observedTokenCount, r.lastOutputAt = r.tokenCount, now
	}
}

// sendLabel leaves phaseEmpty.
func (r *response) sendLabel() {
	r.phase = phaseUnresumable
	r.sink.Begin(r.label)
}

// startHold leaves phaseEmpty. The result ends with the hold.
func (r *response) startHold() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	r.phase, r.hold = phaseHeld, &hold{cancel: cancel}
	return ctx
}

// discardHold returns a response that is not pinned to phaseEmpty.
func (r *response) discardHold() {
	if r.phase == phaseHeld {
		r.hold.cancel()
		r.phase, r.hold = phaseEmpty, nil
	}
}

// appendOutput passes output to the hold or toward the sink, and sets the phase that follows it.
// It requires that the phase is not phaseEmpty. mayMerge applies to text that output displaces from pending.
func (r *response) appendOutput(output openaiwire.Output, mayMerge bool) {
	if r.phase == phaseHeld {
		r.hold.outputs = append(r.hold.outputs, cloneOutput(output))
		return
	}
	if !r.pending.hasCapacityFor(output) {
		r.movePendingToSink(mayMerge)
	}
	switch output.Kind {
	case openaiwire.OutputPrelude:
		r.phase, r.promptTokenCount = phaseResumable, max(r.promptTokenCount, uint32(output.TokenCount))
	case openaiwire.OutputLiteral:
		r.phase = phaseUnresumable
		r.checkpoint.release()
	}
	r.tokenCount += uint32(output.CountNewTokens())
	if r.pending.hasCapacityFor(output) {
		r.pending.size += uint8(copy(r.pending.records[r.pending.size:], output.Data))
		r.pending.tokenCount += uint8(output.TokenCount)
	} else {
		r.appendToSink(output)
	}
}

func cloneOutput(output openaiwire.Output) openaiwire.Output {
	output.Data = bytes.Clone(output.Data)
	return output
}

func (r *response) copyPendingToSink(mayMerge bool) {
	if pending := &r.pending; pending.size > pending.sentSize {
		r.sink.AppendOutput(openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: int(pending.tokenCount), Data: pending.records[pending.sentSize:pending.size]}, mayMerge)
		pending.tokenCount, pending.sentSize = 0, pending.size
	}
}

func (r *response) movePendingToSink(mayMerge bool) {
	r.copyPendingToSink(mayMerge)
	r.appendToCheckpoint(r.pending.records[:r.pending.size])
	r.pending.sentSize, r.pending.size = 0, 0
}

func (r *response) appendToSink(output openaiwire.Output) {
	r.sink.AppendOutput(output, false)
	if output.Kind == openaiwire.OutputText {
		r.appendToCheckpoint(output.Data)
	}
}

func (r *response) appendToCheckpoint(records []byte) {
	if r.phase == phaseResumable {
		r.checkpoint.appendRecords(records)
	}
}

// encodeCheckpoint returns all text records that the client has or is about to get.
func (r *response) encodeCheckpoint() []byte {
	r.movePendingToSink(false)
	return r.checkpoint.joinRecords()
}

// restoreCheckpoint continues the response that the client of another router has begun to receive.
func (r *response) restoreCheckpoint(request *workerv1.Request) {
	r.phase, r.tokenCount, r.label.Epoch = phaseResumable, request.GetResumeTokenCount(), core.Epoch(request.GetEpoch())
	copy(r.label.Digest[:], request.GetDigest())
	r.checkpoint.appendRecords(request.GetCheckpoint())
}

// flush returns false if the client's backlog is over its limit.
func (r *response) flush(mayMerge bool) (isAccepted bool) {
	if !r.isPinned() {
		return true
	}
	if mayMerge {
		r.movePendingToSink(true) // A saturated router needs all of pending until its next flush.
	} else {
		r.copyPendingToSink(false)
	}
	return r.sink.Flush()
}

// getPartialUsage returns the usage of a response that no engine has completed.
func (r *response) getPartialUsage() Usage {
	return Usage{PromptTokenCount: r.promptTokenCount, OutputTokenCount: r.tokenCount}
}

func (r *response) end(result Result) {
	r.discardHold()
	r.movePendingToSink(false)
	r.sink.End(result)
	r.checkpoint.release()
}
