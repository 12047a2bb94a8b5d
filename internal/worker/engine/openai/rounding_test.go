package openai

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestResumptionWithLlamaServersDefaultCache(t *testing.T) {
	t.Parallel()
	const tokenCount, promptCount = 1000, 100
	command := enginetest.GetLlamaServer(t)
	start := slices.Index(command.Command, "--cache-type-k")
	command.Command = slices.Delete(command.Command, start, start+6)
	// The first server would reuse its cache of the response.
	source, target, hasDiverged := loadRealServer(t, command), loadRealServer(t, command), false
	for index := 0; index < promptCount && !hasDiverged; index++ {
		body := fmt.Appendf(nil, `{"prompt":"m1w%d","temperature":0}`, index)
		request := &workerv1.Request{Endpoint: textEndpoint, Body: body, IsStreamed: true, MaxTokens: tokenCount}
		outputs, end := runStream(t, source, request)
		resumed, resumedEnd := resumeStream(t, target, request, cutOutputs(outputs, 100))
		require.Len(t, strings.Fields(expandText(resumed, resumedEnd)), tokenCount)
		require.EqualValues(t, tokenCount, resumedEnd.CompletionTokenCount)
		hasDiverged = expandText(resumed, resumedEnd) != expandText(outputs, end)
	}
	expectedfailure.Run(t, "B110", func(t require.TestingT) { require.False(t, hasDiverged) })
}
