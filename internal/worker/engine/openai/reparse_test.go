package openai

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/conformance"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// gemmaTemplate selects llama-server's parser for Gemma 4 by its two comments. That parser accepts a thought after text.
const gemmaTemplate = `{# '<|tool_call>call:' #}{# OpenAI Chat Completions: #}{% for message in messages %}{{ message.content + '\n' }}{% endfor %}`

// controlThinkingTemplate has control tokens that a chat shows.
var controlThinkingTemplate = strings.NewReplacer("<think>", "<|think|>", "</think>", "<|/think|>").Replace(thinkingTemplate)

func describeReasonedChat(outputs []openaiwire.Output, end *workerv1.End) string {
	var reasoning strings.Builder
	for line := range strings.Lines(expandEvents(outputs, end)) {
		reasoning.WriteString(gjson.Get(strings.TrimPrefix(line, "data: "), "choices.0.delta.reasoning_content").Str)
	}
	return fmt.Sprintf("%s, reasoning %q", describeResponse(outputs, end), reasoning.String())
}

func TestResumedChatKeepsLlamaServersParser(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	emoji := enginetest.Script{"\xf0", "\x9f", "\x98", "\x80"}
	for expected, test := range map[string]struct {
		template string
		marked   enginetest.Script
	}{
		`reasoning "secret"`: {gemmaTemplate, enginetest.Script{"<|channel>", "thought", "\n\n", "secret", "<channel|>"}},
		`later<|think|> m1w`: {controlThinkingTemplate, enginetest.Script{"<|think|>"}},
	} {
		opening := append(append(append(enginetest.Script{"Hello", "again"}, emoji...), "later"), test.marked...)
		server := loadLlamaWithOpening(t, opening, "--chat-template", test.template)
		for _, needsRegeneration := range []bool{false, true} {
			server.defaults.prefillRoundsDifferently = needsRegeneration
			for _, temperature := range []string{`"temperature":0`, nearlyGreedy} {
				for _, tokenCount := range []uint32{20, 8} {
					request := newPromptRequest(chatEndpoint, "a", temperature, tokenCount)
					outputs, end := runStream(t, server, request)
					if tokenCount == 20 {
						require.Contains(t, describeReasonedChat(outputs, end), expected)
					}
					for index := 1; index <= 3; index++ {
						resumed, resumedEnd := resumeStream(t, server, request, cutOutputs(outputs, index))
						require.Equal(t, describeReasonedChat(outputs, end), describeReasonedChat(resumed, resumedEnd), "%s, interrupted at %d", temperature, index)
					}
				}
			}
		}
	}
}

// The client receives nothing while the engine decodes tokens again, so their count stands for its pause.
func TestMigratedChatDecodesNoTokenAgainAtAMarker(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const receivedCount, remainingCount = 30, 10
	var opening enginetest.Script
	for index := range receivedCount + 2 {
		opening = append(opening, fmt.Sprintf("word%02d", index))
	}
	server := loadLlamaWithOpening(t, append(opening, "<|think|>"), "--chat-template", controlThinkingTemplate, "--metrics")
	countDecodedTokens := func() (count int) {
		metrics, err := queryPath(t.Context(), server.endpoint, "/metrics")
		require.NoError(t, err)
		_, value, _ := strings.Cut(string(metrics), "\nllamacpp:tokens_predicted_total")
		_, err = fmt.Sscan(value, &count)
		require.NoError(t, err)
		return count
	}
	request := newPromptRequest(chatEndpoint, "a", `"temperature":0`, receivedCount+remainingCount)
	outputs, end := runStream(t, server, request)
	require.Contains(t, expandText(outputs, end), "word31<|think|>")
	received, previousCount := cutOutputs(outputs, receivedCount), countDecodedTokens()
	request.IsMigration = true
	require.Equal(t, describeResponse(outputs, end), describeResponse(resumeStream(t, server, request, received)))
	decodedCount := countDecodedTokens() - previousCount
	expectedfailure.Run(t, "B302", func(t require.TestingT) { require.LessOrEqual(t, decodedCount, 2*remainingCount) })
}

func TestVLLMWithoutThePluginContinuesNoChatThatHasAReasoningParser(t *testing.T) {
	t.Parallel()
	server := withArguments(enginetest.GetVLLMServer(t), "--reasoning-parser", "qwen3")
	server.Environment = append(server.Environment, "VLLM_PLUGINS=")
	outputs, end := runStream(t, loadRealServer(t, server), newPromptRequest(chatEndpoint, "m1w1", `"temperature":0`, 4))
	require.Len(t, strings.Fields(expandText(outputs, end)), 4)
	require.True(t, hasLiteral(outputs))
}

func TestVLLMWithoutThePluginContinuesNoChatWhoseParserIsInAFile(t *testing.T) {
	t.Parallel()
	server := withArguments(withFiles(enginetest.GetVLLMServer(t), enginetest.Files{"vllm.yaml": []byte("reasoning-parser: qwen3")}), "--config", "{directory}/vllm.yaml")
	server.Environment = append(server.Environment, "VLLM_PLUGINS=")
	outputs, end := runStream(t, loadRealServer(t, server), newPromptRequest(chatEndpoint, "m1w1", `"temperature":0`, 4))
	require.Len(t, strings.Fields(expandText(outputs, end)), 4)
	require.True(t, hasLiteral(outputs))
}

func TestResumedChatHidesAClosingTagOfSeveralTokens(t *testing.T) {
	t.Parallel()
	const template = `{% for message in messages %}{% if message.role == 'assistant' and message.content %}{{ 'OPENING' + message.content + 'CLOSING' }}` +
		`{% else %}{{ message.content }}{% endif %}{{ '\n' }}{% endfor %}`
	for _, test := range []struct {
		opening, closing string
		script           enginetest.Script
	}{
		{"<response>", "</response>", enginetest.NewScript("<resp|onse>|Hello|a</|b><|again|.</res|ponse>")},
		{"[BEGIN ANSWER]", "[END ANSWER]", enginetest.NewScript("[BEGIN |ANSWER]|Hello|a[|b]|again| [END| ANSWER]")},
	} {
		server := loadLlamaWithOpening(t, test.script, "--chat-template", strings.NewReplacer("OPENING", test.opening, "CLOSING", test.closing).Replace(template))
		for _, needsRegeneration := range []bool{false, true} {
			server.defaults.prefillRoundsDifferently = needsRegeneration
			for _, members := range []string{`"temperature":0`, `"temperature":0,"stop":["b>","b]"]`, `"temperature":0,"stop":["gain"]`} {
				for tokenCount := uint32(4); tokenCount <= uint32(len(test.script)); tokenCount++ {
					request := newPromptRequest(chatEndpoint, "a", members, tokenCount)
					outputs, end := runStream(t, server, request)
					require.NotContains(t, describeResponse(outputs, end), test.closing)
					require.Equal(t, describeResponse(outputs, end), describeResponse(resumeStream(t, server, request, cutOutputs(outputs, 1))))
					// A later resumption is refused while the parser withholds a part of the last token.
					countRefusedResumptions(t, server, request)
				}
			}
		}
	}
}

// llama-server reports no ID for the tokens of a speculative step.
func TestResumedChatPassesAControlTokenOfASpeculativeStep(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := loadLlamaWithOpening(t, enginetest.Script{"Hello", "again", "later", "<|channel>", "thought", "\n\n", "secret", "<channel|>"}, "--chat-template", gemmaTemplate,
		"--spec-type", "draft-simple", "--spec-draft-model", "{directory}/"+enginetest.LlamaModelFile, "--spec-draft-p-min", "0", "--threads-draft", "1")
	server.defaults.prefillRoundsDifferently = false
	for _, temperature := range []string{`"temperature":0`, nearlyGreedy} {
		request := newPromptRequest(chatEndpoint, "a", temperature, 20)
		expected := describeReasonedChat(runStream(t, server, request))
		require.Contains(t, expected, `reasoning "secret"`)
		outputs, _ := runStream(t, server, request)
		require.Equal(t, expected, describeReasonedChat(resumeStream(t, server, request, cutOutputs(outputs, 1))))
	}
}

func TestLlamaServerThatShowsItsEndTokenContinuesNoStream(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := loadLlamaWithOpening(t, enginetest.Script{"Hello", "again", "<|im_end|>"}, "--special")
	request := newPromptRequest(chatEndpoint, "a", `"temperature":0`, 20)
	outputs, end := runStream(t, server, request)
	require.Contains(t, expandText(outputs, end), "again<|im_end|>")
	require.True(t, hasLiteral(outputs))
}

func TestResumedChatEndsAtItsStopToken(t *testing.T) {
	t.Parallel()
	request := newPromptRequest(chatEndpoint, "a", `"temperature":0,"logit_bias":[[2,1.7]]`, 200)
	server := loadLlamaWithOpening(t, enginetest.Script{"Hello", "again", "later"})
	_, end := runStream(t, server, request)
	require.Equal(t, "stop", end.FinishReason)
	require.Zero(t, countRefusedResumptions(t, server, request))
}

// rewritingSink changes its request at the first text, as midnight changes what a template renders.
type rewritingSink struct {
	outputSink
	rewrite func()
}

func (s *rewritingSink) WriteOutput(output openaiwire.Output) {
	s.rewrite()
	s.outputSink.WriteOutput(output)
}

func TestResumedChatIsNotParsedWithAnotherPrompt(t *testing.T) {
	t.Parallel()
	server := loadLlamaWithOpening(t, enginetest.Script{"Hello", "again", "<|marker|>"}, "--chat-template", "{{ day }}"+gemmaTemplate)
	request := newPromptRequest(chatEndpoint, "a", `"temperature":0,"chat_template_kwargs":{"day":"1"}`, 12)
	outputs, _ := runStream(t, server, request)
	resumption := conformance.NewResumption(request, cutOutputs(outputs, 1))
	day := resumption.Body[bytes.IndexByte(resumption.Body, '1'):]
	sink := &rewritingSink{outputSink{end: make(chan *workerv1.End)}, func() { day[0] = '2' }}
	server.StartStream(t.Context(), resumption, sink)
	require.Contains(t, (<-sink.end).ErrorMessage, "another prompt")
	require.Equal(t, "again", expandText(sink.outputs, nil))
}
