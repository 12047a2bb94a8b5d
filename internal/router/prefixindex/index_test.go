package prefixindex

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

var digest = core.Digest{1}

func newPrompt(random *rand.Rand, blockCount int) []uint64 {
	blockHashes := make([]uint64, blockCount)
	for index := range blockHashes {
		blockHashes[index] = random.Uint64()
	}
	return blockHashes
}

// listChanges puts blockHashes at firstIndex of a table.
func listChanges(firstIndex int, blockHashes []uint64) (changes []streamlink.BlockChange) {
	for offset, blockHash := range blockHashes {
		changes = append(changes, streamlink.BlockChange{Index: firstIndex + offset, Key: streamlink.GetBlockKey(digest, blockHash)})
	}
	return changes
}

func TestEachWorkerMatchesItsOwnPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var index Index
	prompt, expected := newPrompt(random, 100), map[*Table]int{}
	for range 200 {
		worker := index.AddWorker()
		expected[worker] = random.IntN(len(prompt) + 1)
		worker.ApplyChanges(listChanges(0, slices.Concat(prompt[:expected[worker]], newPrompt(random, 3))))
	}
	for _, blockCount := range []int{0, 1, 2, 57, 100} {
		matches := index.MatchPrompt(digest, prompt[:blockCount], nil)
		for worker, cachedCount := range expected {
			require.Equal(t, min(cachedCount, blockCount), matches.CountBlocks(worker))
		}
	}
	require.Zero(t, slices.Max(index.MatchPrompt(core.Digest{2}, prompt, nil)), "another version has its own cache")
}

func TestRemovedBlocksAndWorkersLeaveNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var index Index
	prompt, first, second := newPrompt(random, 4), index.AddWorker(), index.AddWorker()
	first.ApplyChanges(listChanges(0, prompt))
	second.ApplyChanges(listChanges(10, prompt))
	first.ApplyChanges(append(listChanges(3, newPrompt(random, 1)), streamlink.BlockChange{Index: 2}))
	matches := index.MatchPrompt(digest, prompt, nil)
	require.Equal(t, []int{2, 4}, []int{matches.CountBlocks(first), matches.CountBlocks(second)})

	second.Close()
	successor := index.AddWorker()
	require.Zero(t, index.MatchPrompt(digest, prompt, matches).CountBlocks(successor))
	first.Close()
	require.Empty(t, index.groups[0].ownerMasks)
}

// BenchmarkSite is one router's work for each request of a site of 200 workers with 1.25 million KV tokens
// each: it applies the blocks that an uncached prompt of 12,000 tokens replaces, and searches for a cached one.
func BenchmarkSite(b *testing.B) {
	const workerCount, promptCount, blockCount = 200, 104, 47
	random := rand.New(rand.NewPCG(1, 2))
	var index Index
	workers, prompts := make([]*Table, workerCount), make([][]uint64, workerCount*promptCount)
	for position := range prompts {
		prompts[position] = newPrompt(random, blockCount)
	}
	initialSize := measureHeap()
	changes := make([]streamlink.BlockChange, blockCount)
	replacePrompt := func(position int) {
		for offset := range prompts[position] {
			prompts[position][offset] = random.Uint64()
			changes[offset] = streamlink.BlockChange{Index: position/workerCount*blockCount + offset, Key: streamlink.GetBlockKey(digest, prompts[position][offset])}
		}
		workers[position%workerCount].ApplyChanges(changes)
	}
	for position := range workers {
		workers[position] = index.AddWorker()
	}
	for position := range 10 * len(prompts) {
		replacePrompt(position % len(prompts))
	}
	size := measureHeap() - initialSize
	b.Run("update", func(b *testing.B) {
		for b.Loop() {
			replacePrompt(random.IntN(len(prompts)))
		}
		b.ReportMetric(size/1e6, "index-MB")
	})
	b.Run("search", func(b *testing.B) {
		var matches Matches
		for b.Loop() {
			matches = index.MatchPrompt(digest, prompts[random.IntN(len(prompts))], matches)
		}
	})
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}
