package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// An engine's working directory, or a container's volume, is the directory itself and not the link to it.
func TestDirectoryThatAnEngineHasResolvedOutlastsTheMemoryCopy(t *testing.T) {
	f, m := openMemoryStore(t), newModel(t, 1)
	version := storeModel(t, f.Store, m)
	unpin := version.PinDirectory()
	snapshot, err := version.PrepareLoad(t.Context())
	require.NoError(t, err)
	resolvedPath, err := filepath.EvalSymlinks(version.Directory())
	require.NoError(t, err)
	volume, err := os.OpenRoot(resolvedPath)
	require.NoError(t, err)
	defer volume.Close()
	version.ReleaseMemory()
	unpin()
	f.waitForRelease(t, version)
	waitUntil(t, func() bool {
		info, err := volume.Lstat(weightsPath)
		return err != nil || !info.Mode().IsRegular()
	})

	content, err := volume.ReadFile("config.json")
	require.NoError(t, err, "a small file must not depend on a path outside the volume")
	require.Equal(t, m.contents["config.json"], content)
	content, err = os.ReadFile(filepath.Join(resolvedPath, weightsPath))
	require.NoError(t, err)
	require.Equal(t, m.contents[weightsPath], content)
	require.NoError(t, snapshot.CheckUnchanged())

	require.NoError(t, volume.Chmod("config.json", 0o600))
	require.NoError(t, volume.WriteFile("config.json", []byte("{}"), 0o600))
	require.ErrorContains(t, snapshot.CheckUnchanged(), "config.json was modified")
	require.NoError(t, volume.Remove("config.json"))
	require.NoError(t, snapshot.CheckUnchanged(), "a cleanup of /dev/shm must not restart the engine")

	f.Close()
	require.NoDirExists(t, resolvedPath)
}

func TestMemoryCopyThatNoEngineHasLoadedLeavesNoDirectory(t *testing.T) {
	f, m := openMemoryStore(t), newModel(t, 1)
	version := storeModel(t, f.Store, m)
	resolvedPath, err := filepath.EvalSymlinks(version.Directory())
	require.NoError(t, err)
	version.ReleaseMemory()
	waitUntil(t, func() bool { _, err := os.Stat(resolvedPath); return err != nil })
}
