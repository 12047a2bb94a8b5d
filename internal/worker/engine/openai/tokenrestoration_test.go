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
	"github.com/gulmora/gulmora/internal/worker/engine/conformance"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// thinkingTemplate makes llama-server parse <think> blocks.
const thinkingTemplate = `{% for message in messages %}{{ '<|im_start|>' + message.role + '\n' }}` +
	`{% if message.reasoning_content %}{{ '<think>\n' + message.reasoning_content + '\n</think>\n\n' }}{% endif %}` +
	`{{ message.content + '<|im_end|>\n' }}{% endfor %}{% if add_generation_prompt %}{{ '<|im_start|>assistant\n' }}{% endif %}`

// nearlyGreedy selects the tokens of temperature 0, but the adapter cannot assume so.
const nearlyGreedy = `"temperature":0.00001`

func loadLlamaWithOpening(t *testing.T, opening enginetest.Script, arguments ...string) *instance {
	server := withArguments(enginetest.GetLlamaServer(t), append([]string{"--jinja", "--chat-template", thinkingTemplate}, arguments...)...)
	server.GenerateModel = func(seed uint64) enginetest.Files { return enginetest.GenerateLlamaModelWithOpening(seed, opening) }
	return loadRealServer(t, server)
}

// countRefusedResumptions interrupts the response to request after each record, and again after the next.
// Each resumption must equal the uninterrupted response, or be refused without output.
func countRefusedResumptions(t *testing.T, server streamStarter, request *workerv1.Request) (refusedCount int) {
	t.Helper()
	outputs, end := runStream(t, server, request)
	require.Empty(t, end.ErrorMessage)
	require.False(t, hasLiteral(outputs))
	expected := describeResponse(outputs, end)
	for index := 1; len(cutOutputs(outputs, index-1)) < len(outputs); index++ {
		received := cutOutputs(outputs, index)
		for range 2 {
			rest, end := runStream(t, server, conformance.NewResumption(request, received))
			if end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE {
				require.Empty(t, rest)
				refusedCount++
				break
			}
			received = append(received, rest...)
			require.Equal(t, expected, describeResponse(received, end), "%s, interrupted at %d", request.Body, index)
			received = cutOutputs(received, index+1)
		}
	}
	return refusedCount
}

func TestResumptionRestoresTokensWithoutAnEvent(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		opening enginetest.Script
		stop    string
		// hasHiddenTokens means that the text does not show all tokens, so that a sampled stream may be refused.
		hasHiddenTokens bool
	}{
		"empty reasoning":    {enginetest.Script{"<think>", "\n\n", "</think>"}, "null", true},
		"leading whitespace": {enginetest.Script{"\n\n"}, "null", true},
		"control token":      {enginetest.Script{"Hello", "<|marker|>"}, "null", true},
		"withheld text":      {enginetest.Script{"Hello", "\n\n", "again"}, `["\n\nUser:"]`, false},
		"bytes":              {enginetest.Script{"Hello", "\xf0", "\x9f", "\x98", "\x80"}, "null", false},
		"bytes before stop":  {enginetest.Script{"Hello", "a", "\xf0", "\x9f", "\x98", "\x80", "b", "END"}, `["END"]`, false},
		"overlapping stops":  {enginetest.Script{"Hello", "again", "###", "User:"}, `["User:","###User:"]`, false},
	} {
		t.Run(name, func(t *testing.T) {
			server := loadLlamaWithOpening(t, test.opening)
			for endpoint, prompt := range map[workerv1.Endpoint]string{chatEndpoint: chatPrompt, textEndpoint: `"prompt":"a\n"`} {
				for _, temperature := range []string{`"temperature":0`, nearlyGreedy} {
					body := fmt.Sprintf(`{%s,%s,"stop":%s}`, prompt, temperature, test.stop)
					refusedCount := countRefusedResumptions(t, server, &workerv1.Request{Endpoint: endpoint, Body: []byte(body), IsStreamed: true, MaxTokens: 12})
					if !test.hasHiddenTokens || temperature != nearlyGreedy {
						require.Zero(t, refusedCount, body)
					}
				}
			}
		})
	}
}

func TestAmbiguousTextRestoresNoTokens(t *testing.T) {
	known := &vocabulary{tokenIDs: map[string]string{}, pieces: map[string]string{}}
	for _, piece := range []string{"a", "b", "c", "ab", "bc", "d"} {
		known.tokenIDs[piece], known.pieces[piece] = piece, piece
	}
	const unknown = engine.UnknownTokenID
	require.Equal(t, []string{"ab", "c"}, known.splitText("abc", []string{unknown, "c"}))
	require.Empty(t, known.splitText("abcd", []string{unknown, unknown, "d"}))
	require.Empty(t, known.splitText("d", []string{unknown, "d"}))
}

func TestReasoningBudgetPreventsTheContinuationOfChats(t *testing.T) {
	server := loadLlamaWithOpening(t, enginetest.Script{"<think>"}, "--reasoning-format", "none", "--reasoning-budget", "4")
	request := newStreamedChat(`{` + chatPrompt + `,"max_tokens":8,"temperature":0}`)
	outputs, _ := runStream(t, server, request)
	require.True(t, hasLiteral(outputs))
	_, end := runStream(t, server, conformance.NewResumption(request, outputs))
	require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, end.ErrorCode)
	require.False(t, Config{Command: []string{"llama-server", "--reasoning-budget", "-1"}}.hasReasoningBudget())
	require.True(t, Config{Environment: []string{"LLAMA_ARG_THINK_BUDGET=100"}}.hasReasoningBudget())
}

func TestStreamWithoutTokenCountsCannotResume(t *testing.T) {
	const event = `data: {"choices":[{"delta":{"content":"a"},"token_ids":[1]}]}` + "\n\n"
	mock := newMockClient(t, newFixedResponse(http.StatusOK, event+finishEvent+openaiwire.DoneEvent))
	mock.model.Owner, mock.defaults.allowsContinuation = vllmOwner, true
	outputs, end := runStream(t, mock, newStreamedChat("{}"))
	require.Equal(t, "a!", expandText(outputs, end))
	require.True(t, hasLiteral(outputs))
}

// newPieceServer returns a vLLM without the plugin, whose response is pieces. The ID of each is its index. A stream
// hides the text of special tokens, and a chat has no event for a tag of reasoning.
func newPieceServer(t *testing.T, pieces ...string) *mockClient {
	mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		encoded, _ := io.ReadAll(request.Body)
		body, text := gjson.ParseBytes(encoded), ""
		for _, tokenID := range body.Get("tokens").Array() {
			text += pieces[tokenID.Int()]
		}
		if !body.Get("stream").Bool() {
			fmt.Fprintf(writer, `{"prompt":%q,"prompt_token_ids":[99]}`, text)
			return
		}
		isChat, start := body.Get("messages").Exists(), max(int(body.Get("prompt.#").Int())-1, 0)
		for index, piece := range pieces[start:] {
			if strings.HasPrefix(piece, "<|") {
				piece = ""
			}
			choice := fmt.Sprintf(`"text":%q`, piece)
			if isChat {
				choice = fmt.Sprintf(`"delta":{"content":%q}`, piece)
			}
			if !isChat || !strings.HasSuffix(piece, "think>") {
				fmt.Fprintf(writer, `data: {"choices":[{%s,"token_ids":[%d]}],"usage":{"prompt_tokens":1,"completion_tokens":%d}}`+"\n\n", choice, start+index, index+1)
			}
		}
		fmt.Fprintf(writer, `data: {"choices":[{"finish_reason":"stop"}]}`+"\n\n"+`data: {"choices":[],"usage":{"prompt_tokens":1,"completion_tokens":%d}}`+"\n\n%s",
			len(pieces)-start, openaiwire.DoneEvent)
	})
	mock.model.Owner, mock.defaults.allowsContinuation = vllmOwner, true
	return mock
}

func TestContinuationWithoutThePluginShowsNoHiddenToken(t *testing.T) {
	special, consumed := newPieceServer(t, "Hello", "<|marker|>", "<|marker|>", " a", " b"), newPieceServer(t, "<think>", "</think>", "Hello", " a")
	greedy, sampled := newStreamedChat(`{`+chatPrompt+`,"temperature":0}`), newStreamedChat(`{`+chatPrompt+`}`)
	require.Zero(t, countRefusedResumptions(t, special, greedy))
	require.Zero(t, countRefusedResumptions(t, special, sampled))
	require.Equal(t, 2, countRefusedResumptions(t, consumed, greedy))
	require.Equal(t, 2, countRefusedResumptions(t, consumed, sampled))
}
