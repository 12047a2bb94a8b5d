package fake

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// sequence is the decode state of one stream.
type sequence struct {
	ctx        context.Context
	sink       engine.Sink
	writer     responseWriter
	isStreamed bool
	// needsStart is true until the start of a new stream is written, and isFinished once its end is.
	needsStart, isFinished bool
	// The response ends once tokenIndex reaches usage.CompletionTokenCount.
	usage      *workerv1.End
	tokenIndex uint32
	// cacheKeys has the prefix cache's keys for each prompt, until the prefill has ended.
	cacheKeys [][]uint64
	// notBefore is the earliest time of the sequence's first decode step.
	notBefore time.Time
}

func (s *sequence) isComplete() bool { return s.tokenIndex >= s.usage.CompletionTokenCount }

func (s *sequence) hasEnded() bool { return s.isFinished || s.ctx.Err() != nil }

// emitToken queues the next token, and reports whether the sequence ended. A
// sequence that resumes after its last token only ends.
func (s *sequence) emitToken() bool {
	if s.needsStart {
		s.needsStart = false
		s.writer.writeStart()
	}
	if !s.isComplete() {
		if s.isStreamed {
			s.writer.writeToken(s.tokenIndex)
		}
		s.tokenIndex++
	}
	if !s.isComplete() {
		return false
	}
	s.isFinished = true
	s.sink.End(s.writer.writeEnd(s.usage))
	return true
}

// decoder advances every sequence by one token in each step. Its goroutine runs
// only while there are sequences.
type decoder struct {
	getInterval func() time.Duration

	mutex sync.Mutex
	// sequences is not empty exactly while runSteps runs.
	sequences []*sequence
}

func (d *decoder) addSequence(added *sequence) {
	// Joining the step nearest to one interval from now keeps the mean gap
	// after the first token equal to the interval.
	added.notBefore = time.Now().Add(d.getInterval() / 2)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sequences = append(d.sequences, added)
	if len(d.sequences) == 1 {
		go d.runSteps()
	}
}

func (d *decoder) runSteps() {
	interval := d.getInterval()
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for range ticker.C {
		if remainingCount := d.runStep(time.Now()); remainingCount == 0 {
			return
		}
		if current := d.getInterval(); current != interval {
			interval = current
			ticker.Reset(interval)
		}
	}
}

// runStep returns the number of sequences that remain.
func (d *decoder) runStep(now time.Time) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, current := range d.sequences {
		if current.ctx.Err() == nil && !now.Before(current.notBefore) {
			current.emitToken()
		}
	}
	for _, current := range d.sequences {
		current.sink.Flush()
	}
	d.sequences = slices.DeleteFunc(d.sequences, (*sequence).hasEnded)
	return len(d.sequences)
}
