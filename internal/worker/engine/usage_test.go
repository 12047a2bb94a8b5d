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
