package openai

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestLlamaServerMapsNoModelFileWithoutAnArgument(t *testing.T) {
	server := loadInstance(t, newTestEngine(t, enginetest.GetLlamaCommand(t)...), enginetest.GenerateLlamaModel(1).StageComplete(t, enginetest.OpenStore(t)))
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", server.process.ProcessID()))
	require.NoError(t, err)
	require.Contains(t, string(mappings), "llama")
	require.NotContains(t, string(mappings), enginetest.LlamaModelFile)
}

func TestPluginExtendsTheConfiguredPythonPath(t *testing.T) {
	t.Setenv("PYTHONPATH", "/inherited")
	require.Contains(t, buildEnvironment(nil, "/plugin"), "PYTHONPATH=/plugin:/inherited")
	require.Contains(t, buildEnvironment([]string{"PYTHONPATH=/configured"}, "/plugin"), "PYTHONPATH=/plugin:/configured")
	require.Contains(t, buildEnvironment([]string{"PYTHONPATH="}, "/plugin"), "PYTHONPATH=/plugin")
}
