package openai

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestPromptCountEqualsTheUsageOnRealServers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	enginetest.RunOnRealServers(t, func(t *testing.T, server enginetest.Server) {
		t.Parallel()
		loaded := loadRealServer(t, server)
		const conversation = `"messages":[{"role":"system","content":"m1w1"},{"role":"user","content":[{"type":"text","text":"m1w2 m1w3"}]}]`
		requests := map[string]workerv1.Endpoint{
			chatPrompt: chatEndpoint, conversation: chatEndpoint, chatPrompt + `,"n":2`: chatEndpoint,
			conversation + `,"add_generation_prompt":false,"min_tokens":2,"max_completion_tokens":4`: chatEndpoint,
			`"prompt":"m1w3 m1w4 m1w5"`: textEndpoint, `"prompt":[7,8,9,10]`: textEndpoint,
		}
		if loaded.plugin.reportsUsage {
			requests[`"instructions":"m1w1","input":"m1w3","max_output_tokens":2`] = responsesEndpoint
		}
		for members, endpoint := range requests {
			request := &workerv1.Request{Endpoint: endpoint, Body: []byte("{" + members + "}"), MaxTokens: 4}
			_, end := runStream(t, loaded, request)
			require.Positive(t, end.PromptTokenCount, "%s: %s", members, end.Body)
			require.Equal(t, end.PromptTokenCount, loaded.CountPromptTokens(t.Context(), request), members)

			request.Body, request.IsStreamed = []byte(`{"stream":true,"stream_options":{"include_usage":true},`+members+"}"), true
			require.Equal(t, end.PromptTokenCount, loaded.CountPromptTokens(t.Context(), request), members)
		}
		require.Zero(t, loaded.CountPromptTokens(t.Context(), &workerv1.Request{Endpoint: chatEndpoint, Body: []byte(`{"messages":7}`)}))
	})
}

func TestPromptCountIsExactOrUnknown(t *testing.T) {
	const image = `{"messages":[{"role":"user","content":[{"type":"image_url"}]}]}`
	for _, test := range []struct {
		owner, body   string
		endpoint      workerv1.Endpoint
		expectedPath  string
		expectedCount uint32
	}{
		{llamaOwner, `{"input":"a"}`, responsesEndpoint, "/v1/responses/input_tokens", 5},
		{llamaOwner, `{"prompt":"a"}`, textEndpoint, "/tokenize", 3},
		{llamaOwner, `{"prompt":["a","b"]}`, textEndpoint, "/tokenize", 6},
		{llamaOwner, image, chatEndpoint, "", 0},
		{sglangOwner, `{"input":"a"}`, responsesEndpoint, "", 0},
		{vllmOwner, `{"prompt":"a"}`, textEndpoint, "", 0},
	} {
		var path string
		mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
			path = request.URL.Path
			newFixedResponse(http.StatusOK, `{"input_tokens":5,"tokens":[1,2,3]}`)(writer, request)
		})
		mock.model.Owner = test.owner
		tokenCount := mock.CountPromptTokens(t.Context(), &workerv1.Request{Endpoint: test.endpoint, Body: []byte(test.body)})
		mock.server.Close()
		require.Equal(t, []any{test.expectedPath, test.expectedCount}, []any{path, tokenCount}, "%+v", test)
	}
}
