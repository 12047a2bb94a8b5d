package openai

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestNoServerStartsOnAStoredCheckpointWithACertainDefect(t *testing.T) {
	truncated, ambiguous := enginetest.TransformersModel{Seed: 1}.Generate(), enginetest.TransformersModel{Seed: 1}.Generate()
	truncated[enginetest.VLLMWeightsFile] = truncated[enginetest.VLLMWeightsFile][:len(truncated[enginetest.VLLMWeightsFile])-1]
	ambiguous["old.safetensors"] = enginetest.TransformersModel{Seed: 2}.Generate()[enginetest.VLLMWeightsFile]
	for expected, files := range map[string]enginetest.Files{"exceeds the file's": truncated, "both have tensor": ambiguous} {
		files[mockserver.TokenFile] = []byte("a")
		adapter, weights := newTestEngine(t, mockserver.GetCommand()...), files.StageComplete(t, enginetest.OpenStore(t))
		_, err := adapter.Inspect(weights)
		require.ErrorContains(t, err, expected)
		_, err = adapter.Load(t.Context(), weights)
		require.ErrorContains(t, err, expected)
		_, err = newTestEngine(t, "true", "{directory}/model.gguf").Inspect(weights)
		require.NoError(t, err, "the command loads another file")
	}
}

func TestNoGuessAboutAnArchitectureStopsAStoredVersion(t *testing.T) {
	for _, omitted := range []string{"model.layers.1.self_attn.k_proj", "self_attn.k_proj", "lm_head"} {
		files := enginetest.TransformersModel{Seed: 1, OmittedTensor: omitted}.Generate()
		files[mockserver.TokenFile] = []byte("a")
		adapter, weights := newTestEngine(t, mockserver.GetCommand()...), files.StageComplete(t, enginetest.OpenStore(t))
		_, err := adapter.Inspect(weights)
		require.NoError(t, err, omitted)
		loadInstance(t, adapter, weights)
	}
}

func TestCheckpointIsCheckedOnceForEachDigest(t *testing.T) {
	files := enginetest.TransformersModel{Seed: 1}.Generate()
	adapter, weights := newTestEngine(t, mockserver.GetCommand()...), files.StageComplete(t, enginetest.OpenStore(t))
	require.NoError(t, adapter.checkpoints.checkVersion(adapter.config, weights))
	require.NoError(t, os.Chmod(filepath.Join(weights.Directory(), enginetest.VLLMWeightsFile), 0o600))
	require.NoError(t, os.Truncate(filepath.Join(weights.Directory(), enginetest.VLLMWeightsFile), 0))
	require.NoError(t, adapter.checkpoints.checkVersion(adapter.config, weights), "the file is not read again")
	require.ErrorIs(t, new(checkpointChecker).checkVersion(adapter.config, weights), store.ErrMissing)
}

func TestHeaderThatTheDiskHasDamagedIsRepaired(t *testing.T) {
	files := enginetest.TransformersModel{Seed: 1}.Generate()
	adapter, weights := newTestEngine(t, mockserver.GetCommand()...), files.StageComplete(t, enginetest.OpenStore(t))
	path := filepath.Join(weights.Directory(), enginetest.VLLMWeightsFile)
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.WriteFile(path, bytes.Replace(files[enginetest.VLLMWeightsFile], []byte(`"F32"`), []byte(`"F16"`), 1), 0o600))
	_, err := adapter.Inspect(weights)
	require.ErrorIs(t, err, store.ErrCorrupt)
	files.FillVersion(t, weights)
	_, err = adapter.Inspect(weights)
	require.NoError(t, err)
}
