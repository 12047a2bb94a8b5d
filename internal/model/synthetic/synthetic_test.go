package synthetic

import (
	"bytes"
	"compress/gzip"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

func generateModel(t *testing.T, options Options) (string, *manifest.Manifest) {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "model")
	require.NoError(t, Generate(t.Context(), directory, options))
	m, err := manifest.Build(t.Context(), directory, manifest.Options{ChunkSize: options.ChunkSize})
	require.NoError(t, err)
	return directory, m
}

func TestOutputIsDeterministicAndIncompressible(t *testing.T) {
	const size = 3_000_001
	directory, first := generateModel(t, Options{Size: size, Seed: 1})
	_, repeated := generateModel(t, Options{Size: size, Seed: 1})
	_, reseeded := generateModel(t, Options{Size: size, Seed: 2})
	require.Equal(t, first.Digest(), repeated.Digest())
	require.EqualValues(t, size, reseeded.CountNewBytes(first))

	digests := map[core.Digest]bool{}
	for index := range first.BlockCount() {
		digests[first.BlockDigest(index)] = true
	}
	require.Len(t, digests, first.BlockCount(), "two blocks are equal")
	content, err := os.ReadFile(filepath.Join(directory, first.Files()[0].Path))
	require.NoError(t, err)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err = compressor.Write(content)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.Greater(t, compressed.Len(), size)
}

func TestDerivedModelChangesExactFraction(t *testing.T) {
	const chunkSize, size = 64 << 10, 40 * 64 << 10
	baseDirectory, base := generateModel(t, Options{Size: size, Seed: 1, ChunkSize: chunkSize})
	for _, fraction := range []float64{0, 0.1, 1} {
		_, derived := generateModel(t, Options{From: baseDirectory, ChangedFraction: fraction, Seed: 1, ChunkSize: chunkSize})
		require.EqualValues(t, fraction*size, derived.CountNewBytes(base))
		changedChunks := map[int]bool{}
		for index := range base.BlockCount() {
			if base.BlockDigest(index) != derived.BlockDigest(index) {
				changedChunks[base.ChunkOfBlock(index)] = true
			}
		}
		require.Len(t, changedChunks, int(fraction*40))
	}
}

func TestGenerateRejectsInvalidOptions(t *testing.T) {
	baseDirectory, _ := generateModel(t, Options{Size: 10})
	for expected, options := range map[string]Options{
		"size 0 must be":       {},
		"changed fraction 1.5": {From: baseDirectory, ChangedFraction: 1.5},
		"changed fraction NaN": {From: baseDirectory, ChangedFraction: math.NaN()},
		"size 11 differs":      {From: baseDirectory, Size: 11},
		"is empty":             {From: t.TempDir()},
		"drift -1 must be":     {From: baseDirectory, Recipe: &Recipe{Drift: -1}},
		"has no tensor":        {From: baseDirectory, Recipe: &Recipe{}},
		"must be even":         {Size: 11, Recipe: &Recipe{}},
		"chunk size 5 must be": {Size: 10, ChunkSize: 5},
	} {
		require.ErrorContains(t, Generate(t.Context(), t.TempDir(), options), expected)
	}
	require.ErrorContains(t, Generate(t.Context(), baseDirectory, Options{Size: 10}), "is not empty")
}
