package openaiwire

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func summarizeBody(t *testing.T, endpoint workerv1.Endpoint, body string, keyHash uint64) PromptSummary {
	return parseValidRequest(t, endpoint, body).SummarizePrompt([]byte(body), keyHash)
}

func TestLaterTurnHasTheBlocksOfTheEarlierOne(t *testing.T) {
	text := strings.Repeat("a", 3*PromptBlockSize)
	for _, example := range []struct {
		endpoint       workerv1.Endpoint
		earlier, later string
	}{
		{chatEndpoint, `{"max_tokens":5,"messages":[{"role":"user","content":"%s"}],"tools":[1]}`, `{"tools": [1],"messages": [{"role":"user","content":"%[1]s"},{"role":"user","content":"%[1]s"}]}`},
		{textEndpoint, `{"prompt":"%s"}`, `{"user":"a", "prompt" : "%[1]s%[1]s"}`},
		{workerv1.Endpoint_ENDPOINT_RESPONSES, `{"instructions":"%s","input":"a"}`, `{"input":"%[1]s","instructions":"%[1]s"}`},
	} {
		earlier := summarizeBody(t, example.endpoint, fmt.Sprintf(example.earlier, text), 1)
		later := summarizeBody(t, example.endpoint, fmt.Sprintf(example.later, text), 1)
		require.InDelta(t, len(text), earlier.Size, 50)
		require.Len(t, later.BlockHashes, 6)
		require.Equal(t, earlier.BlockHashes, later.BlockHashes[:3], example.later)
		require.NotEqual(t, earlier.Hash, later.Hash)
	}
}

func TestPromptsThatAnEngineOrATenantCannotShareHaveNoCommonBlock(t *testing.T) {
	messages := `"messages":[{"role":"user","content":"` + strings.Repeat("a", 2*PromptBlockSize) + `"}]}`
	blockHashes := summarizeBody(t, chatEndpoint, "{"+messages, 2).BlockHashes
	for _, members := range []string{``, `"cache_salt":"a",`, `"cache_salt":"b",`, `"tools":[1],`} {
		blockHashes = append(blockHashes, summarizeBody(t, chatEndpoint, "{"+members+messages, 1).BlockHashes...)
	}
	slices.Sort(blockHashes)
	require.Len(t, slices.Compact(blockHashes), 10)
}

func TestImageCountsAsAFewBlocksWhateverItsSize(t *testing.T) {
	summarizeImage := func(data string) PromptSummary {
		return summarizeBody(t, chatEndpoint, `{"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,`+data+`"}}]}]}`, 1)
	}
	data := strings.Repeat("A", 1<<20)
	first, second := summarizeImage(data+"B"), summarizeImage(data+"C")
	require.InDelta(t, mediaSize, first.Size, 200)
	require.NotEqual(t, first.BlockHashes[0], second.BlockHashes[0])
}

func TestBlocksOfAPromptAreBounded(t *testing.T) {
	summary := summarizeBody(t, textEndpoint, `{"prompt":"`+strings.Repeat("a", 2*MaxPromptBlockCount*PromptBlockSize)+`"}`, 1)
	require.Len(t, summary.BlockHashes, MaxPromptBlockCount)
	require.Greater(t, summary.Size, 2*MaxPromptBlockCount*PromptBlockSize)
}
