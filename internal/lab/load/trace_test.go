package load

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/lab/history"
)

const blockSize = 4 * history.BlockTokenCount

func writeTrace(t *testing.T, content string) *Trace {
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return &Trace{Path: path}
}

func countSharedBlocks(a, b *request) (blockCount int) {
	first, second := a.Prompt.GenerateText(), b.Prompt.GenerateText()
	for end := blockSize; end <= min(len(first), len(second)) && bytes.Equal(first[:end], second[:end]); end += blockSize {
		blockCount++
	}
	return blockCount
}

func TestTraceKeepsItsPrefixesAndRepeatsOnlySystemPrompts(t *testing.T) {
	content := "\ufeff"
	for conversation := range systemSuccessorCount {
		for _, lastIDs := range []string{"%[1]d2", "%[1]d3, %[1]d4"} {
			content += fmt.Sprintf(`{"timestamp": 0, "input_length": 2100, "output_length": 7, "hash_ids": [0, %[1]d0, %[1]d1, `+lastIDs+"]}\r\n", conversation+1)
		}
	}
	config := DefaultConfig()
	config.Mix = []RequestClass{{Trace: writeTrace(t, content)}}
	generator, random := newTestGenerator(t, config, completingHandler), rand.New(rand.NewPCG(1, 2))
	var requests []*request
	for range 8 * systemSuccessorCount {
		requests = append(requests, generator.sampleRequest(random, generator.mix, generator.sites[0], 1))
	}
	pairCounts := map[int]int{}
	for index, later := range requests {
		require.Equal(t, []int{2100, 7}, []int{later.Prompt.TokenCount, later.MaxTokens})
		system := later.Prompt.GenerateMessages()[0]
		require.Equal(t, history.Message{Role: "system", Content: later.Prompt.GenerateText()[:blockSize]}, system)
		for _, earlier := range requests[:index] {
			pairCounts[countSharedBlocks(earlier, later)]++
		}
	}
	require.Len(t, pairCounts, 2)
	require.Positive(t, pairCounts[1])
	require.InDelta(t, len(requests)/2, pairCounts[3], 1)
}

func TestInvalidTraceNamesTheRecord(t *testing.T) {
	const valid = `{"input_length": 1, "output_length": 1}` + "\n"
	for content, expected := range map[string]string{"": "the number of records", valid + "{}": "record 2: input_length", valid + "[": "record 2: unexpected EOF"} {
		_, err := loadTrace(*writeTrace(t, content))
		require.ErrorContains(t, err, expected)
	}
}

func TestEachTurnOfASessionExtendsThePreviousPrompt(t *testing.T) {
	config := DefaultConfig()
	config.Mix = []RequestClass{{PromptTokens: Length{Mean: 1000}, OutputTokens: Length{Mean: 24}, Session: &Session{
		MeanTurnCount: 5, MeanThinkTime: time.Second, Applications: Population{Count: 1}, SystemTokenCount: 1024, MaxPromptTokenCount: 30_000,
	}}}
	generator, random := newTestGenerator(t, config, completingHandler), rand.New(rand.NewPCG(1, 2))
	bubble.Run(t, func(t *testing.T) {
		const sessionCount = 300
		turnCount, startTime := 0, time.Now()
		other := generator.sampleRequest(random, generator.mix, generator.sites[0], 1)
		for range sessionCount {
			turn := generator.sampleRequest(random, generator.mix, generator.sites[0], 1)
			require.Equal(t, 2, countSharedBlocks(turn, other))
			for turn != nil {
				turnCount++
				previous := turn
				if turn = generator.waitForNextTurn(t.Context(), previous); turn != nil {
					require.Equal(t, previous.Prompt.TokenCount+1024, turn.Prompt.TokenCount)
					require.LessOrEqual(t, turn.Prompt.TokenCount, 30_000)
					require.Equal(t, previous.Prompt.TokenCount/history.BlockTokenCount, countSharedBlocks(previous, turn))
					require.Greater(t, turn.ID, previous.ID)
				}
			}
		}
		require.InEpsilon(t, 5*sessionCount, turnCount, 0.15)
		require.InEpsilon(t, turnCount-sessionCount, time.Since(startTime).Seconds(), 0.15)
	})
}
