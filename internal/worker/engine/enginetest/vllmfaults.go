package enginetest

import (
	"embed"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

//go:embed testdata/vllmfaults
var faultPlugin embed.FS

// VLLMFaults injects faults into every vLLM of one Server.
type VLLMFaults struct{ directory string }

// GetSwappingVLLMServer is GetVLLMServer with the command that swaps weights. environment may have:
//
//	DERIVED_TENSOR=attribute         one layer computes with a copy of its weight, which a reload leaves stale
//	DERIVED_TENSOR=lazy              the same, with a copy that the first request makes
//	DERIVED_TENSOR=closure           the same, with a copy that no module refers to
//	DERIVED_TENSOR=refreshed         the same, but reloads refresh the copy until the fault "stop-refreshing", which lasts
//	DERIVED_TENSOR=process-cache     the same, with a copy that even a new model of the process reuses
//	DERIVED_TENSOR=captured-pointer  the same, but only in decode steps, as with a captured graph
//	DERIVED_TENSOR=value-branch      the layer skips its multiplication if its weight was zero at the start
//	DERIVED_TENSOR=python-float      the layer derives a float, which reloads refresh, and compilation makes a constant
//	DERIVED_TENSOR=scratch           no fault: the layer has buffers that requests write
//	PIECEWISE_COMPILATION=1          without --enforce-eager, vLLM compiles as on a GPU
//	SLEEP=emulated                   with --enable-sleep-mode, a sleep frees the weights and the KV cache, as on a GPU
//	SLEEP=ignored                    vLLM accepts that argument, and a sleep frees nothing
//	STEP_SECONDS=0.05                the least duration of a scheduler step
func GetSwappingVLLMServer(test testing.TB, environment ...string) (Server, VLLMFaults) {
	server, faults := GetVLLMServer(test), VLLMFaults{test.TempDir()}
	plugin, err := fs.Sub(faultPlugin, "testdata/vllmfaults")
	require.NoError(test, err)
	require.NoError(test, os.CopyFS(faults.directory, plugin))
	hostIndex := slices.Index(server.Command, "--host")
	server.Command = slices.Replace(server.Command, hostIndex, hostIndex+4, "--uds", "{socket}", "--worker-extension-cls", vllmplugin.SwapExtension)
	// Each rank needs an entry in VLLM_CPU_OMP_THREADS_BIND.
	server.Environment = slices.Concat(server.Environment, []string{"PYTHONPATH=" + faults.directory, "PYTHONDONTWRITEBYTECODE=1", "VLLM_CPU_OMP_THREADS_BIND=all|all"}, environment)
	return server, faults
}

// Inject applies a fault to the next swap of one process. name is "skip-k_proj", "permute-reload", or "fail-" or
// "hang-" followed by a step: "before-reload", "halfway", "after-reload", "reset" or "probe".
// "corrupt-start" applies to the next start instead, and negates one parameter. "infinite-start" makes one value infinite.
// "corrupt-wake" and "fail-wake" apply to the next wake. "cache-template" lasts, and makes the API server keep the next template that it uses.
func (f VLLMFaults) Inject(test testing.TB, name string) {
	require.NoError(test, os.RemoveAll(filepath.Join(f.directory, "claimed")))
	require.NoError(test, os.WriteFile(filepath.Join(f.directory, name), nil, 0o600))
}

// ReadAffectedDirectory returns the {directory} of the process that has met the latest fault, or an error if none has.
func (f VLLMFaults) ReadAffectedDirectory() (string, error) {
	content, err := os.ReadFile(filepath.Join(f.directory, "claimed"))
	return string(content), err
}
