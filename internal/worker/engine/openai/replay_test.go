package openai

import (
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	sdk "github.com/openai/openai-go/v3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/conformance"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

var testsAllParsers = flag.Bool("all-parsers", false, "start vLLM once for each of the parsers that TestReplayEqualsTheUninterruptedStream otherwise skips")

const (
	weatherTool = `"tools":[{"type":"function","function":{"name":"get_weather","parameters":` + citySchema + `}}]`
	citySchema  = `{"type":"object","properties":{"city":{"type":"string","enum":["Paris","Oslo"]}},"required":["city"],"additionalProperties":false}`

	// The two tokens after " caf" are the halves of one character.
	answer       = "Let| me| ask| the| caf|\xc3|\xa9|."
	reasoning    = "\n|Two| cities|,| two| calls|.|\n|</think>|\n\n|"
	hermesCall   = `<tool_call>|` + "\n" + `|{"|name|":| "|get|_weather|",| "|arguments|":| {"|city|":| "|CITY|"}}|` + "\n" + `|</tool_call>`
	jsonCall     = `{"|name|":| "|get|_weather|",| "|arguments|":| {"|city|":| "|CITY|"}|}`
	qwenCall     = "<tool_call>|\n|<|function|=get|_weather|>|\n|<|parameter|=city|>|\n|CITY|\n|</|parameter|>|\n|</|function|>|\n|</tool_call>"
	glmCall      = "<tool_call>|get|_weather|\n|<arg_key>|city|</arg_key>|\n|<arg_value>|CITY|</arg_value>|\n|</tool_call>"
	requiredCall = `{|"name"|:|"get_weather"|,|"parameters"|:|{|"city"|:|"|CITY|"|}|}`
	pythonCall   = `get|_weather|(city|="|CITY|")`

	twoCalls = `get_weather{"city":"Paris"} get_weather{"city":"Oslo"}`
)

// repeatCall returns the script of two calls.
func repeatCall(call, separator string) string {
	return strings.ReplaceAll(call, "CITY", "Par|is") + "|" + separator + "|" + strings.ReplaceAll(call, "CITY", "Os|lo")
}

// replayCase is one request to a scripted model.
type replayCase struct {
	script, members string
	// expected is part of the description of the uninterrupted response.
	expected string
}

type parserCases struct {
	reasoningParser, toolParser string
	// delimiter is a token that a parser needs in the vocabulary, and that no script has.
	delimiter  string
	isOptional bool
	cases      []replayCase
}

var parserTable = []parserCases{
	{reasoningParser: "qwen3", toolParser: "hermes", cases: []replayCase{
		{"<think>|" + reasoning + answer + "|" + repeatCall(hermesCall, "\n"), weatherTool, twoCalls + " tool_calls"},
		{"<think>|" + reasoning + answer, `"temperature":1`, `café." [] stop`},
		{"<think>|" + reasoning + answer, `"stop":["ask the c"]`, `Let me " [] stop`},
		{"<think>|" + reasoning + answer, `"stop":"s, t","include_stop_str_in_output":true`, `"\nTwo cities, t" "" [] stop`},
		{"<think>|" + reasoning + answer, `"max_completion_tokens":5`, `"\nTwo cities," "" [] length`},
		{answer, weatherTool + `,"tool_choice":"none","min_tokens":12,"max_tokens":12`, "length"},
		{"<think>|" + reasoning + answer, `"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":` + citySchema + `}}`, `\"city\"`},
		{"<think>|" + reasoning + answer, weatherTool + `,"tool_choice":{"type":"function","function":{"name":"get_weather"}}`, `get_weather{"city"`},
	}},
	{reasoningParser: "deepseek_r1", toolParser: "qwen3_coder", cases: []replayCase{
		{reasoning + answer + "|" + repeatCall(qwenCall, "\n"), weatherTool, twoCalls + " tool_calls"},
		{"<think>|" + reasoning + answer, `"seed":1`, `café." [] stop`},
		{"</think>|[|" + repeatCall(requiredCall, ",") + "|]", weatherTool + `,"tool_choice":"required","max_tokens":110`, `get_weather{"city":"Paris"} get_weather`},
	}},
	{isOptional: true, toolParser: "llama3_json", delimiter: "<|python_tag|>", cases: []replayCase{
		{repeatCall(jsonCall, "; "), weatherTool, "get_weather"},
		{answer, weatherTool, `café." [] stop`},
	}},
	{isOptional: true, toolParser: "mistral", cases: []replayCase{{"[TOOL_CALLS]|[|" + repeatCall(jsonCall, ", ") + "|]", weatherTool, "get_weather"}}},
	{isOptional: true, reasoningParser: "glm45", toolParser: "glm45", cases: []replayCase{
		{"<think>|" + reasoning + repeatCall(glmCall, "\n"), weatherTool, twoCalls + " tool_calls"},
	}},
	{isOptional: true, reasoningParser: "granite", toolParser: "pythonic", cases: []replayCase{
		{"Here| is| my| thought| process|:| Here| we| go|.| Here| is| my| response|:| " + answer, `"seed":1`, `café." [] stop`},
	}},
	{isOptional: true, toolParser: "pythonic", cases: []replayCase{{"[|" + repeatCall(pythonCall, ", ") + "|]", weatherTool, twoCalls + " tool_calls"}}},
}

func (p parserCases) loadServer(t *testing.T) (*instance, enginetest.Scripts) {
	var scripts enginetest.Scripts
	for _, test := range p.cases {
		scripts = append(scripts, enginetest.NewScript(test.script))
	}
	if p.delimiter != "" {
		scripts = append(scripts, enginetest.Script{p.delimiter})
	}
	arguments := []string{"--enable-auto-tool-choice", "--tool-call-parser", p.toolParser, "--guided-decoding-backend", "guidance", "--guided-decoding-disable-any-whitespace"}
	if p.reasoningParser != "" {
		arguments = append(arguments, "--reasoning-parser", p.reasoningParser)
	}
	server := enginetest.GetScriptedVLLMServer(t, scripts, append(arguments, "--max-num-seqs", "32")...)
	server.Environment = append(server.Environment, "PYTHONPATH=testdata/python", "PYTHONDONTWRITEBYTECODE=1")
	return loadRealServer(t, server), scripts
}

// describeChat returns what the OpenAI SDK accumulates from events.
func describeChat(t *testing.T, events string) string {
	var whole sdk.ChatCompletionAccumulator
	var reasoningText strings.Builder
	for line := range strings.Lines(events) {
		if data, isObject := strings.CutPrefix(line, "data: {"); isObject {
			var chunk sdk.ChatCompletionChunk
			require.NoError(t, chunk.UnmarshalJSON([]byte("{"+data)))
			require.True(t, whole.AddChunk(chunk))
			reasoningText.WriteString(gjson.Get(line, "choices.0.delta.reasoning_content").Str)
		}
	}
	var calls []string
	for _, call := range whole.Choices[0].Message.ToolCalls {
		calls = append(calls, call.Function.Name+strings.Join(strings.Fields(call.Function.Arguments), ""))
	}
	return fmt.Sprintf("%q %q %s %s", reasoningText.String(), whole.Choices[0].Message.Content, cmp.Or(strings.Join(calls, " "), "[]"), whole.Choices[0].FinishReason)
}

// randomIDPattern matches the IDs of tool calls and of output items.
var randomIDPattern = regexp.MustCompile(`("tool_calls":\[\{"id":|"item_id":)"[^"]+"|"id":"(msg_|rs_|[0-9a-f]{8}-)[^"]+"`)

// variablePattern matches what depends on an engine's cache, or on where an attempt began.
var variablePattern = regexp.MustCompile(`"cached_tokens":\d+|` + openaiwire.KeepAlive)

// numberRandomIDs replaces each ID with the index of its first occurrence.
func numberRandomIDs(events string) string {
	var itemIDs []string
	return randomIDPattern.ReplaceAllStringFunc(events, func(match string) string {
		name, itemID, _ := strings.Cut(match, `id":`)
		if !slices.Contains(itemIDs, itemID) {
			itemIDs = append(itemIDs, itemID)
		}
		return fmt.Sprint(name, slices.Index(itemIDs, itemID))
	})
}

func countTokens(outputs []openaiwire.Output) (tokenCount int) {
	for _, output := range outputs {
		tokenCount += output.CountNewTokens()
	}
	return tokenCount
}

func TestReplayEqualsTheUninterruptedStream(t *testing.T) {
	t.Parallel()
	for _, parsers := range parserTable {
		t.Run(parsers.reasoningParser+"+"+parsers.toolParser, func(t *testing.T) {
			if parsers.isOptional && !*testsAllParsers {
				t.Skip("needs -all-parsers")
			}
			t.Parallel()
			server, scripts := parsers.loadServer(t)
			for index, test := range parsers.cases {
				body := fmt.Sprintf(`{"stream":true,"stream_options":{"include_usage":true},"messages":[{"role":"user","content":%q}],%s}`, scripts.GetPrompt(index), test.members)
				if !strings.Contains(body, "temperature") {
					body = string(openaiwire.AppendEditedObject(nil, body, openaiwire.Member{Name: "temperature", Value: "0"}))
				}
				request, requestError := engine.NewLocalRequest(chatEndpoint, []byte(body))
				require.Nil(t, requestError)
				request.TokenLimit = 200
				t.Run(fmt.Sprint(index), func(t *testing.T) {
					require.Contains(t, describeChat(t, requireEqualReplays(t, server, request)), test.expected)
				})
			}
			t.Run("responses", func(t *testing.T) {
				body := fmt.Appendf(nil, `{"stream":true,"temperature":0,"input":%q,"max_output_tokens":24}`, scripts.GetPrompt(0))
				request, requestError := engine.NewLocalRequest(responsesEndpoint, body)
				require.Nil(t, requestError)
				require.Regexp(t, `(?s)^event: response.created.*\.delta.*event: response.completed`, requireEqualReplays(t, server, request))
			})
		})
	}
}

// requireEqualReplays interrupts the response before each of its tokens, and again two tokens later.
// It returns the events of the uninterrupted response.
func requireEqualReplays(t *testing.T, server *instance, request *workerv1.Request) string {
	outputs, end := runStream(t, server, request)
	require.Empty(t, end.ErrorMessage, "%s", end.Body)
	formatComparable := func(outputs []openaiwire.Output, end *workerv1.End) string {
		return fmt.Sprint(numberRandomIDs(variablePattern.ReplaceAllString(expandEvents(outputs, end), "")), countTokens(outputs), end.PromptTokenCount, end.CompletionTokenCount)
	}
	expected := formatComparable(outputs, end)
	require.Equal(t, int(end.CompletionTokenCount)-1, countTokens(outputs), "each token but the last is in the checkpoint")
	var positions sync.WaitGroup
	for index := range int(end.CompletionTokenCount) {
		positions.Go(func() {
			t.Run(fmt.Sprint("token ", index), func(t *testing.T) {
				resumed, end := resumeStream(t, server, request, cutOutputs(outputs, index))
				assert.Equal(t, expected, formatComparable(resumed, end))
				assert.Equal(t, expected, formatComparable(resumeStream(t, server, request, cutOutputs(resumed, index+2))), "interrupted twice")
			})
		})
	}
	positions.Wait()
	return expandEvents(outputs, end)
}

func TestReplayMustRepeatTheClientsEvents(t *testing.T) {
	formatEvent := func(delta, tokenIDs string) string {
		return `data: {"choices":[{"delta":{` + delta + `},"finish_reason":null,"token_ids":[` + tokenIDs + "]}]}\n\n"
	}
	formatCall := func(toolCallID, function, tokenIDs string) string {
		return formatEvent(`"tool_calls":[{"id":"`+toolCallID+`","index":0,"function":{`+function+`}}]`, tokenIDs)
	}
	const start = "event: gulmora.start\ndata: {\"prompt_tokens\":5,\"is_replayable\":true}\n\n"
	thought, ending := formatEvent(`"reasoning_content":" "`, "1,2"), finishEvent+openaiwire.DoneEvent
	newServer := func(events string) *mockClient {
		mock := newMockClient(t, newFixedResponse(http.StatusOK, events))
		mock.model.Owner, mock.plugin, mock.defaults.allowsContinuation = vllmOwner, pluginSupport{reportsUsage: true, replays: true}, true
		return mock
	}
	request := newStreamedChat("{}")
	received, _ := runStream(t, newServer(start+thought+formatCall("first", `"name":"f"`, "3")+ending), request)
	replayedCall, rest := formatCall("second", `"name":"f"`, "3"), formatCall("second", `"arguments":"{}"`, "4")+ending

	events := expandEvents(resumeStream(t, newServer(thought+replayedCall+start+rest), request, received))
	require.Equal(t, []int{1, 2, 0}, []int{strings.Count(events, "reasoning_content"), strings.Count(events, `"first"`), strings.Count(events, `"second"`)}, events)

	withoutPlugin := newServer(thought + replayedCall + rest)
	withoutPlugin.plugin = pluginSupport{}
	for name, server := range map[string]*mockClient{
		"other text":                 newServer(formatEvent(`"content":"<think> "`, "1,2") + replayedCall + start + rest),
		"a missing event":            newServer(thought + start + rest),
		"a handler without a replay": newServer(thought + replayedCall + rest),
		"a rejection":                newServer(`data: {"error":{"code":400}}` + "\n\n"),
		"no plugin":                  withoutPlugin,
	} {
		outputs, end := runStream(t, server, conformance.NewResumption(request, received))
		require.Empty(t, outputs, name)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, end.ErrorCode, name)
	}
}

func TestReplayIsPredictedFromTheRequest(t *testing.T) {
	for members, expected := range map[string][2]bool{
		weatherTool + `,"tool_choice":"auto","min_tokens":2,"stop_token_ids":[1],"unknown":1,"frequency_penalty":0`: {true, true},
		weatherTool + `,"tool_choice":"required"`:  {false, true},
		`"response_format":{"type":"json_object"}`: {false, true},
		`"presence_penalty":1`:                     {false, false},
		`"input":[{"content":[{"type":"input_text"}]}],"text":{"format":{"type":"json_schema"}}`: {false, true},
		`"input":[{"content":[{"type":"input_image"}]}]`:                                         {false, false},
		`"input":"a","tools":[{"type":"web_search"}]`:                                            {false, false},
		`"seed":0`:                 {false, false},
		`"seed":0,"temperature":0`: {true, true},
		`"logprobs":true`:          {false, false},
		`"vllm_xargs":{"gulmora_token_ids":"[1]"}`:         {false, false},
		`"messages":[{"content":[{"type":"image_url"}]}]`:  {false, false},
		`"stream_options":{"continuous_usage_stats":true}`: {false, false},
	} {
		for index, replaysGrammars := range []bool{false, true} {
			attempt := &call{client: &client{plugin: pluginSupport{replays: true, replaysGrammars: replaysGrammars}}, request: newStreamedChat("{" + members + "}")}
			require.Equal(t, expected[index], attempt.canReplay(parseClientBody(attempt.request.Body)), "%s, replaysGrammars %v", members, replaysGrammars)
		}
	}
}
