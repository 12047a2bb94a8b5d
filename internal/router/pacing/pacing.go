// Package pacing hides the time in which a stream moves to another engine. It has no I/O and reads no clock.
//
// Two engines decode at the same rate, so the second never catches up with the first, and it may sample
// other tokens. The first therefore runs ahead of the client instead. The second continues from the end of
// that reserve, which the client receives slowly during the prefill.
//
// The caller's duties, in order:
//
//  1. Call SetCoverage, and pass each output of the source to Append.
//  2. After each Append, and at GetDeadline, send the result of TakeDue to the client.
//  3. Once GetCoveredDuration suffices for a target, call Seal, and start the target from the client's output and the result.
//  4. At the target's first output, send TakeSealed, unless IsOverrun. Otherwise send TakeAll.
package pacing

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// MaxGap is the longest pause that pacing causes, unless a stream's own tokens are over half of it apart.
const MaxGap = 300 * time.Millisecond

type state uint8

const (
	// stateFilling: the buffer keeps reserveCount tokens, and passes older ones on.
	stateFilling state = iota
	// stateSealed: the first sealedCount outputs are in the target's checkpoint, and the others wait.
	stateSealed
	// stateOverrun: the client has needed output that follows the checkpoint. Nothing waits.
	stateOverrun
)

// Buffer holds a source's output for the client. It is not safe for concurrent use.
type Buffer struct {
	state         state
	tokenInterval time.Duration
	gap           time.Duration
	// releasedAt is when the client got its last token.
	releasedAt time.Time
	outputs    []openaiwire.Output
	// stepCount is the outputs that the client sees. Each lasts the client for one gap.
	stepCount, reserveCount, sealedCount int
	coverage                             time.Duration
	// fillStartedAt is the last entry into stateFilling.
	fillStartedAt time.Time
}

// NewBuffer returns the Buffer of a stream whose last token was at lastTokenAt. tokenInterval is 0 if unknown.
func NewBuffer(tokenInterval time.Duration, lastTokenAt, now time.Time) *Buffer {
	return &Buffer{tokenInterval: tokenInterval, gap: max(MaxGap, 2*tokenInterval), releasedAt: lastTokenAt, fillStartedAt: now}
}

// SetCoverage sets the time to the target's first output that a full reserve hides.
func (b *Buffer) SetCoverage(coverage time.Duration) {
	b.coverage, b.reserveCount = coverage, int(math.Ceil(float64(coverage)/float64(b.gap)))
}

// GetCoverage returns the argument of SetCoverage.
func (b *Buffer) GetCoverage() time.Duration { return b.coverage }

// Append copies output.
func (b *Buffer) Append(output openaiwire.Output) {
	output.Data = slices.Clone(output.Data)
	b.outputs = append(b.outputs, output)
	if b.isStep(len(b.outputs) - 1) {
		b.stepCount++
	}
}

// isStep is false for tokens of which the client sees nothing, such as those that an engine's parser consumes.
func (b *Buffer) isStep(index int) bool {
	output := b.outputs[index]
	if output.Kind == openaiwire.OutputText && index > 0 && b.outputs[index-1].IsTemplateOfWholeEvents() {
		return true
	}
	var text []byte
	for records := output.Data; output.Kind == openaiwire.OutputText && len(records) > 0 && len(text) == 0; {
		text, _, records = openaiwire.CutRecord(records)
	}
	return len(text) > 0
}

// GetCoveredDuration returns the time that the reserve hides now. It is at least the coverage once a source that
// keeps its rate would have filled the reserve twice, because a silent source has nothing to hide.
func (b *Buffer) GetCoveredDuration(now time.Time) time.Duration {
	// The gap that is in progress counts, so a short coverage needs no reserve.
	covered := max(b.GetDeadline().Sub(now), 0) + time.Duration(b.stepCount)*b.gap
	// The source adds one step in each interval, and the client takes one in each gap.
	fillDuration := float64(b.coverage) * float64(b.tokenInterval) / float64(b.gap-b.tokenInterval)
	if now.Sub(b.fillStartedAt) > 2*time.Duration(fillDuration)+b.gap {
		return max(covered, b.coverage)
	}
	return covered
}

// Seal returns the reserve, which belongs to the target's checkpoint. The result is valid until the next call of a Take method.
func (b *Buffer) Seal() []openaiwire.Output {
	b.state, b.sealedCount = stateSealed, len(b.outputs)
	return b.outputs
}

// Unseal starts to fill the reserve for another target. What the buffer holds counts toward it.
func (b *Buffer) Unseal(now time.Time) {
	b.state, b.sealedCount, b.fillStartedAt = stateFilling, 0, now
}

// Bypass lets all output pass until Unseal, as after an overrun.
func (b *Buffer) Bypass() { b.state = stateOverrun }

// IsOverrun reports whether the target's checkpoint lacks output that the client has or is due.
func (b *Buffer) IsOverrun() bool { return b.state == stateOverrun }

// GetDeadline returns when the client is due its next token.
func (b *Buffer) GetDeadline() time.Time { return b.releasedAt.Add(b.gap) }

// TakeDue removes the outputs that the client must get now.
func (b *Buffer) TakeDue(now time.Time) []openaiwire.Output {
	dueCount := 0
	if !now.Before(b.GetDeadline()) {
		dueCount = min(b.stepCount, 1)
	}
	if b.state == stateFilling {
		dueCount = max(dueCount, b.stepCount-b.reserveCount)
	}
	outputCount := b.countOutputs(dueCount)
	if b.state == stateSealed && outputCount > b.sealedCount {
		b.state = stateOverrun
	}
	if b.state == stateOverrun {
		outputCount, dueCount = len(b.outputs), b.stepCount
	}
	if dueCount > 0 {
		b.releasedAt = now
	}
	due := b.outputs[:outputCount]
	b.outputs, b.stepCount, b.sealedCount = b.outputs[outputCount:], b.stepCount-dueCount, max(b.sealedCount-outputCount, 0)
	return due
}

// countOutputs returns the length of the shortest prefix that has stepCount steps.
func (b *Buffer) countOutputs(stepCount int) (outputCount int) {
	for ; stepCount > 0; outputCount++ {
		if b.isStep(outputCount) {
			stepCount--
		}
	}
	return outputCount
}

// TakeSealed empties the buffer, and returns only the rest of the reserve.
func (b *Buffer) TakeSealed() []openaiwire.Output {
	sealedCount := b.sealedCount
	return b.TakeAll()[:sealedCount]
}

// TakeAll empties the buffer.
func (b *Buffer) TakeAll() []openaiwire.Output {
	outputs := b.outputs
	b.outputs, b.stepCount, b.sealedCount = nil, 0, 0
	return outputs
}
