package fake

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/worker/engine/fake/batching"
)

// Timing selects the model of the engine's speed.
type Timing string

const (
	// TimingFixed gives every decode step the same duration, whatever the engine prefills.
	TimingFixed Timing = "fixed"
	// TimingBatched is the model of package batching.
	TimingBatched Timing = "batched"
)

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (t *Timing) UnmarshalText(text []byte) error {
	if *t = Timing(strings.ToLower(string(text))); *t != TimingFixed && *t != TimingBatched {
		return fmt.Errorf("timing is %q, expected %s or %s", text, TimingFixed, TimingBatched)
	}
	return nil
}

// batcher runs one instance's sequences with TimingBatched. Its goroutine runs only while there are sequences.
type batcher struct {
	scaleDuration func(time.Duration) time.Duration

	mutex     sync.Mutex
	scheduler *batching.Scheduler[*sequence]
	isRunning bool
}

func newBatcher(config batching.Config, scaleDuration func(time.Duration) time.Duration) *batcher {
	return &batcher{scaleDuration: scaleDuration, scheduler: batching.NewScheduler[*sequence](config)}
}

// addSequence treats the inputs of a request with several as one prompt.
func (b *batcher) addSequence(added *sequence) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.scheduler.AddSequence(&batching.Sequence[*sequence]{
		Owner: added, Keys: slices.Concat(added.cacheKeys...), TokenCount: max(int(added.usage.PromptTokenCount+added.tokenIndex), 1),
	})
	if !b.isRunning {
		b.isRunning = true
		go b.runSteps()
	}
}

func (b *batcher) runSteps() {
	for endTime := time.Now(); ; {
		duration, advanced := b.planStep()
		if duration == 0 {
			return
		}
		// A timer's delay does not add up, but the steps that a pause has missed are not made up.
		endTime = endTime.Add(b.scaleDuration(duration))
		if now := time.Now(); endTime.Before(now) {
			endTime = now
		}
		time.Sleep(time.Until(endTime))
		for _, next := range advanced {
			if owner := next.Owner; owner.ctx.Err() == nil {
				*owner.usage.CachedTokenCount = min(uint32(next.CachedTokenCount), owner.usage.PromptTokenCount)
				owner.emitToken()
			}
		}
		for _, next := range advanced {
			next.Owner.sink.Flush()
		}
	}
}

func (b *batcher) planStep() (time.Duration, []*batching.Sequence[*sequence]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.scheduler.RemoveSequences((*sequence).hasEnded)
	duration, advanced := b.scheduler.PlanStep()
	b.isRunning = duration > 0
	return duration, advanced
}
