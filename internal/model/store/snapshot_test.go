package store_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/model/store"
)

func listEntryTypes(t *testing.T, directory string) map[string]fs.FileMode {
	t.Helper()
	types := map[string]fs.FileMode{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			types[path] = entry.Type()
		}
		return err
	}))
	return types
}

func TestPrepareLoadLeavesExactlyTheFilesOfTheManifest(t *testing.T) {
	type change func(path, externalPath string) error
	createFile := func(path, _ string) error {
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("stray"), 0o600))
	}
	createDirectory := func(path, _ string) error { return os.Mkdir(path, 0o700) }
	createLink := func(path, externalPath string) error { return os.Symlink(externalPath, path) }
	createPipe := func(path, _ string) error { return syscall.Mkfifo(path, 0o600) }
	replaceWith := func(create change) change {
		return func(path, externalPath string) error {
			return errors.Join(os.Rename(path, externalPath), create(path, externalPath))
		}
	}
	m := newModel(t, 1)
	for name, testCase := range map[string]struct {
		path  string
		apply change
	}{
		"file":                     {"stray.safetensors", createFile},
		"hidden nested file":       {"shards/a/.index", createFile},
		"tree":                     {"adapter/a/config.json", createFile},
		"empty directory":          {"shards/b", createDirectory},
		"broken link":              {"link.gguf", createLink},
		"link for a file":          {"config.json", replaceWith(createLink)},
		"link for a directory":     {"shards", replaceWith(createLink)},
		"link for the whole model": {".", replaceWith(createLink)},
		"directory for a file":     {"empty", replaceWith(createDirectory)},
		"file for a directory":     {"shards/a", replaceWith(createFile)},
		"named pipe for a file":    {"config.json", replaceWith(createPipe)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			version, external := storeModel(t, openStore(t, t.TempDir(), store.Options{}), m), t.TempDir()
			expected := listEntryTypes(t, version.Directory())
			require.NoError(t, testCase.apply(filepath.Join(version.Directory(), testCase.path), filepath.Join(external, "target")))
			expectedExternal := listEntryTypes(t, external)

			var group errgroup.Group
			prepared := make(chan struct{}, 1)
			group.Go(func() error {
				_, err := version.PrepareLoad(t.Context())
				prepared <- struct{}{}
				return err
			})
			waitUntil(t, func() bool {
				writeBlocks(t, version, m, listMissingBlocks(version)...)
				return len(prepared) > 0
			})
			require.NoError(t, group.Wait())
			require.Equal(t, expected, listEntryTypes(t, version.Directory()))
			require.Equal(t, expectedExternal, listEntryTypes(t, external))
			completeVersion(t, version, m)
		})
	}
}

func TestEntryThatAppearsDuringLoadFailsIt(t *testing.T) {
	version := storeModel(t, openStore(t, t.TempDir(), store.Options{}), newModel(t, 1))
	// A modification time advances only once in each tick of the kernel's clock.
	require.NoError(t, os.Chtimes(version.Directory(), time.Time{}, time.Now().Add(-time.Second)))
	snapshot, err := version.PrepareLoad(t.Context())
	require.NoError(t, err)
	require.NoError(t, errors.Join(snapshot.Verify(t.Context()), snapshot.CheckLoaded()))

	path := filepath.Join(version.Directory(), "stray.safetensors")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.ErrorContains(t, snapshot.CheckLoaded(), `stray.safetensors" appeared`)
	require.NoError(t, os.Remove(path))
	require.ErrorContains(t, snapshot.CheckLoaded(), "files was modified")
	require.NoError(t, snapshot.CheckUnchanged())
}

func TestReadFileVerifiesTheContent(t *testing.T) {
	m := newModel(t, 1)
	version := storeModel(t, openStore(t, t.TempDir(), store.Options{}), m)
	content, err := version.ReadFile("shards/a/weights")
	require.NoError(t, err)
	require.Equal(t, m.contents["shards/a/weights"], content)
	_, err = version.ReadFile("absent")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.WriteFile(filepath.Join(version.Directory(), "config.json"), make([]byte, 100), 0o600))
	_, err = version.ReadFile("config.json")
	require.ErrorIs(t, err, store.ErrCorrupt)
}

func TestLockedFilesAreHashedAgainOnlyAfterTheLockEnds(t *testing.T) {
	m := newModel(t, 1)
	version := storeModel(t, openStore(t, t.TempDir(), store.Options{}), m)
	locked, err := version.PrepareLoad(t.Context())
	require.NoError(t, err)
	isLocked := true
	locked.MarkLocked(func() bool { return isLocked })
	require.NoError(t, os.WriteFile(filepath.Join(version.Directory(), "config.json"), make([]byte, 100), 0o600))

	loading, err := version.PrepareLoad(t.Context())
	require.NoError(t, err)
	require.NoError(t, loading.Verify(t.Context()))
	isLocked = false
	require.ErrorIs(t, loading.Verify(t.Context()), store.ErrCorrupt)
}
