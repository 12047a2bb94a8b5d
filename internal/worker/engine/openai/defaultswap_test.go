package openai

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// describeDefaults returns the answers to requests that leave the template and the sampling to the server.
func describeDefaults(t *testing.T, loaded *instance) string {
	const messages = `[{"role":"system","content":"m1w2"},{"role":"user","content":[{"type":"text","text":"m1w1"}]}]`
	answers := []string{fmt.Sprint(loaded.defaults)}
	for _, request := range []*workerv1.Request{
		{Endpoint: textEndpoint, Body: []byte(`{"prompt":"m1w1","seed":1,"return_token_ids":true}`), MaxTokens: 100},
		{Endpoint: chatEndpoint, Body: []byte(`{"messages":` + messages + `,"seed":1,"return_token_ids":true}`), MaxTokens: 100},
		{Endpoint: chatEndpoint, Body: []byte(`{"messages":` + messages + `,"seed":1,"tool_choice":"none","tools":[{"type":"function","function":{"name":"m1w3"}}]}`), MaxTokens: 20},
		{Endpoint: workerv1.Endpoint_ENDPOINT_RESPONSES, Body: []byte(`{"input":"m1w1","max_output_tokens":1}`)},
	} {
		response, end, err := engine.ReadResponse(t.Context(), loaded, request)
		require.NoError(t, err)
		require.Zero(t, end.GetErrorCode(), engine.DescribeFailure(end))
		answers = append(answers, gjson.GetBytes(response, "[choices,prompt_token_ids,temperature,top_p]").Raw, fmt.Sprint(end.PromptTokenCount))
	}
	return strings.Join(answers, "\n")
}

// The subtests share two processes, because each start of vLLM takes 20 s of CPU.
func TestVLLMSwapsItsTemplateAndDefaultsAsAStartReadsThem(t *testing.T) {
	server, faults := enginetest.GetSwappingVLLMServer(t)
	adapter, versions := newTestEngine(t, server.Command...), enginetest.OpenStore(t)
	adapter.config.Environment = server.Environment
	const generationFile = "generation_config.json"
	stageVariant := func(changes enginetest.Files) *store.Version {
		files := server.GenerateModel(1)
		maps.Copy(files, changes)
		return files.StageComplete(t, versions)
	}
	original := stageVariant(enginetest.Files{generationFile: []byte(`{"do_sample":true,"temperature":1.5,"min_p":0.05}`)})
	// The template iterates over parts, which makes vLLM pass the content in another format. Every word of the second model is a stop token.
	var stopTokens []string
	for tokenID := 6; tokenID < 100; tokenID += 3 {
		stopTokens = append(stopTokens, fmt.Sprint(tokenID))
	}
	fixed := stageVariant(enginetest.Files{
		enginetest.VLLMChatTemplateFile: []byte("{% for tool in tools or [] %}{{ tool.function.name }} {% endfor %}" +
			"{% for message in messages %}{% for part in message.content %}m2w7 {{ part.text }} {% endfor %}{% endfor %}"),
		generationFile: []byte(`{"do_sample":true,"temperature":9,"top_k":400,"top_p":0.99,"repetition_penalty":1.2,"max_new_tokens":90,"eos_token_id":[` + strings.Join(stopTokens, ",") + `]}`),
	})
	before, err := adapter.Inspect(original)
	require.NoError(t, err)
	after, err := adapter.Inspect(fixed)
	require.NoError(t, err)
	require.Empty(t, before.Profile.DescribeDifference(after.Profile))

	fresh := loadInstance(t, adapter, fixed)
	expectedFixed := describeDefaults(t, fresh)
	require.Contains(t, expectedFixed, `"finish_reason":"stop"`)
	require.EqualValues(t, 90, fresh.defaults.chatMaxTokens)
	require.False(t, fresh.defaults.hasUnknownStopOrder)
	fresh.Close()
	started := loadInstance(t, adapter, original)
	t.Cleanup(started.server.Close)
	require.True(t, started.CanSwapDefaults())
	expectedOriginal := describeDefaults(t, started)
	f := &swapFixture{loaded: started}
	swapTo := func(weights *store.Version) error {
		f.versions[0] = weights
		return f.swapProcess(t, f.loaded.Detach(), 0)
	}

	t.Run("the check finds defaults that were not reloaded", func(t *testing.T) {
		require.NoError(t, replaceLink(started.link, fixed.Directory()))
		require.Regexp(t, "its temperature is 1.5, expected 9|does not render", started.compareDefaults(t.Context(), vllmplugin.ModeCheckDefaults))
	})
	t.Run("a swap and its rollback equal the starts", func(t *testing.T) {
		require.NoError(t, swapTo(fixed))
		require.Equal(t, expectedFixed, describeDefaults(t, f.loaded.(*instance)))
		require.NoError(t, swapTo(original))
		require.Equal(t, expectedOriginal, describeDefaults(t, f.loaded.(*instance)))
	})
	t.Run("a token limit of 1 leaves the fingerprint as it is", func(t *testing.T) {
		expected := takeFingerprint(t, f.loaded.(*instance))
		require.NoError(t, swapTo(stageVariant(enginetest.Files{generationFile: []byte(`{"max_new_tokens":1}`)})))
		require.Equal(t, expected.GetLogprobs(), takeFingerprint(t, f.loaded.(*instance)).GetLogprobs())
		require.EqualValues(t, 1, f.loaded.(*instance).defaults.chatMaxTokens)
		require.NoError(t, swapTo(original))
	})
	t.Run("a broken template is left to the chat probe", func(t *testing.T) {
		require.NoError(t, swapTo(stageVariant(enginetest.Files{enginetest.VLLMChatTemplateFile: []byte("{% for")})))
		require.ErrorAs(t, engine.ProbeChat(t.Context(), f.loaded, "m1w1"), new(engine.WrongAnswerError))
		require.NoError(t, swapTo(original))
	})
	t.Run("a template that vLLM has cached fails the swap", func(t *testing.T) {
		faults.Inject(t, "cache-template")
		require.NoError(t, engine.ProbeChat(t.Context(), f.loaded, "m1w1"))
		require.ErrorContains(t, swapTo(fixed), "does not render the chat template")
	})
}

// The profile cannot see the script's argument, and the server's copy of the template is right until a swap.
func TestVLLMWhoseWrapperScriptNamesTheTemplateCannotSwapIt(t *testing.T) {
	server, _ := enginetest.GetSwappingVLLMServer(t)
	const script = `exec "$0" "$@" --chat-template "$2/` + enginetest.VLLMChatTemplateFile + `"`
	path := filepath.Join(t.TempDir(), "wrapper.sh")
	require.NoError(t, os.WriteFile(path, []byte(script), 0o600))
	adapter, versions := newTestEngine(t, slices.Concat([]string{"sh", "-c", ". " + path}, server.Command)...), enginetest.OpenStore(t)
	adapter.config.Environment = server.Environment
	files := server.GenerateModel(1)
	started := loadInstance(t, adapter, files.StageComplete(t, versions))
	t.Cleanup(started.server.Close)
	require.False(t, started.CanSwapDefaults())

	files[enginetest.VLLMChatTemplateFile] = []byte("m1w7")
	f := &swapFixture{loaded: started}
	f.versions[0] = files.StageComplete(t, versions)
	require.ErrorContains(t, f.swapProcess(t, started.Detach(), 0), "does not render the chat template")
}
