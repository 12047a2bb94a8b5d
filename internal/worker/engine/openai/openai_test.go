package openai

import (
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestMain(m *testing.M) {
	mockserver.RunIfRequested()
	m.Run()
}

func stageMockModel(t *testing.T, token string) *store.Version {
	return enginetest.Files{mockserver.TokenFile: []byte(token)}.StageComplete(t, enginetest.OpenStore(t))
}

func newTestEngine(t *testing.T, command ...string) *Engine {
	config := DefaultConfig()
	config.Command = command
	return New(config, t.TempDir(), slog.New(slog.DiscardHandler))
}

func loadInstance(t *testing.T, adapter *Engine, weights *store.Version) *instance {
	t.Helper()
	loaded, err := adapter.Load(t.Context(), weights)
	require.NoError(t, err)
	t.Cleanup(loaded.Close)
	return loaded.(*instance)
}

func TestValidateNamesTheFault(t *testing.T) {
	require.NoError(t, newTestEngine(t, "sh", "-c", `serve {directory} {port} ${HOME} '{"a":1}'`).config.Validate())
	require.ErrorContains(t, newTestEngine(t, "serve", "{directory}", "{port}", "{socket}").config.Validate(), "either {port} or {socket}")
	require.ErrorContains(t, newTestEngine(t).config.Validate(), "command is required")
	require.ErrorContains(t, newTestEngine(t, "serve", "{dir}", "{port}").config.Validate(), "unknown placeholder {dir}")
	require.ErrorContains(t, newTestEngine(t, "serve", "/models/fixed", "{port}").config.Validate(), "must contain {directory}")
}

func TestExitDuringLoadQuotesTheOutput(t *testing.T) {
	weights := enginetest.Files{"weights": []byte("no GPU found")}.StageComplete(t, enginetest.OpenStore(t))
	adapter := newTestEngine(t, "sh", "-c", `cat "$MODEL/weights"; exit 3`)
	adapter.config.Environment = []string{"MODEL={directory}"}
	_, err := adapter.Load(t.Context(), weights)
	require.ErrorContains(t, err, "exit status 3: no GPU found")
}

func TestServerThatNeverListensAndIgnoresSIGTERMIsKilled(t *testing.T) {
	adapter := newTestEngine(t, "sh", "-c", `trap "" TERM; sleep 3600`)
	adapter.config.StartTimeout, adapter.config.StopTimeout = 100*time.Millisecond, 100*time.Millisecond
	_, err := adapter.Load(t.Context(), enginetest.Files{"weights": {1}}.StageComplete(t, enginetest.OpenStore(t)))
	require.ErrorContains(t, err, "start_timeout")
}

func TestLlamaServerRunsTwoVersionsAndReportsACrash(t *testing.T) {
	adapter, versions := newTestEngine(t, enginetest.GetLlamaCommand(t)...), enginetest.OpenStore(t)
	first := loadInstance(t, adapter, enginetest.GenerateLlamaModel(1).StageComplete(t, versions))
	second := loadInstance(t, adapter, enginetest.GenerateLlamaModel(2).StageComplete(t, versions))
	for pattern, server := range map[string]*instance{`^( ?m1w\d+){8}$`: first, `^( ?m2w\d+){8}$`: second} {
		require.NoError(t, engine.Probe(t.Context(), server, "Hi"))
		text, end, err := engine.Complete(t.Context(), server, &workerv1.Request{
			Endpoint: chatEndpoint,
			Body:     []byte(`{"messages":[{"role":"user","content":"Hi"}],"temperature":0}`), MaxTokens: 8,
		})
		require.NoError(t, err)
		require.Equal(t, "length", end.FinishReason, end.ErrorMessage)
		require.Regexp(t, pattern, text)
		require.Positive(t, end.PromptTokenCount)
	}
	require.NoError(t, syscall.Kill(first.process.ProcessID(), syscall.SIGKILL))
	require.ErrorContains(t, <-first.Failed(), "killed")
	require.NoError(t, engine.Probe(t.Context(), second, "Hi"))
}

// llama-server itself loads a file with a wrong weight and reports itself healthy.
func TestLlamaServerNeverKeepsCorruptWeights(t *testing.T) {
	adapter, files := newTestEngine(t, enginetest.GetLlamaCommand(t)...), enginetest.GenerateLlamaModel(1)
	weights := files.StageComplete(t, enginetest.OpenStore(t))
	path := filepath.Join(weights.Directory(), enginetest.LlamaModelFile)

	enginetest.CorruptFile(t, path)
	_, err := adapter.Load(t.Context(), weights)
	require.ErrorIs(t, err, store.ErrCorrupt)

	files.FillVersion(t, weights)
	server := loadInstance(t, adapter, weights)
	enginetest.CorruptFile(t, path)
	require.ErrorContains(t, <-server.Failed(), "was modified")
}

func TestBytesThatChangeDuringAStartAreNeverServed(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Each script takes the version's file as $0, and the server's command after it.
	const corrupt = `sleep 0.3; touch -r "$0" "$TIMES"; printf b 1<>"$0"; touch -r "$TIMES" "$0"; `
	for expected, script := range map[string]string{
		"does not match its digest": corrupt + `exec "$@"`,
		// The file is right again before the server is ready.
		"was modified": corrupt + `cat "$0"; printf a 1<>"$0"; touch -r "$TIMES" "$0"; exec "$@"`,
	} {
		adapter := newTestEngine(t, append([]string{"sh", "-c", script, "{directory}/" + mockserver.TokenFile}, mockserver.GetCommand()...)...)
		adapter.config.Environment = []string{"TIMES=" + filepath.Join(t.TempDir(), "times")}
		loaded, err := adapter.Load(t.Context(), stageMockModel(t, "a"))
		if err == nil {
			loaded.Close()
		}
		require.ErrorContains(t, err, expected)
	}
}

// loadVLLMModel returns the error of vLLM's start on model.
func loadVLLMModel(t *testing.T, model enginetest.TransformersModel, environment ...string) error {
	server := enginetest.GetVLLMServer(t)
	// FP8 needs a type of 16 bits.
	adapter := newTestEngine(t, append(server.Command, "--dtype", "bfloat16")...)
	adapter.config.Environment = append(server.Environment, environment...)
	loaded, err := adapter.Load(t.Context(), model.Generate().StageComplete(t, enginetest.OpenStore(t)))
	if err == nil {
		loaded.Close()
	}
	return err
}

// No comparison of layers finds the defect of modelWithoutKeys.
var modelWithoutKeys = enginetest.TransformersModel{Seed: 1, OmittedTensor: "self_attn.k_proj"}

func TestVLLMDoesNotStartWithoutATensor(t *testing.T) {
	require.ErrorContains(t, loadVLLMModel(t, modelWithoutKeys), "the checkpoint lacks a tensor of model.layers.0.self_attn.qkv_proj.weight")
}

func TestVLLMWithoutThePluginDoesNotStartWithoutATensor(t *testing.T) {
	err := loadVLLMModel(t, modelWithoutKeys, "VLLM_PLUGINS=")
	expectedfailure.Run(t, "B25", func(t require.TestingT) { require.Error(t, err) })
}

// Quantized kernels need a GPU, so the quantization applies to no layer.
var quantizedSettings = map[string]any{"quantization_config": map[string]any{"quant_method": "compressed-tensors", "format": "dense", "config_groups": map[string]any{}}}

func TestQuantizedVLLMDoesNotStartWithoutItsOutputLayer(t *testing.T) {
	require.ErrorContains(t, loadVLLMModel(t, enginetest.TransformersModel{Seed: 1, OmittedTensor: "lm_head", Settings: quantizedSettings}), "the checkpoint lacks lm_head.weight")
	require.NoError(t, loadVLLMModel(t, enginetest.TransformersModel{Seed: 1, IsTied: true, Settings: quantizedSettings}))
}

func TestQuantizedVLLMUsesItsLoadersReportOfMissingTensors(t *testing.T) {
	model := enginetest.TransformersModel{Seed: 1, OmittedTensor: "post_attention_layernorm", Settings: quantizedSettings}
	require.ErrorContains(t, loadVLLMModel(t, model), "the checkpoint lacks model.layers.0.post_attention_layernorm.weight (2 parameters in all)")
	// The load fails before it needs a kernel.
	model = enginetest.TransformersModel{Seed: 1, Settings: map[string]any{"quantization_config": map[string]any{"quant_method": "fp8", "activation_scheme": "dynamic"}}}
	require.ErrorContains(t, loadVLLMModel(t, model), "the checkpoint lacks model.layers.0.self_attn.qkv_proj.weight_scale (8 parameters in all)")
}
