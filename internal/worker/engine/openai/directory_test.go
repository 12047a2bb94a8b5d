package openai

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestEngineSeesOnlyTheFilesOfTheManifest(t *testing.T) {
	weights := enginetest.Files{"model.safetensors": {1}}.StageComplete(t, enginetest.OpenStore(t))
	require.NoError(t, os.WriteFile(filepath.Join(weights.Directory(), "stray.safetensors"), nil, 0o600))
	_, err := newTestEngine(t, "sh", "-c", `cd {directory}; echo first * last`).Load(t.Context(), weights)
	require.ErrorContains(t, err, "first model.safetensors last")
}
