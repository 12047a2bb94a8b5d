package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func TestRouterWithoutPassThroughGetsPlainTextAndResumes(t *testing.T) {
	f := newFixture(t, keepDefaults)
	v1 := f.activateVersion(f.pushVersion("v1"))
	expected := f.runRequest(v1, 4).text
	resumed := f.sendRequest(t, &workerv1.Request{
		Epoch: 1, Digest: v1.Digest, Endpoint: workerv1.Endpoint_ENDPOINT_COMPLETIONS, Body: []byte(`{"prompt":"Hi"}`), MaxTokens: 4, ResumeTokenCount: 2,
	})
	require.Eventually(t, resumed.hasEnded, time.Minute, time.Millisecond)
	require.Equal(t, expected[len(expected)/2:], resumed.legacyText)
	require.Empty(t, resumed.text)
	require.Equal(t, []any{"length", uint32(4)}, []any{resumed.end.Load().FinishReason, resumed.end.Load().CompletionTokenCount})
}
