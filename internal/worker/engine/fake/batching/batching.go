// Package batching models the timing of an engine with continuous batching and chunked prefill.
// A prefill chunk delays every open sequence, and open sequences share one KV pool with the
// prefix cache. It has no I/O and reads no clock.
package batching

import (
	"slices"
	"time"
)

// Sequence is one request. The caller sets the exported fields, except CachedTokenCount, before AddSequence.
type Sequence[Owner any] struct {
	Owner Owner
	// Keys has a hash of the prompt up to the end of each of its whole blocks.
	Keys []uint64
	// TokenCount is the prompt and the output so far. It is above 0.
	TokenCount int
	// CachedTokenCount is the prefix that the first admission did not have to compute.
	CachedTokenCount int

	// computedCount tokens are in the pool. The first sharedCount of Keys have this sequence's reference.
	computedCount, sharedCount int
	wasAdmitted                bool
}

func (s *Sequence[Owner]) countPrivateTokens() int {
	return s.TokenCount - s.sharedCount*BlockTokenCount
}

// Scheduler admits sequences in order of arrival. It is not safe for concurrent use.
type Scheduler[Owner any] struct {
	config Config
	pool   pool
	// Each running sequence has memory for all of its tokens.
	waiting, running []*Sequence[Owner]
}

// NewScheduler returns an idle Scheduler with an empty cache.
func NewScheduler[Owner any](config Config) *Scheduler[Owner] {
	return &Scheduler[Owner]{config: config, pool: newPool()}
}

// AddSequence queues added for the next PlanStep.
func (s *Scheduler[Owner]) AddSequence(added *Sequence[Owner]) { s.waiting = append(s.waiting, added) }

// RemoveSequences frees the sequences for which hasEnded is true.
func (s *Scheduler[Owner]) RemoveSequences(hasEnded func(Owner) bool) {
	removeIfEnded := func(listed *Sequence[Owner]) bool {
		if !hasEnded(listed.Owner) {
			return false
		}
		s.freeMemory(listed)
		return true
	}
	s.waiting, s.running = slices.DeleteFunc(s.waiting, removeIfEnded), slices.DeleteFunc(s.running, removeIfEnded)
}

// PlanStep returns the duration of the next step, which is 0 without sequences, and those that get a token at its end.
func (s *Scheduler[Owner]) PlanStep() (duration time.Duration, advanced []*Sequence[Owner]) {
	freeCount := s.countFreeTokens()
	// As in vLLM, the newest sequence loses its memory and is computed again. A single one may exceed the pool.
	for ; freeCount < 0 && len(s.running) > 1; freeCount = s.countFreeTokens() {
		newest := s.running[len(s.running)-1]
		s.freeMemory(newest)
		s.running, s.waiting = s.running[:len(s.running)-1], slices.Insert(s.waiting, 0, newest)
	}
	var seconds float64
	for index, budget := 0, s.config.StepTokenCount; budget > 0 && (index < len(s.running) || s.admitSequence()); index++ {
		next := s.running[index]
		tokenCount := min(next.TokenCount-next.computedCount, budget)
		seconds, budget = seconds+s.config.getComputeSeconds(next.computedCount, tokenCount), budget-tokenCount
		s.storeTokens(next, next.computedCount+tokenCount)
		if next.computedCount == next.TokenCount {
			next.TokenCount++
			advanced = append(advanced, next)
		}
	}
	s.pool.trimCache(s.countFreeTokens())
	if len(s.running) == 0 {
		return 0, nil
	}
	return s.config.StepDelay + time.Duration(seconds*float64(time.Second)), advanced
}

// countFreeTokens counts the cache as free.
func (s *Scheduler[Owner]) countFreeTokens() int {
	freeCount := s.config.KVTokenCount - len(s.pool.referenceCounts)*BlockTokenCount
	for _, listed := range s.running {
		freeCount -= listed.countPrivateTokens()
	}
	return freeCount
}

// admitSequence runs the oldest waiting sequence, if that leaves 1% of the pool for the others' output.
func (s *Scheduler[Owner]) admitSequence() bool {
	if len(s.waiting) == 0 {
		return false
	}
	oldest := s.waiting[0]
	// The last token is always computed, because that yields the next one.
	presentCount, referencedCount := s.pool.matchPrefix(oldest.Keys[:min(len(oldest.Keys), (oldest.TokenCount-1)/BlockTokenCount)])
	if len(s.running) > 0 && oldest.TokenCount-referencedCount*BlockTokenCount > s.countFreeTokens()-s.config.KVTokenCount/100 {
		return false
	}
	s.storeTokens(oldest, presentCount*BlockTokenCount)
	if !oldest.wasAdmitted {
		oldest.wasAdmitted, oldest.CachedTokenCount = true, oldest.computedCount
	}
	s.waiting, s.running = slices.Delete(s.waiting, 0, 1), append(s.running, oldest)
	return true
}

func (s *Scheduler[Owner]) storeTokens(target *Sequence[Owner], computedCount int) {
	sharedCount := min(computedCount/BlockTokenCount, len(target.Keys))
	s.pool.addReferences(target.Keys[target.sharedCount:sharedCount])
	target.computedCount, target.sharedCount = computedCount, sharedCount
}

func (s *Scheduler[Owner]) freeMemory(target *Sequence[Owner]) {
	s.pool.removeReferences(target.Keys[:target.sharedCount])
	target.computedCount, target.sharedCount = 0, 0
}
