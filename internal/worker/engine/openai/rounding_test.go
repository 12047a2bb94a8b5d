package openai

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine/conformance"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func getLlamaServerWithDefaultCache(t *testing.T) enginetest.Server {
	server := enginetest.GetLlamaServer(t)
	start := slices.Index(server.Command, "--cache-type-k")
	server.Command = slices.Delete(server.Command, start, start+6)
	return server
}

func withQuantizedWeights(t *testing.T, server enginetest.Server) enginetest.Server {
	generateModel := server.GenerateModel
	server.GenerateModel = func(seed uint64) enginetest.Files { return enginetest.QuantizeLlamaModel(t, generateModel(seed)) }
	return server
}

func newPromptRequest(endpoint workerv1.Endpoint, prompt, members string, tokenCount uint32) *workerv1.Request {
	body := fmt.Appendf(nil, `{"prompt":%q,%s}`, prompt, members)
	if endpoint == chatEndpoint {
		body = fmt.Appendf(nil, `{"messages":[{"role":"user","content":%q}],%s}`, prompt, members)
	}
	return &workerv1.Request{Endpoint: endpoint, Body: body, IsStreamed: true, MaxTokens: tokenCount}
}

func TestResumptionIsExactAlthoughLlamaServersPrefillRoundsDifferently(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		server                           enginetest.Server
		textPromptCount, chatPromptCount int
	}{
		"default cache":     {getLlamaServerWithDefaultCache(t), 100, 16},
		"quantized weights": {withQuantizedWeights(t, enginetest.GetLlamaServer(t)), 4, 8},
	} {
		t.Run(name, func(t *testing.T) {
			const tokenCount = 1000
			// The first server would reuse its cache of the response.
			source, target := loadRealServer(t, test.server), loadRealServer(t, test.server)
			for endpoint, promptCount := range map[workerv1.Endpoint]int{textEndpoint: test.textPromptCount, chatEndpoint: test.chatPromptCount} {
				for index := range promptCount {
					request := newPromptRequest(endpoint, fmt.Sprint("m1w", index), `"temperature":0`, tokenCount)
					outputs, end := runStream(t, source, request)
					require.Len(t, strings.Fields(expandText(outputs, end)), tokenCount)
					resumed, resumedEnd := resumeStream(t, target, request, cutOutputs(outputs, 100))
					require.Equal(t, describeResponse(outputs, end), describeResponse(resumed, resumedEnd), "%s", request.Body)
				}
			}
		})
	}
}

func TestStreamThatMustBeDecodedAgainDoesNotMigrate(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := loadRealServer(t, getLlamaServerWithDefaultCache(t))
	for members, expected := range map[string]workerv1.ErrorCode{
		`"temperature":0`: workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, `"temperature":1`: workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED,
	} {
		request := newPromptRequest(textEndpoint, "m1w1", members+`,"top_k":2`, 8)
		outputs, _ := runStream(t, server, request)
		migration := conformance.NewResumption(request, cutOutputs(outputs, 4))
		migration.IsMigration, request.OnlyIfResumable = true, true
		for _, attempt := range []*workerv1.Request{migration, request} {
			_, end := runStream(t, server, attempt)
			require.Equal(t, expected, end.ErrorCode, members)
		}
	}
}

// Another prompt stands for an engine whose output depends on the other requests of its batches.
func TestStreamResumesFromItsTokensIfTheEngineDoesNotRepeatThem(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const tokenCount, receivedCount = 20, 10
	server := loadRealServer(t, getLlamaServerWithDefaultCache(t))
	generateWords := func(prompt string) []string {
		return strings.Fields(expandText(runStream(t, server, newPromptRequest(textEndpoint, prompt, `"temperature":0`, tokenCount))))
	}
	original := generateWords("m1w1")
	require.NotEqual(t, original[:receivedCount], generateWords("other")[:receivedCount])
	outputs, _ := runStream(t, server, newPromptRequest(textEndpoint, "m1w1", `"temperature":0`, tokenCount))
	resumed, end := resumeStream(t, server, newPromptRequest(textEndpoint, "other", `"temperature":0`, tokenCount), cutOutputs(outputs, receivedCount))
	words := strings.Fields(expandText(resumed, end))
	require.Len(t, words, tokenCount)
	require.Equal(t, original[:receivedCount], words[:receivedCount])
	require.EqualValues(t, tokenCount, end.CompletionTokenCount)
}

func TestRegenerationKeepsStopSequencesAndHiddenTokens(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, opening := range []enginetest.Script{{"<think>", "\n\n", "</think>"}, {"\n\n"}, {"Hello", "<|marker|>", "\n\n", "\xf0", "\x9f", "\x98", "\x80", "b", "END"}} {
		server := loadLlamaWithOpening(t, opening)
		require.False(t, server.defaults.prefillRoundsDifferently)
		server.defaults.prefillRoundsDifferently = true
		for _, endpoint := range []workerv1.Endpoint{chatEndpoint, textEndpoint} {
			require.Zero(t, countRefusedResumptions(t, server, newPromptRequest(endpoint, "a\n", `"temperature":0,"stop":["\n\nUser:","bEND"]`, 12)))
		}
	}
}

func TestRegenerationPassesControlTokens(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const tokenCount = 200
	for _, test := range []struct {
		template string
		opening  enginetest.Script
	}{
		{gemmaTemplate, enginetest.Script{"<|channel>", "thought", "\n\n", "<channel|>"}},
		{controlThinkingTemplate, enginetest.Script{"Hello", "<|think|>"}},
		{thinkingTemplate, enginetest.Script{"Hello", "<|marker|>", "\xf0", "\x9f", "\x98", "\x80"}},
	} {
		server := withArguments(enginetest.GetLlamaServer(t), "--jinja", "--chat-template", test.template)
		server.GenerateModel = func(seed uint64) enginetest.Files {
			return enginetest.GenerateLlamaModelWithOpening(seed, test.opening)
		}
		loaded := loadRealServer(t, withQuantizedWeights(t, server))
		for index := range 3 {
			request := newPromptRequest(chatEndpoint, fmt.Sprint("m1w", index), `"temperature":0`, tokenCount)
			outputs, end := runStream(t, loaded, request)
			require.Equal(t, describeResponse(outputs, end), describeResponse(resumeStream(t, loaded, request, cutOutputs(outputs, 50))), "%q", test.opening)
		}
	}
}
