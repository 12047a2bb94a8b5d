package openai

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const (
	responsesEndpoint = workerv1.Endpoint_ENDPOINT_RESPONSES
	contextMessage    = "Requested token count exceeds the model's maximum context length of 262144 tokens"
)

func formatResponseEvent(eventType string, sequenceNumber int, members string) string {
	return fmt.Sprintf("event: %s\ndata: {\"type\":%[1]q,\"sequence_number\":%d,%s}\n\n", eventType, sequenceNumber, members)
}

var openingEvents = formatResponseEvent("response.created", 0, `"response":{}`) + formatResponseEvent("response.in_progress", 1, `"response":{}`)

func formatFailedEvent(message string) string {
	return formatResponseEvent("response.failed", 2, fmt.Sprintf(`"response":{"id":"private","status":"failed","error":{"code":"server_error","message":%q}}`, message))
}

// listClientEvents returns the type and the sequence number of each event that a router would send.
func listClientEvents(outputs []openaiwire.Output, end *workerv1.End) (summaries []string) {
	var expander openaiwire.Expander
	var events []byte
	for _, output := range outputs {
		events = expander.AppendEvents(events, output, false)
	}
	if end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		events = append(events, end.Body...)
	} else {
		events = expander.AppendErrorEvent(events, responsesEndpoint, end.Body)
	}
	for line := range strings.Lines(string(events)) {
		if data, isData := strings.CutPrefix(line, "data: "); isData {
			summaries = append(summaries, gjson.Get(data, "type").Str+" "+gjson.Get(data, "sequence_number").Raw)
		}
	}
	return summaries
}

func TestRejectedImplicitLimitIsRemovedFromAStreamedResponse(t *testing.T) {
	for name, rejection := range map[string]string{
		"a failed response": openingEvents + formatFailedEvent(contextMessage),
		"an error event":    openingEvents + formatResponseEvent("error", 2, fmt.Sprintf(`"message":%q`, contextMessage)),
		"a broken stream":   openingEvents,
	} {
		mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if body, _ := io.ReadAll(request.Body); gjson.GetBytes(body, "max_output_tokens").Exists() {
				fmt.Fprint(writer, rejection)
			} else {
				fmt.Fprint(writer, openingEvents, formatResponseEvent("response.completed", 2, `"response":{}`))
			}
		})
		mock.model = modelEntry{Owner: sglangOwner, ContextLength: 262144}
		body := fmt.Appendf(nil, `{"input":%q}`, strings.Repeat("a ", 140000))
		events := listClientEvents(runStream(t, mock, &workerv1.Request{Endpoint: responsesEndpoint, Body: body, IsStreamed: true, TokenLimit: 131072}))
		require.Equal(t, []string{"response.created 0", "response.in_progress 1", "response.completed 2"}, events, name)
	}
}

func TestFailureOfAResponseContinuesItsEvents(t *testing.T) {
	request := &workerv1.Request{Endpoint: responsesEndpoint, Body: []byte(`{"input":"a"}`), IsStreamed: true, TokenLimit: 100, ResponseId: "R", Epoch: 7}
	delta := formatResponseEvent("response.output_text.delta", 2, `"delta":"a"`)
	for events, expected := range map[string][]string{
		formatFailedEvent("broken"):                           {"response.failed 2"},
		formatFailedEvent(contextMessage):                     {"response.failed 2"},
		formatResponseEvent("error", 2, `"message":"broken"`): {"error 2"},
		delta: {"response.output_text.delta 2", "error 3"},
	} {
		outputs, end := runStream(t, newMockClient(t, newFixedResponse(200, openingEvents+events)), request)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, end.ErrorCode)
		require.Equal(t, append([]string{"response.created 0", "response.in_progress 1"}, expected...), listClientEvents(outputs, end))
		require.NotContains(t, string(end.Body), "private")
	}
	request.IsStreamed = false
	_, end := runStream(t, newMockClient(t, newFixedResponse(200, `{"id":"private","status":"failed","error":{"code":"server_error"}}`)), request)
	require.Equal(t, []any{workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, uint32(200), "resp_R"}, []any{end.ErrorCode, end.Status, gjson.GetBytes(end.Body, "id").Str})
}

func TestContinuousUsageReachesOnlyThePrelude(t *testing.T) {
	mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		usage := "null"
		if body, _ := io.ReadAll(request.Body); gjson.GetBytes(body, "stream_options.continuous_usage_stats").Bool() {
			usage = `{"prompt_tokens":5,"completion_tokens":1}`
		}
		fmt.Fprint(writer, `data: {"choices":[{"delta":{"role":"assistant"}}],"usage":null}`+"\n\n",
			`data: {"choices":[{"delta":{"content":"a"}}],"usage":`+usage+"}\n\n", finishEvent, usageEvent, openaiwire.DoneEvent)
	})
	mock.model.Owner = sglangOwner
	outputs, end := runStream(t, mock, newStreamedChat("{}"))
	require.Equal(t, openaiwire.Output{Kind: openaiwire.OutputPrelude, TokenCount: 5}, outputs[0])
	require.True(t, hasLiteral(outputs), "the prelude is revoked")
	require.Equal(t, "a!", expandText(outputs, end))
	require.NotContains(t, expandEvents(outputs, end), "prompt_tokens")
}

// requirePromptUsageInPreludes checks what a router records for a stream that is canceled after its first output.
func requirePromptUsageInPreludes(t *testing.T, server *client) {
	longPrompt := strings.Repeat("m1w3 ", 300)
	requests := map[string]workerv1.Endpoint{
		chatPrompt: chatEndpoint, chatPrompt + `,"frequency_penalty":1`: chatEndpoint, chatPrompt + `,"n":2`: chatEndpoint,
		`"prompt":"` + longPrompt + `"`: textEndpoint, `"prompt":"m1w3","presence_penalty":1`: textEndpoint,
	}
	if server.plugin.reportsUsage {
		requests[`"input":"m1w3","max_output_tokens":2`] = responsesEndpoint
	}
	for members, endpoint := range requests {
		request := &workerv1.Request{Endpoint: endpoint, Body: []byte("{" + members + "}"), IsStreamed: true, MaxTokens: 16}
		outputs, end := runStream(t, server, request)
		require.Empty(t, end.ErrorMessage, members)
		if len(outputs) == 0 {
			continue // vLLM lagged, and sent all tokens with the finish_reason.
		}
		require.Equal(t, []any{openaiwire.OutputPrelude, int(end.PromptTokenCount)}, []any{outputs[0].Kind, outputs[0].TokenCount}, members)
		require.Positive(t, end.PromptTokenCount)
		if strings.Contains(members, longPrompt) && (server.plugin.reportsUsage || server.model.Owner == llamaOwner) {
			_, end = runStream(t, server, request)
			require.Positive(t, end.GetCachedTokenCount())
		}
	}
}

func TestContinuationEqualsTheUninterruptedResponseWithADraftModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	server := loadRealServer(t, withArguments(enginetest.GetLlamaServer(t),
		"--model-draft", "{directory}/"+enginetest.LlamaModelFile, "--spec-type", "draft-simple", "--spec-draft-p-min", "0", "--spec-draft-n-max", "3"))
	for endpoint, prompt := range map[workerv1.Endpoint]string{chatEndpoint: chatPrompt, textEndpoint: `"prompt":"m1w3"`} {
		// The second temperature selects the same tokens, but the adapter cannot assume so.
		for _, members := range []string{`"temperature":0`, `"temperature":0.00001`, `"temperature":0,"stop":["1 never"]`} {
			request := &workerv1.Request{Endpoint: endpoint, Body: []byte("{" + prompt + "," + members + "}"), IsStreamed: true, MaxTokens: 12}
			expected := requireEqualResumptions(t, server, request)
			outputs, end := runStream(t, server, request)
			require.Contains(t, string(end.Body), "draft_n_accepted")
			resumed, _ := resumeStream(t, server, request, cutOutputs(outputs, 3))
			require.Equal(t, expected, describeResponse(resumeStream(t, server, request, cutOutputs(resumed, 7))), "interrupted twice")
		}
	}
}

func TestEmbeddingServerPassesTheProbe(t *testing.T) {
	t.Parallel()
	runCase := func(t *testing.T, server enginetest.Server) *instance {
		loaded := loadRealServer(t, server)
		require.NoError(t, engine.Probe(t.Context(), loaded, "Hi"))
		body, end, err := engine.ReadResponse(t.Context(), loaded, &workerv1.Request{Endpoint: workerv1.Endpoint_ENDPOINT_EMBEDDINGS, Body: []byte(`{"input":["m1w3","m1w4"]}`)})
		require.NoError(t, err)
		require.EqualValues(t, 64, gjson.GetBytes(body, "data.1.embedding.#").Int(), engine.DescribeFailure(end))
		return loaded
	}
	t.Run("vllm", func(t *testing.T) {
		t.Parallel()
		server, _ := enginetest.GetSwappingVLLMServer(t)
		_, err := runCase(t, withArguments(server, "--runner", "pooling", "--max-model-len", "512")).GetPlatform(t.Context())
		require.ErrorContains(t, err, "a pooling model has no logprobs")
	})
	t.Run("llama", func(t *testing.T) {
		runCase(t, withArguments(enginetest.GetLlamaServer(t), "--embeddings", "--pooling", "mean"))
	})
}
