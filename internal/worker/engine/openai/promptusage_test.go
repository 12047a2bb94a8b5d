package openai

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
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

// The four tokens of the emoji share one event.
func TestLlamaStreamThatCannotResumeCountsJoinedTokens(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const tokenCount = 12
	answer := loadLlamaWithOpening(t, enginetest.Script{"Hello", "\xf0", "\x9f", "\x98", "\x80", "again"})
	reasoning := loadLlamaWithOpening(t, enginetest.Script{"<think>", "Hello", "\xf0", "\x9f", "\x98", "\x80", "again"})
	for name, test := range map[string]struct {
		server     *instance
		endpoint   workerv1.Endpoint
		members    string
		expected   int
		hasTimings bool
	}{
		"chat":        {answer, chatEndpoint, `,"frequency_penalty":0.01`, tokenCount, false},
		"text":        {answer, textEndpoint, `,"frequency_penalty":0.01`, tokenCount, false},
		"two choices": {answer, chatEndpoint, `,"n":2`, 2 * tokenCount, false},
		"own timings": {answer, chatEndpoint, `,"timings_per_token":true`, tokenCount, true},
		"reasoning":   {reasoning, chatEndpoint, "", tokenCount, false},
	} {
		t.Run(name, func(t *testing.T) {
			outputs, _ := runStream(t, test.server, newPromptRequest(test.endpoint, "a\n", `"temperature":0`+test.members, tokenCount))
			sentCount, timingsCount := 0, 0
			for _, output := range outputs {
				if output.Kind != openaiwire.OutputPrelude {
					sentCount, timingsCount = sentCount+output.TokenCount, timingsCount+strings.Count(string(output.Data), `"timings"`)
				}
			}
			require.True(t, hasLiteral(outputs))
			require.Equal(t, test.expected, sentCount)
			require.Equal(t, test.hasTimings, timingsCount > 3)
		})
	}
}

func TestRunningUsageCountsEveryTokenAndNoPartOfABatch(t *testing.T) {
	const chunk = `data: {"choices":[{"index":%d,"text":"a","finish_reason":null}],"usage":{"prompt_tokens":%d,"completion_tokens":%d}}` + "\n\n"
	mock := newMockClient(t, newFixedResponse(http.StatusOK, fmt.Sprintf(chunk+chunk+chunk, 0, 10, 3, 1, 500, 1, 0, 10, 7)))
	mock.model.Owner = vllmOwner
	for _, options := range []string{`{}`, `{"include_usage":true,"continuous_usage_stats":true}`} {
		outputs, _ := runStream(t, mock, &workerv1.Request{Endpoint: textEndpoint, Body: []byte(`{"prompt":["a","b"],"stream_options":` + options + `}`), IsStreamed: true})
		tokenCount := 0
		for _, output := range outputs {
			require.NotEqual(t, openaiwire.OutputPrelude, output.Kind, options)
			tokenCount += output.TokenCount
		}
		require.Equal(t, 8, tokenCount, options)
	}
}

func TestResponseWithoutThePluginCountsJoinedTokens(t *testing.T) {
	mock := newMockClient(t, newFixedResponse(http.StatusOK, formatResponseEvent("response.output_text.delta", 0, `"delta":" m1w1 m1w2 m1w3"`)))
	mock.model.Owner = vllmOwner
	outputs, _ := runStream(t, mock, &workerv1.Request{Endpoint: responsesEndpoint, Body: []byte(`{"input":"a"}`), IsStreamed: true})
	require.Len(t, outputs, 1)
	expectedfailure.Run(t, "B275", func(t require.TestingT) { require.Equal(t, 3, outputs[0].TokenCount) })
}
