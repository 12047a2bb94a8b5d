package batching

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newSequence returns a sequence whose owner is the number of tokens that it still needs.
func newSequence(prefix uint64, promptCount, outputCount int) *Sequence[*int] {
	created := &Sequence[*int]{Owner: &outputCount, TokenCount: promptCount}
	for index := range uint64(promptCount / BlockTokenCount) {
		created.Keys = append(created.Keys, prefix<<32|index)
	}
	return created
}

func runStep(s *Scheduler[*int]) time.Duration {
	s.RemoveSequences(func(remainingCount *int) bool { return *remainingCount == 0 })
	duration, advanced := s.PlanStep()
	for _, next := range advanced {
		*next.Owner--
	}
	return duration
}

func runSequences(s *Scheduler[*int], sequences ...*Sequence[*int]) {
	for _, added := range sequences {
		s.AddSequence(added)
	}
	for duration := time.Hour; duration > 0; {
		duration = runStep(s)
	}
}

func TestPrefillChunksDelayOpenSequences(t *testing.T) {
	s := NewScheduler[*int](DefaultConfig())
	open := newSequence(1, 100, 100)
	s.AddSequence(open)
	runStep(s)
	require.InDelta(t, 0.012, runStep(s).Seconds(), 0.001)
	s.AddSequence(newSequence(2, 16_000, 1))
	// 8,191 tokens at 25,000 a second, and a mean position of 4,096 of 54,000. The rest follows at 12,096.
	require.InDelta(t, 0.365, runStep(s).Seconds(), 0.001)
	require.InDelta(t, 0.394, runStep(s).Seconds(), 0.001)
	require.InDelta(t, 0.012, runStep(s).Seconds(), 0.001)
	require.Equal(t, 95, *open.Owner)
}

func TestOpenSequencesEvictTheCache(t *testing.T) {
	config := DefaultConfig()
	config.KVTokenCount = 100 * BlockTokenCount
	s := NewScheduler[*int](config)
	countCachedBlocks := func() int {
		repeated := newSequence(1, 50*BlockTokenCount+1, 1)
		runSequences(s, repeated)
		return repeated.CachedTokenCount / BlockTokenCount
	}
	require.Zero(t, countCachedBlocks())
	require.Equal(t, 50, countCachedBlocks())
	runSequences(s, newSequence(2, 10, 80*BlockTokenCount-10))
	require.Equal(t, 20, countCachedBlocks())
}

func TestFullPoolAdmitsOnlyASharedPrompt(t *testing.T) {
	config := DefaultConfig()
	config.KVTokenCount = 10_000
	for prefix, expectedCount := range map[uint64]int{1: 2, 2: 1} {
		s := NewScheduler[*int](config)
		s.AddSequence(newSequence(1, 6000, 10))
		s.AddSequence(newSequence(prefix, 6000, 10))
		runStep(s)
		require.Len(t, s.running, expectedCount)
	}
}

func TestEverySequenceEndsAndFreesItsMemory(t *testing.T) {
	config := DefaultConfig()
	config.KVTokenCount, config.StepTokenCount = 5000, 512
	random, s := rand.New(rand.NewPCG(1, 2)), NewScheduler[*int](config)
	var sequences []*Sequence[*int]
	for range 200 {
		sequences = append(sequences, newSequence(random.Uint64N(5), 1+random.IntN(1+random.IntN(6000)), 1+random.IntN(1000)))
	}
	runSequences(s, sequences...)
	for _, ended := range sequences {
		require.Zero(t, *ended.Owner)
	}
	require.Equal(t, config.KVTokenCount, s.countFreeTokens())
}
