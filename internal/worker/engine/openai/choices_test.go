package openai

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestUnstreamedUsageOfLlamaServerCoversEveryChoice(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const tokenCount, sampling = 5, `"temperature":1,"top_k":20,"seed":7,"max_tokens":5`
	server := loadRealServer(t, enginetest.GetLlamaServer(t))
	for _, test := range []struct {
		endpoint    workerv1.Endpoint
		members     string
		choiceCount int
	}{
		{chatEndpoint, chatPrompt + `,"n":3`, 3},
		{textEndpoint, `"prompt":"a","n_cmpl":2`, 2},
		{textEndpoint, `"prompt":["a","bbb",[300,301]],"n":2`, 6},
		{textEndpoint, `"prompt":["a","bbb"]`, 2},
		{textEndpoint, `"prompt":["a",300]`, 1},
	} {
		body := fmt.Appendf(nil, `{%s,%s}`, test.members, sampling)
		_, streamed := runStream(t, server, &workerv1.Request{Endpoint: test.endpoint, Body: body, IsStreamed: true})
		_, end := runStream(t, server, &workerv1.Request{Endpoint: test.endpoint, Body: body})
		require.Empty(t, end.ErrorMessage)
		expected := []uint32{streamed.PromptTokenCount, uint32(test.choiceCount * tokenCount)}
		require.Equal(t, expected, []uint32{end.PromptTokenCount, end.CompletionTokenCount}, test.members)
		require.EqualValues(t, expected[0]+expected[1], gjson.GetBytes(end.Body, "usage.total_tokens").Int())

		direct, failure := (&call{client: &server.client, request: &workerv1.Request{}}).fetchObject(t.Context(), openaiwire.GetPath(test.endpoint), string(body))
		require.Nil(t, failure)
		require.JSONEq(t, direct.Get("choices").Raw, gjson.GetBytes(end.Body, "choices").Raw, test.members)
	}
	for _, members := range []string{`"prompt":["a",true]`, `"prompt":["a"` + strings.Repeat(`,"a"`, maxSplitCount) + `]`} {
		_, end := runStream(t, server, &workerv1.Request{Endpoint: textEndpoint, Body: fmt.Appendf(nil, `{%s,%s}`, members, sampling)})
		require.GreaterOrEqual(t, int(end.Status), http.StatusBadRequest)
	}
}

func TestResponseOfLlamaServerIgnoresTheChoiceCount(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := loadRealServer(t, enginetest.GetLlamaServer(t))
	for _, isStreamed := range []bool{false, true} {
		body := []byte(`{"input":"a","max_output_tokens":5,"n":2,"n_cmpl":2}`)
		_, end := runStream(t, server, &workerv1.Request{Endpoint: workerv1.Endpoint_ENDPOINT_RESPONSES, Body: body, IsStreamed: isStreamed, MaxTokens: 5})
		require.Empty(t, end.ErrorMessage)
		require.EqualValues(t, 5, end.CompletionTokenCount)
	}
}
