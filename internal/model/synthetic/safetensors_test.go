package synthetic

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

func generateTensors(t *testing.T, options Options) (directory string, contents map[string][]byte) {
	t.Helper()
	directory, m := generateModel(t, options)
	contents = map[string][]byte{}
	for _, file := range m.Files() {
		content, err := os.ReadFile(filepath.Join(directory, file.Path))
		require.NoError(t, err)
		tensors, err := tensor.ReadHeader(bytes.NewReader(content), file.Size)
		require.NoError(t, err)
		for _, found := range tensors {
			contents[found.Name] = content[found.Offset:found.End()]
		}
	}
	return directory, contents
}

// The expected shares were measured on RoBERTa-base, trained further with AdamW.
func TestRecipeChangesSameShareOfWeightsAsTraining(t *testing.T) {
	const size = 2_000_002
	directory, base := generateTensors(t, Options{Size: size, Recipe: &Recipe{Scale: 0.048}})
	for expectedShare, recipe := range map[float64]Recipe{
		0.0055: {Drift: 2.8e-7, IsCheckpoint: true},
		0.15:   {Drift: 1.6e-5, IsCheckpoint: true},
		0.75:   {Drift: 3.4e-4},
	} {
		_, derived := generateTensors(t, Options{From: directory, Recipe: &recipe})
		var changedCount, weightCount float64
		for name, content := range base {
			for i := 0; i < len(content); i += weightSize {
				weightCount++
				if !bytes.Equal(content[i:i+weightSize], derived[name][i:i+weightSize]) {
					changedCount++
				}
			}
		}
		require.EqualValues(t, size/weightSize, weightCount)
		require.InEpsilon(t, expectedShare, changedCount/weightCount, 0.12)
	}
}

func TestReshardingKeepsTensorsAndChangesEveryBlock(t *testing.T) {
	options := Options{Size: 1_000_000, Recipe: &Recipe{}}
	directory, base := generateTensors(t, options)
	_, baseManifest := generateModel(t, options)
	options = Options{From: directory, Recipe: &Recipe{IsResharded: true}}
	_, resharded := generateTensors(t, options)
	_, m := generateModel(t, options)
	require.Equal(t, base, resharded)
	require.Len(t, m.Files(), 2)
	require.Equal(t, m.TotalBytes(), m.CountNewBytes(baseManifest))
}
