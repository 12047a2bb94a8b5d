package store_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// damageCase changes a stored copy of newModel.
type damageCase struct {
	// path is relative to the directory of the version's files.
	path                 string
	apply                func(path string) error
	expectedMissingCount int
}

func listDamageCases() map[string]damageCase {
	resizeTo := func(size int64) func(string) error {
		return func(path string) error { return os.Truncate(path, size) }
	}
	overwrite := func(path string) error { return os.WriteFile(path, make([]byte, 100), 0o600) }
	replace := func(path string) error {
		if err := os.Remove(path); err != nil {
			return err
		}
		return overwrite(path)
	}
	return map[string]damageCase{
		"overwritten file":   {"config.json", overwrite, 1},
		"replaced file":      {"config.json", replace, 1},
		"extended file":      {"config.json", resizeTo(200), 0},
		"truncated file":     {"shards/a/weights", resizeTo(18*blockSize + 1), 3},
		"deleted directory":  {"shards", os.RemoveAll, 21},
		"deleted empty file": {"empty", os.Remove, 0},
		"corrupt manifest":   {"../manifest", overwrite, 0},
		"deleted manifest":   {"../manifest", os.Remove, 0},
		"erased disk":        {"../..", os.RemoveAll, 22},
	}
}

func TestDamagedVersionIsRepaired(t *testing.T) {
	m := newModel(t, 1)
	for name, damage := range listDamageCases() {
		for _, trigger := range []string{"restart", "scrub"} {
			t.Run(name+"/"+trigger, func(t *testing.T) {
				t.Parallel()
				directory := t.TempDir()
				s := openStore(t, directory, store.Options{})
				version := storeModel(t, s, m)
				require.NoError(t, damage.apply(filepath.Join(version.Directory(), damage.path)))
				if trigger == "restart" {
					s.Close()
					version = stageModel(t, openStore(t, directory, store.Options{}), m)
				} else {
					require.NoError(t, s.Scrub(t.Context()))
					require.Equal(t, damage.expectedMissingCount, version.GetStatus().CorruptBlockCount)
				}
				require.Len(t, listMissingBlocks(version), damage.expectedMissingCount)
				completeVersion(t, version, m)
				_, _, err := store.InspectVersion(directory, m.Digest())
				require.NoError(t, err)
			})
		}
	}
}

func TestRestartResumesPartialVersion(t *testing.T) {
	directory, m := t.TempDir(), newModel(t, 1)
	s := openStore(t, directory, store.Options{})
	version := stageModel(t, s, m)
	writeBlocks(t, version, m, 0, 5, 21)
	expectedMissing := listMissingBlocks(version)
	s.Close()

	version = stageModel(t, openStore(t, directory, store.Options{}), m)
	require.Equal(t, expectedMissing, listMissingBlocks(version))
	completeVersion(t, version, m)
}

func TestRestartKeepsZeroBlocksThatBecameHoles(t *testing.T) {
	const size = 3*blockSize + 1
	directory := t.TempDir()
	m := buildModel(t, manifest.Options{BlockSize: blockSize}, map[string][]byte{"zeros": make([]byte, size)})
	s := openStore(t, directory, store.Options{})
	path := filepath.Join(storeModel(t, s, m).Directory(), "zeros")
	s.Close()
	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, os.Truncate(path, size))
	require.Empty(t, listMissingBlocks(stageModel(t, openStore(t, directory, store.Options{}), m)))
}

func TestCorruptBlockMakesVersionIncomplete(t *testing.T) {
	directory, m := t.TempDir(), newModel(t, 1)
	version := storeModel(t, openStore(t, directory, store.Options{}), m)
	generation := version.GetGeneration()
	require.NoError(t, faultdisk.CorruptVersion(directory, m.Digest(), 2))

	require.NoError(t, version.VerifyBlock(10))
	err := version.VerifyBlock(11)
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.ErrorContains(t, err, `chunk 1, block 11 ("shards/a/weights" at offset 40960)`)
	require.Equal(t, store.Status{TotalBytes: m.TotalBytes(), VerifiedBytes: m.TotalBytes() - blockSize, CorruptBlockCount: 1}, version.GetStatus())
	require.Greater(t, version.GetGeneration(), generation)
}

func TestFullDiskIsReportedAndRecovers(t *testing.T) {
	fileSystem, m := faultdisk.New(), newModel(t, 1)
	s := openStore(t, t.TempDir(), store.Options{FS: fileSystem})
	fileSystem.SetFaults(faultdisk.Faults{Full: true})
	_, err := s.Stage(t.Context(), m.Digest(), m.Bytes())
	require.ErrorIs(t, err, store.ErrNoSpace)
	require.Regexp(t, "82 kB is needed, and .*/versions has 0 B free", err.Error())
	digests, err := s.ListDigests()
	require.NoError(t, err)
	require.Empty(t, digests)

	fileSystem.SetFaults(faultdisk.Faults{})
	version := stageModel(t, s, m)
	fileSystem.SetFaults(faultdisk.Faults{Full: true})
	require.ErrorIs(t, version.WriteBlock(0, m.getBlock(0)), store.ErrNoSpace)
	require.ErrorIs(t, version.GetStatus().Err, store.ErrNoSpace)
	require.False(t, version.HasBlock(0))

	fileSystem.SetFaults(faultdisk.Faults{})
	completeVersion(t, version, m)
}

func TestCompleteVersionOpensOnFullDisk(t *testing.T) {
	directory, fileSystem, m := t.TempDir(), faultdisk.New(), newModel(t, 1)
	s := openStore(t, directory, store.Options{})
	storeModel(t, s, m)
	s.Close()
	fileSystem.SetFaults(faultdisk.Faults{Full: true})
	storeModel(t, openStore(t, directory, store.Options{FS: fileSystem}), m)
}

func TestFailedSyncDiscardsItsBlocks(t *testing.T) {
	fileSystem, m := faultdisk.New(), newModel(t, 1)
	version := stageModel(t, openStore(t, t.TempDir(), store.Options{FS: fileSystem}), m)
	fileSystem.SetFaults(faultdisk.Faults{FailSync: true})
	writeBlocks(t, version, m, listMissingBlocks(version)...)
	waitUntil(t, func() bool { return version.GetStatus().VerifiedBytes == 0 })
	require.ErrorIs(t, version.GetStatus().Err, syscall.EIO)

	fileSystem.SetFaults(faultdisk.Faults{})
	completeVersion(t, version, m)
}
