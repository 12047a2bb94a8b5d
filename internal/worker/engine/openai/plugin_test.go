package openai

import (
	"bytes"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// The package stands for a later vLLM, which imports its handlers after its plugins, passes them another keyword, and has renamed the rest.
func TestPluginReportsWhatItCannotHookInALaterVLLM(t *testing.T) {
	directory := enginetest.Files{
		"vllm/__init__.py":             []byte(`__version__ = "9.0"`),
		"vllm/entrypoints/__init__.py": nil,
		"vllm/entrypoints/moved.py": []byte(`
class OpenAIServingChat:
    async def create_chat_completion(self, request, raw_request=None, added=None):
        return added

class OpenAIServingResponses:
    pass
`),
	}.WriteDirectory(t)
	require.NoError(t, vllmplugin.Install(directory))
	command := exec.CommandContext(t.Context(), findVLLMPython(t), "-c", `
import asyncio, gulmora_vllm
gulmora_vllm.register()
from vllm.entrypoints.moved import OpenAIServingChat
assert OpenAIServingChat.create_chat_completion.__wrapped__
assert asyncio.run(OpenAIServingChat().create_chat_completion(None, added=1)) == 1
`)
	var output bytes.Buffer
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), "VLLM_SERVER_DEV_MODE=1"), &output
	require.NoError(t, command.Run(), "%s", &output)
	recorder := &outputRecorder{logger: slog.New(slog.DiscardHandler)}
	_, err := output.WriteTo(recorder)
	require.NoError(t, err)
	require.Equal(t, []string{
		`the gulmora plugin cannot check that a checkpoint is complete: ModuleNotFoundError("No module named 'vllm.model_executor'")`,
		`the gulmora plugin cannot swap weights: ModuleNotFoundError("No module named 'vllm.model_executor'")`,
		`the gulmora plugin cannot resume structured outputs: ModuleNotFoundError("No module named 'vllm.v1'")`,
		`the gulmora plugin cannot resume the streams of OpenAIServingResponses: it has no create_responses`,
	}, recorder.listPluginReports())
}

func TestPluginFollowsTheLayoutOfALaterVLLM(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, vllmplugin.Install(directory))
	command := exec.CommandContext(t.Context(), findVLLMPython(t), "testdata/later_vllm.py")
	command.Env = append(os.Environ(), "PYTHONPATH="+directory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "cannot find a missing tensor: RoutedExperts has no LinearBase")
}

func findVLLMPython(t *testing.T) string {
	return filepath.Join(filepath.Dir(enginetest.GetVLLMServer(t).Command[0]), "python")
}
