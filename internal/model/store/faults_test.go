package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/store"
)

const weightsPath = "shards/a/weights"

// storeClosedModel returns a complete version with no open file.
func storeClosedModel(t *testing.T, m testModel) (version *store.Version, weightsFile string) {
	t.Helper()
	version = storeModel(t, openStore(t, t.TempDir(), store.Options{}), m)
	_, err := version.PrepareLoad(t.Context())
	require.NoError(t, err)
	return version, filepath.Join(version.Directory(), weightsPath)
}

func TestExtentThatCannotBeReadBecomesMissing(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"deleted":    os.Remove,
		"wrong type": func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1)
			version, path := storeClosedModel(t, m)
			require.NoError(t, damageFile(path))
			_, err := version.ReadExtent(m.LocateBlock(1), make([]byte, blockSize))
			require.ErrorIs(t, err, store.ErrCorrupt)
			writeBlocks(t, version, m, listMissingBlocks(version)...)
			completeVersion(t, version, m)
		})
	}
}

func TestReadFileFindsAllCorruptBlocks(t *testing.T) {
	m := newModel(t, 1)
	version, path := storeClosedModel(t, m)
	require.NoError(t, os.WriteFile(path, make([]byte, len(m.contents[weightsPath])), 0o600))
	_, err := version.ReadFile(weightsPath)
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.Len(t, listMissingBlocks(version), 21)
}

func TestScrubRestoresBlockThatIsReadableAgain(t *testing.T) {
	m := newModel(t, 1)
	version, path := storeClosedModel(t, m)
	require.NoError(t, os.Rename(path, path+".moved"))
	require.ErrorIs(t, version.VerifyBlock(1), store.ErrCorrupt)
	require.NoError(t, os.Rename(path+".moved", path))
	require.NoError(t, version.Reverify(t.Context()))
	require.Empty(t, listMissingBlocks(version))
}

func TestIntactVersionSurvivesFailedSyncAfterRestart(t *testing.T) {
	directory, m := t.TempDir(), newModel(t, 1)
	bubble.Run(t, func(t *testing.T) {
		first := openStore(t, directory, store.Options{})
		storeModel(t, first, m)
		first.Close()

		fileSystem := faultdisk.New()
		fileSystem.SetFaults(faultdisk.Faults{FailSync: true})
		version, _ := openStore(t, directory, store.Options{FS: fileSystem}).Lookup(m.Digest())
		time.Sleep(3 * time.Second / 2)
		require.ErrorIs(t, version.GetStatus().Err, syscall.EIO)
		require.False(t, version.GetStatus().Complete)
		fileSystem.SetFaults(faultdisk.Faults{})
		time.Sleep(2 * time.Second)
		require.True(t, version.GetStatus().Complete)
	})
}
