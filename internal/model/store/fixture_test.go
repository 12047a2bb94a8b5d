package store_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

const (
	blockSize   = 4096
	testTimeout = time.Minute
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testModel is a model's manifest and the content of its files.
type testModel struct {
	*manifest.Manifest
	contents map[string][]byte
}

func generateBytes(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func buildModel(t *testing.T, options manifest.Options, contents map[string][]byte) testModel {
	t.Helper()
	directory := t.TempDir()
	for name, content := range contents {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	m, err := manifest.Build(t.Context(), directory, options)
	require.NoError(t, err)
	return testModel{Manifest: m, contents: contents}
}

// newModel returns a model whose block 0 is config.json, and whose blocks 1 to
// 21 are shards/a/weights.
func newModel(t *testing.T, seed byte) testModel {
	t.Helper()
	return buildModel(t, manifest.Options{BlockSize: blockSize}, map[string][]byte{
		"config.json":      generateBytes(seed+100, 100),
		"empty":            {},
		"shards/a/weights": generateBytes(seed, 20*blockSize+7),
	})
}

func (m testModel) getBlock(index int) []byte {
	extent := m.LocateBlock(index)
	return m.contents[m.Files()[extent.FileIndex].Path][extent.Offset:][:extent.Length]
}

func openStore(t *testing.T, directory string, options store.Options) *store.Store {
	t.Helper()
	s, err := store.Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return s
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

// stageModel stages m and waits until no block is pending.
func stageModel(t *testing.T, s *store.Store, m testModel) *store.Version {
	t.Helper()
	version, err := s.Stage(t.Context(), m.Digest(), m.Bytes())
	require.NoError(t, err)
	waitUntil(t, func() bool { return version.GetStatus().PendingBlockCount == 0 })
	return version
}

func listMissingBlocks(version *store.Version) (indexes []int) {
	for index := range version.GetBlockState().Verified.Complement().EachSet() {
		indexes = append(indexes, int(index))
	}
	return indexes
}

func writeBlocks(t *testing.T, version *store.Version, m testModel, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		require.NoError(t, version.WriteBlock(index, m.getBlock(index)))
	}
}

// completeVersion writes the missing blocks, waits for completion, and compares
// the staged files with the model.
func completeVersion(t *testing.T, version *store.Version, m testModel) {
	t.Helper()
	writeBlocks(t, version, m, listMissingBlocks(version)...)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, version.WaitComplete(ctx))
	require.NoError(t, version.GetStatus().Err)
	for name, expected := range m.contents {
		actual, err := os.ReadFile(filepath.Join(version.Directory(), name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "file %s differs", name)
	}
}

func storeModel(t *testing.T, s *store.Store, m testModel) *store.Version {
	t.Helper()
	version := stageModel(t, s, m)
	completeVersion(t, version, m)
	return version
}
