package openai

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestLlamaStreamOfSeveralPromptsNeverReportsTheCountOfOne(t *testing.T) {
	t.Parallel()
	loaded := loadRealServer(t, enginetest.GetLlamaServer(t))
	request := &workerv1.Request{Endpoint: textEndpoint, Body: []byte(`{"stream":true,"prompt":["a","b c d e f",[7,8]]}`), IsStreamed: true, MaxTokens: 4}
	outputs, end := runStream(t, loaded, request)
	require.Positive(t, end.PromptTokenCount)
	require.NotEqual(t, openaiwire.OutputPrelude, outputs[0].Kind)
	require.Equal(t, end.PromptTokenCount, loaded.CountPromptTokens(t.Context(), request))
}

// vLLM joins tokens into one event while its API server lags, which the concurrent streams cause. Each token is one word.
func TestVLLMStreamThatCannotResumeCountsJoinedTokens(t *testing.T) {
	t.Parallel()
	for _, variant := range listVariants(loadRealServer(t, enginetest.GetVLLMServer(t))) {
		var streams errgroup.Group
		for range enginetest.SlotCount {
			streams.Go(func() error {
				outputs, _ := runStream(t, variant, newPromptRequest(chatEndpoint, "m1w1", `"temperature":0,"logprobs":true,"top_logprobs":20`, 500))
				tokenCount := 0
				for _, output := range outputs {
					if output.Kind != openaiwire.OutputPrelude {
						tokenCount += output.TokenCount
					}
				}
				if wordCount := len(strings.Fields(expandText(outputs, nil))); wordCount == 0 || tokenCount != wordCount {
					return fmt.Errorf("the outputs count %d tokens, and have %d words", tokenCount, wordCount)
				}
				return nil
			})
		}
		require.NoError(t, streams.Wait())
	}
}
