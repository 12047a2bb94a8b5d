package openai

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/conformance"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestOnlyExactContinuationsAreAttempted(t *testing.T) {
	const text = `"messages":[{"role":"user","content":[{"type":"text","text":"hi"}]}]`
	for body, isResumable := range map[string]bool{
		`{` + text + `,"stop":["a"],"temperature":1,"n":1,"tools":[],"presence_penalty":0,"unknown":null}`: true,
		`{"prompt":[1,2]}`:                                        true,
		`{"prompt":"a","seed":1}`:                                 false,
		`{"prompt":"a","seed":"1","temperature":1}`:               false,
		`{"prompt":"a","seed":1,"temperature":0}`:                 true,
		`{"prompt":["a","b"]}`:                                    false,
		`{` + text + `,"n":2}`:                                    false,
		`{` + text + `,"tools":[{}]}`:                             false,
		`{` + text + `,"frequency_penalty":1}`:                    false,
		`{` + text + `,"grammar":"root ::= \"a\""}`:               false,
		`{` + text + `,"response_format":{"type":"json_object"}}`: false,
		`{"messages":[{"content":[{"type":"image_url"}]}]}`:       false,
	} {
		attempt := &call{client: &client{model: modelEntry{Owner: "vllm"}, defaults: serverDefaults{allowsContinuation: true}}, request: newStreamedChat(body)}
		require.Equal(t, isResumable, attempt.selectDialect(parseClientBody([]byte(body))) != nil, body)
	}
	later := &call{client: &client{model: modelEntry{Owner: "vllm"}, defaults: serverDefaults{allowsContinuation: true, hasUnknownStopOrder: true}}, request: newStreamedChat("{}")}
	require.NotNil(t, later.selectDialect(parseClientBody([]byte(`{"prompt":"a","stop":["a"]}`))))
	require.Nil(t, later.selectDialect(parseClientBody([]byte(`{"prompt":"a","stop":["a","b"]}`))))
	request := newStreamedChat("{}")
	request.IsResumption = true
	outputs, end := runStream(t, newMockClient(t, newFixedResponse(200, wholeStream)), request)
	require.Empty(t, outputs)
	require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, end.ErrorCode, "an unknown engine")
}

func TestContinuationStopsInsideAnEventOfSeveralTokens(t *testing.T) {
	words := []string{" one", " two", " three", " four"}
	mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		encoded, _ := io.ReadAll(request.Body)
		switch body := gjson.ParseBytes(encoded); {
		case request.URL.Path == "/detokenize":
			fmt.Fprintf(writer, `{"prompt":%q}`, strings.Join(words[:body.Get("tokens.#").Int()], ""))
		case body.Get("stream").Bool():
			event := fmt.Sprintf(`{"choices":[{"text":%q,"token_ids":[0,1,2,3]}]}`, strings.Join(words, ""))
			fmt.Fprintf(writer, "data: %s\n\n", event)
		default:
			fmt.Fprint(writer, `{"choices":[{"prompt_token_ids":[9]}]}`)
		}
	})
	mock.model.Owner, mock.defaults.allowsContinuation = "vllm", true
	for stop, expected := range map[string]string{
		`"ne"`:                    `" o" stop 1+1`,
		`"two t"`:                 `" one " stop 1+3`,
		`"four"`:                  `" one two three " stop 1+4`,
		`["one two three","two"]`: `" one " stop 1+2`,
		`["e","o"]`:               `" on" stop 1+1`,
	} {
		request := &workerv1.Request{Endpoint: textEndpoint, Body: []byte(`{"prompt":"a","stop":` + stop + `}`), IsStreamed: true, IsResumption: true, MaxTokens: 8}
		request.Checkpoint = openaiwire.AppendRecord(nil, nil, nil)
		require.Equal(t, expected, describeResponse(runStream(t, mock, request)), stop)
	}
}

// cutOutputs returns the outputs that precede the text record at index.
func cutOutputs(outputs []openaiwire.Output, index int) []openaiwire.Output {
	for position, output := range outputs {
		if output.Kind != openaiwire.OutputText {
			continue
		}
		if index--; index < 0 {
			return slices.Clip(outputs[:position])
		}
	}
	return slices.Clip(outputs)
}

// resumeStream returns received followed by the rest of the response, as a router would get it.
func resumeStream(t *testing.T, server streamStarter, request *workerv1.Request, received []openaiwire.Output) ([]openaiwire.Output, *workerv1.End) {
	if len(received) == 0 {
		return runStream(t, server, request) // vLLM lagged, and sent all tokens with the finish_reason.
	}
	require.Equal(t, openaiwire.OutputPrelude, received[0].Kind)
	require.False(t, hasLiteral(received), "the stream cannot resume")
	rest, end := runStream(t, server, conformance.NewResumption(request, received))
	require.Empty(t, end.ErrorMessage, "%s", end.Body)
	return append(received, rest...), end
}

func describeResponse(outputs []openaiwire.Output, end *workerv1.End) string {
	return fmt.Sprintf("%q %s %d+%d", expandText(outputs, end), end.FinishReason, end.PromptTokenCount, end.CompletionTokenCount)
}

// listVariants returns loaded and, if it has the plugin, the same server as a worker without the plugin uses it.
func listVariants(loaded *instance) []*client {
	variants := []*client{&loaded.client}
	if loaded.plugin.replays {
		variants = append(variants, &client{
			dial: loaded.dial, transport: loaded.transport, baseURL: loaded.baseURL, model: loaded.model, defaults: loaded.defaults,
			healthPath: loaded.healthPath, idleTimeout: loaded.idleTimeout,
		})
	}
	return variants
}

func TestContinuationEqualsTheUninterruptedResponseOnRealServers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	enginetest.RunOnRealServers(t, func(t *testing.T, server enginetest.Server) {
		t.Parallel()
		loaded := loadRealServer(t, server)
		require.Equal(t, loaded.model.Owner == vllmOwner, loaded.plugin.replays)
		requireCancellationFreesSlots(t, &loaded.client)
		for _, first := range listVariants(loaded) {
			requirePromptUsageInPreludes(t, first)
			for _, second := range listVariants(loaded) {
				requireEqualContinuations(t, first, second)
			}
		}
	})
}

// cancelingSink cancels its stream at the first output.
type cancelingSink struct {
	outputSink
	cancel context.CancelFunc
}

func (s *cancelingSink) WriteOutput(openaiwire.Output) { s.cancel() }

// requireCancellationFreesSlots cancels more long streams than the server has slots. One
// that kept its slot would block the later ones for minutes.
func requireCancellationFreesSlots(t *testing.T, server *client) {
	short := &workerv1.Request{Endpoint: chatEndpoint, Body: []byte(`{"temperature":0,` + chatPrompt + `}`), IsStreamed: true, MaxTokens: 16}
	outputs, _ := runStream(t, server, short)
	long := proto.CloneOf(short)
	long.MaxTokens = 30000
	penalized := proto.CloneOf(long)
	penalized.Body = []byte(`{"temperature":0,"presence_penalty":0.1,` + chatPrompt + `}`)
	for _, request := range []*workerv1.Request{long, conformance.NewResumption(long, outputs), penalized} {
		for range enginetest.SlotCount + 1 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			sink := &cancelingSink{outputSink{end: make(chan *workerv1.End)}, cancel}
			server.StartStream(ctx, request, sink)
			require.NotEmpty(t, (<-sink.end).ErrorMessage)
			require.ErrorIs(t, ctx.Err(), context.Canceled)
		}
	}
}

// requireEqualContinuations moves streams from first to second, and back.
func requireEqualContinuations(t *testing.T, first, second *client) {
	const tokenCount = 8
	for endpoint, prompt := range map[workerv1.Endpoint]string{chatEndpoint: chatPrompt, textEndpoint: `"prompt":"m1w3"`} {
		newRequest := func(members string) *workerv1.Request {
			return &workerv1.Request{Endpoint: endpoint, Body: []byte(`{"stream":true,` + prompt + `,` + members + `}`), IsStreamed: true, MaxTokens: tokenCount}
		}
		words := strings.Fields(expandText(runStream(t, first, newRequest(`"temperature":0`))))
		require.Len(t, words, tokenCount)
		// The second stop sequence spans three tokens. The third begins to match, and then does not.
		for _, stop := range []string{"null", fmt.Sprintf(`["%s %s m"]`, words[4][1:], words[5]), fmt.Sprintf(`[" %s %s never"]`, words[2], words[3])} {
			request := newRequest(`"temperature":0,"stop":` + stop)
			outputs, end := runStream(t, first, request)
			expected := describeResponse(outputs, end)
			for index := range tokenCount + 1 {
				resumed, end := resumeStream(t, second, request, cutOutputs(outputs, index))
				require.Equal(t, expected, describeResponse(resumed, end), "stop %s, interrupted at %d", stop, index)
				require.Equal(t, expected, describeResponse(resumeStream(t, first, request, cutOutputs(resumed, index+1))), "stop %s, interrupted again at %d", stop, index+1)
			}
		}
		requireSeededStreamsDoNotResume(t, first, second, newRequest)
		sampled := newRequest(`"temperature":0.01`)
		outputs, _ := runStream(t, first, sampled)
		_, end := resumeStream(t, second, sampled, cutOutputs(outputs, 3))
		require.EqualValues(t, tokenCount, end.CompletionTokenCount)
	}
}

// requireSeededStreamsDoNotResume also resumes from the checkpoint that a worker of an earlier release would have written.
func requireSeededStreamsDoNotResume(t *testing.T, first, second *client, newRequest func(members string) *workerv1.Request) {
	seeded := newRequest(`"temperature":1,"seed":7`)
	outputs, _ := runStream(t, first, seeded)
	require.True(t, hasLiteral(outputs), "the stream must not be resumable")
	for _, members := range []string{`"temperature":0,"seed":7`, `"temperature":1,"top_k":1,"seed":7`, `"temperature":0.01,"seed":-1`} {
		outputs, _ = runStream(t, first, newRequest(members))
		require.False(t, hasLiteral(outputs), members)
	}
	rest, end := runStream(t, second, conformance.NewResumption(seeded, cutOutputs(outputs, 3)))
	require.Empty(t, rest)
	require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, end.ErrorCode)
}

func TestLlamaServerWithADefaultSeedResumesOnlyGreedyStreams(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := enginetest.GetLlamaServer(t)
	server.Command = append(server.Command, "--seed", "7")
	loaded := loadRealServer(t, server)
	for members, isResumable := range map[string]bool{`"temperature":0.01`: false, `"temperature":0.01,"seed":-1`: true, `"temperature":0`: true} {
		outputs, _ := runStream(t, loaded, newPromptRequest(textEndpoint, "m1w1", members, 4))
		require.Equal(t, isResumable, !hasLiteral(outputs), members)
	}
}

func loadRealServer(t *testing.T, server enginetest.Server) *instance {
	config := DefaultConfig()
	config.Command, config.Environment = server.Command, server.Environment
	loaded, err := New(config, t.TempDir(), slog.New(slog.DiscardHandler)).Load(t.Context(), server.GenerateModel(1).StageComplete(t, enginetest.OpenStore(t)))
	require.NoError(t, err)
	t.Cleanup(loaded.Close)
	return loaded.(*instance)
}
