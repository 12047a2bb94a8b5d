// Package enginetest builds weights for tests of engines and workers.
package enginetest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// Files maps slash-separated relative paths to file contents.
type Files map[string][]byte

// WriteDirectory writes the files to a temporary directory and returns its path.
func (f Files) WriteDirectory(test testing.TB) string {
	test.Helper()
	directory := test.TempDir()
	for name, content := range f {
		path := filepath.Join(directory, filepath.FromSlash(name))
		require.NoError(test, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(test, os.WriteFile(path, content, 0o600))
	}
	return directory
}

// StageEmpty stages the files' manifest in versions, without any block.
func (f Files) StageEmpty(test testing.TB, versions *store.Store) *store.Version {
	test.Helper()
	built, err := manifest.Build(test.Context(), f.WriteDirectory(test), manifest.Options{})
	require.NoError(test, err)
	version, err := versions.Stage(test.Context(), built.Digest(), built.Bytes())
	require.NoError(test, err)
	return version
}

// FillVersion writes every block that version lacks, as a peer would, and waits for fsync.
func (f Files) FillVersion(test testing.TB, version *store.Version) {
	test.Helper()
	for index := range version.Manifest().BlockCount() {
		extent := version.Manifest().LocateBlock(index)
		content := f[version.Manifest().Files()[extent.FileIndex].Path]
		require.NoError(test, version.WriteBlock(index, content[extent.Offset:][:extent.Length]))
	}
	require.NoError(test, version.WaitComplete(test.Context()))
}

// StageComplete stages all of the files in versions.
func (f Files) StageComplete(test testing.TB, versions *store.Store) *store.Version {
	test.Helper()
	version := f.StageEmpty(test, versions)
	f.FillVersion(test, version)
	return version
}

// OpenStore returns an empty store that is closed when the test ends.
func OpenStore(test testing.TB) *store.Store {
	test.Helper()
	versions, err := store.Open(test.TempDir(), store.Options{})
	require.NoError(test, err)
	test.Cleanup(versions.Close)
	return versions
}

// CorruptFile inverts the last byte of a file in place.
func CorruptFile(test testing.TB, path string) {
	test.Helper()
	content, err := os.ReadFile(path)
	require.NoError(test, err)
	if info, err := os.Stat(path); err == nil && info.Mode()&0o200 == 0 {
		require.NoError(test, os.Chmod(path, 0o640)) // A file in memory is read-only.
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(test, err)
	defer file.Close()
	offset := len(content) - 1
	_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
	require.NoError(test, err)
}
