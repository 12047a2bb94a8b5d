package checker

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"testing/fstest"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/history"
)

// The expected values come from a Python implementation of the published formula.
func TestFormulaMatchesReferenceValues(t *testing.T) {
	directory := t.TempDir()
	// "a.bin" sorts before "a/b" by bytes, but after it in a directory walk.
	require.NoError(t, os.Mkdir(filepath.Join(directory, "a"), 0o755))
	for name, content := range map[string][]byte{
		"a.bin": bytes.Repeat([]byte("x"), pieceByteCount+1), "a/b": bytes.Repeat([]byte("y"), pieceByteCount), "empty": nil,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
	require.NoError(t, os.Symlink("a.bin", filepath.Join(directory, "z")))

	digest, err := ComputeWeightsDigest(directory)
	require.NoError(t, err)
	require.Equal(t, "6205c28f082f1c4b8d7c0ed232ed5863390cbf15467c130d7f641788463076d2", digest.String())

	prompt := history.Prompt{Conversation: 1, Turn: 2, TokenCount: 2}
	require.Equal(t, xxhash.Sum64String("f41313 bea740 79351d "), computeTextHash(digest, prompt, 21))
	prompt.IsCompletion = true
	require.Equal(t, xxhash.Sum64String("39cf50 a22214 0aa65b "), computeTextHash(digest, prompt, 21))
}

func TestWeightsDigestLeavesOutWhatAPushDoes(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{"a/weights": {Data: []byte("x")}}))
	expected, err := ComputeWeightsDigest(directory)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{".env": {Data: []byte("y")}, "a/.Cache/lock": {Data: []byte("z")}}))
	actual, err := ComputeWeightsDigest(directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestMissingWeightsAreAnError(t *testing.T) {
	_, err := ComputeWeightsDigest(t.TempDir())
	require.ErrorContains(t, err, "has no files")
	_, err = ComputeWeightsDigest(filepath.Join(t.TempDir(), "absent"))
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestCheckerImportsNothingOfTheSystem(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"gulmora/internal/core", "gulmora/internal/lab/history", "gulmora/internal/lab/checker"},
		regexp.MustCompile(`gulmora/internal/\S+`).FindAllString(string(output), -1))
}
