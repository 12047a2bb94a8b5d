package integrity

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	unlistedConfig = `{"architectures": ["FutureForCausalLM"]}`
	binaryContent  = "\x08\x01\x02\x03 of an unknown format"
)

func TestArchitectureWithoutWeightsIsSuspected(t *testing.T) {
	checkpoint := newCheckpointFiles(t, "Llama", "", llamaCheckpoint)
	for name, others := range map[string]modelFiles{
		"only the configuration": {},
		"tokenizer and text":     {"tokenizer.model": binaryContent, "tokenizer.json": "{}", "LICENSE": "text", "figures/plot.png": "\x89PNG\r\n\x1a\n"},
		"trainer's state":        {"training_args.bin": newArchive(t), "rng_state_0.pth": newArchive(t), "runs/events.out.tfevents.1": binaryContent},
		"temporary file":         {".tmpAbC123": checkpoint["model.safetensors"]},
		"no tensors":             {"model.safetensors": newCheckpointFiles(t, "Llama", "", "")["model.safetensors"]},
		"earlier checkpoint":     {"checkpoint-1/config.json": checkpoint["config.json"], "checkpoint-1/model.safetensors": checkpoint["model.safetensors"]},
	} {
		for _, config := range []string{checkpoint["config.json"], unlistedConfig} {
			files := modelFiles{"config.json": config}
			maps.Copy(files, others)
			t.Run(name, func(t *testing.T) { requireSuspicion(t, files, "no file beside it has weights") })
		}
	}
	requireSuspicion(t, modelFiles{"draft/config.json": unlistedConfig, "model.gguf": readReference(t, "gguf")}, `"draft/config.json" names`)
	requireSuspicion(t, newCheckpointFiles(t, "Llama", "", omitTensors(llamaCheckpoint, "layers")), `lacks "model.layers.0.`)
}

func TestWeightsOfAnyFormatPass(t *testing.T) {
	for path, content := range map[string]string{
		"model.onnx": binaryContent, "weights.npz": newArchive(t), "weights.bin": "a", "Q4_K_M/model.gguf": readReference(t, "gguf"),
	} {
		require.Zero(t, checkFiles(t, modelFiles{"config.json": unlistedConfig, "pooling/config.json": "{}", path: content}), path)
	}
}

// A download of only *.json and *.safetensors leaves the configurations of a repository's other formats.
func TestConfigurationOfAnotherFormatOfTheSameModelPasses(t *testing.T) {
	files := newCheckpointFiles(t, "Llama", "", llamaCheckpoint)
	files["onnx/config.json"] = files["config.json"]
	require.Zero(t, checkFiles(t, files))
	files["draft/config.json"] = unlistedConfig
	requireSuspicion(t, files, `"draft/config.json" names`)
}
