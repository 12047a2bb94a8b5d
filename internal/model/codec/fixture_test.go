package codec

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

type memoryModel struct {
	files    []manifest.File
	contents [][]byte
}

func newMemoryModel(contents ...[]byte) *memoryModel {
	m := &memoryModel{contents: contents}
	for _, content := range contents {
		m.files = append(m.files, manifest.File{Size: int64(len(content))})
	}
	return m
}

func (m *memoryModel) Files() []manifest.File { return m.files }

func (m *memoryModel) getBytes(extent manifest.Extent) []byte {
	return m.contents[extent.FileIndex][extent.Offset:][:extent.Length]
}

func (m *memoryModel) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	return buffer[:copy(buffer, m.getBytes(extent))], nil
}

func (m *memoryModel) listBlocks(blockSize int) (blocks []manifest.Extent) {
	for fileIndex, content := range m.contents {
		for offset := 0; offset < len(content); offset += blockSize {
			blocks = append(blocks, manifest.Extent{FileIndex: fileIndex, Offset: int64(offset), Length: min(blockSize, len(content)-offset)})
		}
	}
	return blocks
}

func loadModel(t testing.TB, pattern string) *memoryModel {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	contents := make([][]byte, len(paths))
	for i, path := range paths {
		contents[i], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return newMemoryModel(contents...)
}

func generateModel(t testing.TB, options synthetic.Options) (directory string, model *memoryModel) {
	directory = t.TempDir()
	require.NoError(t, synthetic.Generate(t.Context(), directory, options))
	return directory, loadModel(t, filepath.Join(directory, "*"))
}

// release is a pair of models, and the largest acceptable coded size as a percentage of the raw size.
type release struct {
	name         string
	target, base *memoryModel
	maxPercent   float64
}

func generateRecipeReleases(t testing.TB, size int64) []release {
	directory, base := generateModel(t, synthetic.Options{Size: size, Recipe: &synthetic.Recipe{}})
	deriveModel := func(recipe synthetic.Recipe) *memoryModel {
		_, model := generateModel(t, synthetic.Options{From: directory, Recipe: &recipe})
		return model
	}
	_, unrelated := generateModel(t, synthetic.Options{Size: size, Seed: 1, Recipe: &synthetic.Recipe{}})
	return []release{
		{"no-base", base, newMemoryModel(), 68},
		{"unrelated-base", unrelated, base, 68},
		{"heavy-fine-tune", deriveModel(synthetic.Recipe{Drift: 1e-3}), base, 41},
		{"resharded-fine-tune", deriveModel(synthetic.Recipe{Drift: 1e-3, IsResharded: true}), base, 41},
		{"urgent-fix", deriveModel(synthetic.Recipe{Drift: 1.6e-5, IsCheckpoint: true}), base, 9},
		{"one-step", deriveModel(synthetic.Recipe{Drift: 1e-7, IsCheckpoint: true}), base, 1},
		{"resharded", deriveModel(synthetic.Recipe{IsResharded: true}), base, 0.5},
	}
}

// encodeAndVerify returns the coded blocks, and their size as a percentage of the raw size.
func (r release) encodeAndVerify(t testing.TB, blockSize int) (codedBlocks [][]byte, percent float64) {
	encoder := NewEncoder(r.target, r.base)
	for _, extent := range r.target.listBlocks(blockSize) {
		coded, err := encoder.EncodeBlock(nil, extent, r.target.getBytes(extent))
		require.NoError(t, err)
		require.LessOrEqual(t, len(coded), extent.Length+MaxOverhead)
		decoded := bytes.Repeat([]byte{0xa5}, extent.Length)
		require.NoError(t, DecodeBlock(decoded, coded, r.base))
		require.True(t, bytes.Equal(r.target.getBytes(extent), decoded), "block %+v", extent)
		codedBlocks = append(codedBlocks, coded)
		percent += 100 * float64(len(coded)) / float64(manifest.SumSizes(r.target.files))
	}
	return codedBlocks, percent
}
