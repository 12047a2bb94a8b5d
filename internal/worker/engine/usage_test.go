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
