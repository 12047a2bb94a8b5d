package openai

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const chatPrompt = `"messages":[{"role":"user","content":"m1w3"}]`

// requireEqualResumptions interrupts the response to request before each record, and returns its description.
func requireEqualResumptions(t *testing.T, server streamStarter, request *workerv1.Request) string {
	t.Helper()
	outputs, end := runStream(t, server, request)
	expected := describeResponse(outputs, end)
	for index := range int(end.CompletionTokenCount) + 1 {
		require.Equal(t, expected, describeResponse(resumeStream(t, server, request, cutOutputs(outputs, index))), "%s, interrupted at %d", request.Body, index)
	}
	return expected
}

func withArguments(server enginetest.Server, arguments ...string) enginetest.Server {
	server.Command = append(server.Command, arguments...)
	return server
}

func withFiles(server enginetest.Server, added enginetest.Files) enginetest.Server {
	generateModel := server.GenerateModel
	server.GenerateModel = func(seed uint64) enginetest.Files {
		files := generateModel(seed)
		maps.Copy(files, added)
		return files
	}
	return server
}

func TestContinuationKeepsOnlyThePromptAtAContextShift(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// Each slot has 256 tokens.
	server := loadLlamaWithOpening(t, nil, "--ctx-size", "1024", "--context-shift", "--keep", "-1")
	server.defaults.prefillRoundsDifferently = false
	request := newPromptRequest(chatEndpoint, "a", `"temperature":0`, 400)
	outputs, end := runStream(t, server, request)
	require.EqualValues(t, 400, end.CompletionTokenCount)
	require.Equal(t, describeResponse(outputs, end), describeResponse(resumeStream(t, server, request, cutOutputs(outputs, 100))))
}

func TestContinuationKeepsAPenaltyOfZero(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := loadLlamaWithOpening(t, nil, "--presence-penalty", "2", "--frequency-penalty", "2")
	request := newPromptRequest(textEndpoint, "m1w1", `"temperature":0,"presence_penalty":0,"frequency_penalty":0`, 200)
	outputs, end := runStream(t, server, request)
	require.Equal(t, describeResponse(outputs, end), describeResponse(resumeStream(t, server, request, cutOutputs(outputs, 10))))
}

func TestContinuationKeepsTheServersTokenLimitAndTemperature(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// expectedCounts is keyed by the request's max_tokens.
	runCases := func(t *testing.T, server enginetest.Server, expectedCounts map[uint32]int) {
		loaded := loadRealServer(t, server)
		for endpoint, prompt := range map[workerv1.Endpoint]string{chatEndpoint: chatPrompt, textEndpoint: `"prompt":"m1w3"`} {
			for maxTokens, expectedCount := range expectedCounts {
				// The stop sequence makes llama-server omit token IDs, so that the default temperature matters.
				body := `{"stream":true,"stop":["0 never","1 never","2 never","3 never","4 never"],` + prompt + `}`
				for _, variant := range listVariants(loaded) {
					description := requireEqualResumptions(t, variant, &workerv1.Request{Endpoint: endpoint, Body: []byte(body), IsStreamed: true, MaxTokens: maxTokens, TokenLimit: 100})
					require.Regexp(t, fmt.Sprintf(`length \d+\+%d$`, expectedCount), description, "max_tokens %d", maxTokens)
				}
			}
		}
	}
	t.Run("vllm", func(t *testing.T) {
		t.Parallel()
		server := withFiles(enginetest.GetVLLMServer(t), enginetest.Files{"generation_config.json": []byte(`{"max_new_tokens":6,"temperature":0}`)})
		runCases(t, server, map[uint32]int{0: 6, 4: 4, 9: 6})
	})
	t.Run("llama", func(t *testing.T) {
		t.Parallel()
		runCases(t, withArguments(enginetest.GetLlamaServer(t), "--n-predict", "6", "--temp", "0"), map[uint32]int{0: 6, 4: 4, 9: 9})
	})
}

func TestStatefulServerDefaultsPreventContinuation(t *testing.T) {
	for _, arguments := range [][]string{{"--grammar", "root ::= [a-z0-9 ]+"}, {"--mirostat", "2"}, {"--reverse-prompt", "never"}} {
		request := newStreamedChat(`{` + chatPrompt + `,"max_tokens":2,"temperature":0}`)
		outputs, end := runStream(t, loadRealServer(t, withArguments(enginetest.GetLlamaServer(t), arguments...)), request)
		require.Equal(t, "length", end.FinishReason)
		require.True(t, hasLiteral(outputs), arguments)
	}
}

func hasLiteral(outputs []openaiwire.Output) bool {
	return slices.ContainsFunc(outputs, func(output openaiwire.Output) bool { return output.Kind == openaiwire.OutputLiteral })
}

func TestResponseWithoutTokensRestartsWithTheEnginesParsers(t *testing.T) {
	const role = `data: {"choices":[{"delta":{"role":"assistant"},"token_ids":null}]}` + "\n\n"
	const reasoning = `data: {"choices":[{"delta":{"reasoning_content":"a"},"token_ids":[1]}]}` + "\n\n"
	mock := newMockClient(t, newFixedResponse(200, role+reasoning+finishEvent+openaiwire.DoneEvent))
	mock.model.Owner, mock.defaults.allowsContinuation = "vllm", true
	request := newStreamedChat("{}")
	outputs, _ := runStream(t, mock, request)
	events := expandEvents(resumeStream(t, mock, request, outputs[:1]))
	require.Equal(t, []int{1, 1}, []int{strings.Count(events, `"role"`), strings.Count(events, `"reasoning_content"`)}, events)
}

// newLimitServer returns a vLLM that reads a completion's null max_tokens as 16, and whose chats have defaultLimit.
func newLimitServer(t *testing.T, defaultLimit int) *mockClient {
	const contextLength = 1000
	mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		encoded, _ := io.ReadAll(request.Body)
		limit := cmp.Or(int(gjson.GetBytes(encoded, "max_tokens").Int()), 16)
		if content := gjson.GetBytes(encoded, "messages.0.content"); content.Exists() {
			limit = min(contextLength-10-len(content.Str), defaultLimit)
		}
		message := fmt.Sprintf(`{"error":{"message":"min_tokens must be less than or equal to max_tokens=%d"}}`, limit)
		newFixedResponse(http.StatusBadRequest, message)(writer, request)
	})
	mock.model.Owner, mock.model.ContextLength = vllmOwner, contextLength
	var err error
	mock.defaults, err = (&call{client: mock.client, request: &workerv1.Request{}}).fetchVLLMDefaults(t.Context())
	require.NoError(t, err)
	return mock
}

func TestChatsDoNotTakeTheDefaultLimitOfCompletions(t *testing.T) {
	for defaultLimit, expected := range map[int]int{5000: 100, 50: 50} {
		attempt := &call{client: newLimitServer(t, defaultLimit).client, request: newStreamedChat("{}")}
		attempt.request.TokenLimit = 100
		body := parseClientBody(attempt.request.Body)
		require.NotNil(t, attempt.selectDialect(body))
		require.Equal(t, expected, attempt.getMaxTokens(body, 1))
		_, needsLimit := attempt.getImplicitLimit(body)
		require.Equal(t, defaultLimit > 100, needsLimit)

		attempt.request.Endpoint = textEndpoint
		require.Equal(t, 16, attempt.getMaxTokens(parseClientBody([]byte(`{"max_tokens":null}`)), 1))
	}
}

func TestResponsesOnLlamaKeepTheLowerOfTheServersDefaultAndTheFleetsLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := loadRealServer(t, withArguments(enginetest.GetLlamaServer(t), "--n-predict", "6", "--temp", "0"))
	for _, test := range []struct {
		members                    string
		maxTokens, limit, expected uint32
	}{
		{"", 0, 100, 6}, {`,"max_output_tokens":null`, 0, 100, 6}, {"", 0, 4, 4}, {`,"max_output_tokens":9`, 9, 100, 9},
	} {
		for _, isStreamed := range []bool{false, true} {
			_, end := runStream(t, server, &workerv1.Request{
				Endpoint: workerv1.Endpoint_ENDPOINT_RESPONSES, Body: []byte(`{"input":"m1w3"` + test.members + `}`), IsStreamed: isStreamed, MaxTokens: test.maxTokens, TokenLimit: test.limit,
			})
			require.Equal(t, test.expected, end.CompletionTokenCount, "%+v, streamed: %t, %v", test, isStreamed, end)
		}
	}
}
