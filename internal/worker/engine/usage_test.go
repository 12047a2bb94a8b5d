package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

func TestUsageCoversEveryChoice(t *testing.T) {
	formatUsage := func(choice string, promptCount, completionCount int) string {
		return fmt.Sprintf(`{"choices":[%s],"usage":{"prompt_tokens":%d,"completion_tokens":%d}}`, choice, promptCount, completionCount)
	}
	const running, first, second = `{"index":0,"text":"a"}`, `{"index":0,"finish_reason":"stop"}`, `{"index":1,"finish_reason":"stop"}`
	for name, chunks := range map[string][]string{
		"in each last chunk":       {formatUsage(first, 10, 2), formatUsage(second, 20, 3)},
		"after each last chunk":    {`{"choices":[` + first + `]}`, formatUsage("", 10, 2), `{"choices":[` + second + `]}`, formatUsage("", 20, 3)},
		"running counts":           {formatUsage(running, 10, 1), formatUsage(second, 20, 3), formatUsage(first, 10, 2)},
		"running counts and total": {formatUsage(running, 10, 1), formatUsage(first, 10, 2), formatUsage(second, 20, 3), formatUsage("", 30, 5)},
	} {
		relay := NewRelay(newTestRequest(workerv1.Endpoint_ENDPOINT_COMPLETIONS), &kindSink{}, nil)
		for _, chunk := range chunks {
			require.Nil(t, relay.WriteEvent("", []byte(chunk)), name)
		}
		end := relay.WriteEvent("", []byte(openaiwire.DoneData))
		require.Equal(t, []uint32{30, 5}, []uint32{end.GetPromptTokenCount(), end.GetCompletionTokenCount()}, name)
	}
}

func TestUsageCountsAPromptOnceForAllItsChoices(t *testing.T) {
	const usage = `"usage":{"prompt_tokens":10,"completion_tokens":2}}`
	formatChoice := func(index int) string { return fmt.Sprintf(`{"choices":[{"index":%d,"finish_reason":"stop"}],`, index) }
	for endpoint, test := range map[workerv1.Endpoint]struct {
		starts   []string
		expected []uint32
	}{
		workerv1.Endpoint_ENDPOINT_COMPLETIONS:      {[]string{formatChoice(1), formatChoice(3), formatChoice(2), formatChoice(0)}, []uint32{20, 8}},
		workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS: {[]string{formatChoice(0), `{"choices":[],`, `{"choices":[],`}, []uint32{10, 4}},
	} {
		request := newTestRequest(endpoint)
		request.Body = []byte(`{"n":2}`)
		relay := NewRelay(request, &kindSink{}, nil)
		for _, start := range test.starts {
			require.Nil(t, relay.WriteEvent("", []byte(start+usage)))
		}
		end := relay.WriteEvent("", []byte(openaiwire.DoneData))
		require.Equal(t, test.expected, []uint32{end.GetPromptTokenCount(), end.GetCompletionTokenCount()}, endpoint)
	}
}

func TestOutputsCountTheTokensOfFinishedChoices(t *testing.T) {
	formatChunk := func(index int, members string, completionCount int) string {
		usage := "null"
		if completionCount > 0 {
			usage = fmt.Sprintf(`{"prompt_tokens":1,"completion_tokens":%d}`, completionCount)
		}
		return fmt.Sprintf(`{"choices":[{"index":%d,%s}],"usage":%s}`, index, members, usage)
	}
	const text, content, finished = `"text":"a"`, `"delta":{"content":"a"}`, `,"finish_reason":"length"`
	for name, test := range map[string]struct {
		chunks   []string
		expected int
	}{
		"text":                    {[]string{formatChunk(0, text+finished, 0), formatChunk(1, text+finished, 0), formatChunk(2, text, 0), formatChunk(2, text, 0)}, 4},
		"chat":                    {[]string{formatChunk(0, content+finished, 0), formatChunk(1, `"delta":{"content":"","tool_calls":[]}`+finished, 0), formatChunk(2, content, 0)}, 2},
		"running usage":           {[]string{formatChunk(0, text, 1), formatChunk(0, text+finished, 4), formatChunk(1, text, 2), formatChunk(1, text, 3)}, 7},
		"usage in the last chunk": {[]string{formatChunk(0, text, 0), formatChunk(0, text, 0), formatChunk(0, `"text":""`+finished, 2), formatChunk(1, text, 0)}, 3},
		"an unsent last chunk":    {[]string{formatChunk(0, text, 0), formatChunk(0, text+finished, 0)}, 1},
	} {
		sink := &tokenCountSink{}
		relay := NewRelay(newTestRequest(workerv1.Endpoint_ENDPOINT_COMPLETIONS), sink, nil)
		for _, chunk := range test.chunks {
			require.Nil(t, relay.WriteEvent("", []byte(chunk)), name)
		}
		require.Equal(t, test.expected, sink.tokenCount, name)
	}
}

type tokenCountSink struct {
	kindSink
	tokenCount int
}

func (s *tokenCountSink) WriteOutput(output openaiwire.Output) {
	if output.Kind != openaiwire.OutputPrelude {
		s.tokenCount += output.TokenCount
	}
}
