package manifest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func writeFiles(t *testing.T, contents map[string]string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	for name, content := range contents {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	return directory
}

func buildManifest(t *testing.T, directory string, options Options) *Manifest {
	t.Helper()
	m, err := Build(t.Context(), directory, options)
	require.NoError(t, err)
	return m
}

func TestBuildMatchesPublishedTestVectors(t *testing.T) {
	for name, expected := range map[string]string{
		"SHA256": "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
		"blake3": "6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85",
	} {
		algorithm, err := ParseAlgorithm(name)
		require.NoError(t, err)
		directory := writeFiles(t, map[string]string{"a/b": strings.Repeat("x", 5*1024) + "abc", "a.b": "1", "empty": ""})
		built := buildManifest(t, directory, Options{Algorithm: algorithm, BlockSize: 1024, ChunkSize: 3000})
		m, err := Decode(built.Bytes(), built.Digest())
		require.NoError(t, err)
		require.Equal(t, built, m)
		require.Equal(t, []File{{"a.b", 1}, {"a/b", 5123}, {"empty", 0}}, m.Files())
		require.Equal(t, 4, m.ChunkCount())
		require.Equal(t, expected, m.BlockDigest(6).String())
		require.True(t, m.MatchesBlock(6, []byte("abc")))
		require.False(t, m.MatchesBlock(6, []byte("abd")))
	}
}

func TestHuggingFaceSnapshotEqualsPlainDirectory(t *testing.T) {
	cache := writeFiles(t, map[string]string{"blobs/1f": "{}", "blobs/2e": "tensors", "snapshots/rev/unet/README": "text"})
	snapshot := filepath.Join(cache, "snapshots", "rev")
	require.NoError(t, os.Symlink("../../blobs/1f", filepath.Join(snapshot, "config.json")))
	require.NoError(t, os.Symlink("../../../blobs/1f", filepath.Join(snapshot, "unet", "config.json")))
	require.NoError(t, os.Symlink("../../../blobs/2e", filepath.Join(snapshot, "unet", "model.safetensors")))
	require.NoError(t, os.Symlink(snapshot, filepath.Join(cache, "latest")))
	plain := writeFiles(t, map[string]string{
		"config.json": "{}", "unet/config.json": "{}", "unet/model.safetensors": "tensors", "unet/README": "text",
	})
	expected := buildManifest(t, plain, Options{})
	require.Equal(t, expected, buildManifest(t, snapshot, Options{}))
	require.Equal(t, expected, buildManifest(t, filepath.Join(cache, "latest"), Options{}))
}

func TestBuildRejectsUnusableDirectories(t *testing.T) {
	for expected, createEntry := range map[string]func(path string) error{
		"the version is empty":                      func(string) error { return nil },
		"at least one file with content":            func(path string) error { return os.WriteFile(path, nil, 0o600) },
		`symbolic link "entry" to "gone" is broken`: func(path string) error { return os.Symlink("gone", path) },
		`symbolic link cycle at "entry"`:            func(path string) error { return os.Symlink(".", path) },
		"expected a regular file or a directory":    func(path string) error { return syscall.Mkfifo(path, 0o600) },
		"contains a control character":              func(path string) error { return os.WriteFile(path+"\n", []byte("a"), 0o600) },
	} {
		directory := t.TempDir()
		require.NoError(t, createEntry(filepath.Join(directory, "entry")))
		_, err := Build(t.Context(), directory, Options{})
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, directory)
	}
}

func TestBuildDetectsChangesAfterScan(t *testing.T) {
	for expected, changeFile := range map[string]func(path string) error{
		`"a" was truncated`: func(path string) error { return os.Truncate(path, 1) },
		"or removed":        os.Remove,
		`"a" was modified`:  func(path string) error { return os.Chtimes(path, time.Time{}, time.Unix(1, 0)) },
		`"a2" was added`:    func(path string) error { return os.WriteFile(path+"2", nil, 0o600) },
	} {
		directory := writeFiles(t, map[string]string{"a": "content"})
		source, err := ScanDirectory(directory)
		require.NoError(t, err)
		require.NoError(t, changeFile(filepath.Join(directory, "a")))
		_, err = source.BuildManifest(t.Context(), Options{}, func(int64) {})
		require.ErrorIs(t, err, ErrSourceChanged)
		require.ErrorContains(t, err, expected)
	}
}

func TestOverwriteThatKeepsSizeAndModificationTimeIsDetected(t *testing.T) {
	directory := writeFiles(t, map[string]string{"a": "first"})
	path := filepath.Join(directory, "a")
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	source, err := ScanDirectory(directory)
	require.NoError(t, err)
	// The kernel's clock for file times advances in ticks, so the first overwrite can have the scan's time.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.NoError(t, os.WriteFile(path, []byte("other"), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		require.ErrorContains(t, source.CheckUnchanged(), `"a" was modified`)
	}, 10*time.Second, 10*time.Millisecond)
}

func TestParentOfASymbolicLinkIsThatOfItsTarget(t *testing.T) {
	directory := writeFiles(t, map[string]string{"v2/weights": "unrelated", "runs/v1/weights": "old", "runs/v2/weights": "new"})
	require.NoError(t, os.Symlink("runs/v1", filepath.Join(directory, "current")))
	for _, location := range []string{"/current/../v2", "/current/../v2/weights"} {
		source, err := ScanDirectory(directory + location)
		require.NoError(t, err)
		require.Equal(t, []File{{Path: "weights", Size: 3}}, source.Files(), location)
		content, err := source.ReadExtent(Extent{Length: 3}, make([]byte, 3))
		require.NoError(t, err)
		require.Equal(t, "new", string(content), location)
	}
}

func TestCountNewBytesIgnoresMovedBlocks(t *testing.T) {
	first, second := strings.Repeat("1", 1024), strings.Repeat("2", 1024)
	options := Options{BlockSize: 1024}
	older := buildManifest(t, writeFiles(t, map[string]string{"a": first + second}), options)
	newer := buildManifest(t, writeFiles(t, map[string]string{"b": second + first + "new"}), options)
	require.EqualValues(t, 2051, newer.CountNewBytes())
	require.EqualValues(t, 3, newer.CountNewBytes(older, older))
}

func BenchmarkBlockHash(b *testing.B) {
	for _, size := range []int{16 << 10, 32 << 10, 256 << 10, 1 << 20} {
		for _, algorithm := range []Algorithm{SHA256, BLAKE3} {
			b.Run(fmt.Sprintf("%dKiB/%s", size>>10, algorithm), func(b *testing.B) {
				data := []byte(strings.Repeat("x", size))
				b.SetBytes(int64(size))
				for b.Loop() {
					algorithm.Sum(data)
				}
			})
		}
	}
}

func TestScanLeavesOutHiddenFiles(t *testing.T) {
	files := map[string]string{"config.json": "{}", "unet/weights": "tensors"}
	expected := buildManifest(t, writeFiles(t, files), Options{})
	for _, path := range []string{".env", ".aws/credentials", "unet/.netrc", "__pycache__/a.pyc", ".git/config", ".git/lfs/objects/1", ".cache/huggingface/download/1", "unet/.git", "unet/.SVN/entries"} {
		files[path] = "token"
	}
	directory := writeFiles(t, files)
	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, ".git", "monitor"), 0o600))
	source, err := ScanDirectory(directory)
	require.NoError(t, err)
	require.Equal(t, []string{".aws", ".cache", ".env", ".git", "__pycache__", "unet/.SVN", "unet/.git", "unet/.netrc"}, source.ExcludedPaths())
	require.Equal(t, expected, buildManifest(t, directory, Options{}))

	require.NoError(t, os.WriteFile(filepath.Join(directory, ".git", "index"), nil, 0o600))
	require.NoError(t, source.CheckUnchanged())
	// Only the paths inside the model count, because a Hugging Face snapshot is under ~/.cache.
	require.Equal(t, []File{{"download/1", 5}}, buildManifest(t, filepath.Join(directory, ".cache", "huggingface"), Options{}).Files())
}

func TestOneFileIsAModel(t *testing.T) {
	directory := writeFiles(t, map[string]string{"model.gguf": "tensors", "other": "text"})
	require.Equal(t, []File{{"model.gguf", 7}}, buildManifest(t, filepath.Join(directory, "model.gguf"), Options{}).Files())
}
