package openaiwire

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func TestMessagesCostNoMemoryEach(t *testing.T) {
	body := []byte(`{"messages":[{"role":"user"},` + strings.Repeat("{},", 1<<20) + `{}]}`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := ParseRequest(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, body, 1)
	runtime.ReadMemStats(&after)
	require.EqualError(t, err, "messages[1].role is required")
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(body)))
}

func TestTypeErrorInMessagesNamesItsPath(t *testing.T) {
	for messages, expected := range map[string]string{`[{"role":"user"},{"role":1}]`: "messages.1.role", `"text"`: "messages", `[1]`: "messages.0", `null`: "messages"} {
		_, err := ParseRequest(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, []byte(`{"messages":`+messages+`}`), 1)
		require.Equal(t, expected, err.Parameter)
	}
}
