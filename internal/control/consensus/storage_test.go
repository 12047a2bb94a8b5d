package consensus

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

func openTestStorage(t *testing.T, directory string) *boltStorage {
	t.Helper()
	storage, err := openBoltStorage(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	return storage
}

func TestBoltStorageMatchesMemoryStorage(t *testing.T) {
	bolt, memory := openTestStorage(t, t.TempDir()), &MemoryStorage{}
	bolt.database.NoSync = true
	random := rand.New(rand.NewPCG(1, 1))
	for term := range uint64(300) {
		snapshotIndex := memory.state.Snapshot.GetMetadata().GetIndex()
		index := snapshotIndex + random.Uint64N(uint64(len(memory.state.Entries))+1)
		update := Update{Identity: Identity{Generation: 1, RaftID: term}, HardState: &raftpb.HardState{Term: &term}}
		if term == 0 || random.IntN(4) == 0 {
			update.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index}}
			update.DiscardsLog = random.IntN(2) == 0
		}
		for offset := range random.Uint64N(3) * random.Uint64N(200) {
			update.Entries = append(update.Entries, &raftpb.Entry{Term: &term, Index: new(index + 1 + offset)})
		}
		require.NoError(t, bolt.Save(update))
		require.NoError(t, memory.Save(update))
		actual, err := bolt.Load()
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(memory.state), fmt.Sprint(actual))
	}
}

func TestBootstrapRefusesUsedDisk(t *testing.T) {
	directory, controls := t.TempDir(), []core.Member{{Name: "a"}}
	require.ErrorContains(t, Bootstrap(directory, "b", controls, nil), `"b" is not among`)
	require.NoError(t, Bootstrap(directory, "a", controls, nil))
	require.ErrorIs(t, Bootstrap(directory, "a", controls, nil), ErrAlreadyBootstrapped)
}

func TestCorruptDatabaseIsDetected(t *testing.T) {
	corruptions := map[string]func([]byte) []byte{
		"changed value": func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("epoch 7"), []byte("epoch 6")) },
		"zeroed file":   func(data []byte) []byte { return make([]byte, len(data)) },
		"zeroed pages":  func(data []byte) []byte { clear(data[2*os.Getpagesize():]); return data },
		"truncated":     func(data []byte) []byte { return data[:2*os.Getpagesize()] },
	}
	for name, corrupt := range corruptions {
		t.Run(name, func(t *testing.T) {
			directory, controls := t.TempDir(), []core.Member{{Name: "a"}}
			require.NoError(t, Bootstrap(directory, "a", controls, []byte("epoch 7")))
			path := filepath.Join(directory, databaseFileName)
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, corrupt(data), 0o600))
			require.ErrorIs(t, Bootstrap(directory, "a", controls, nil), ErrCorrupt)
		})
	}
}

func TestUnknownDatabaseVersionIsRejected(t *testing.T) {
	storage := openTestStorage(t, t.TempDir())
	require.NoError(t, storage.Save(Update{}))
	require.NoError(t, storage.database.Update(func(transaction *bbolt.Tx) error {
		return putRecord(transaction.Bucket(stateBucket), headerKey, &consensusv1.DatabaseHeader{FormatVersion: 99})
	}))
	_, err := storage.Load()
	require.ErrorContains(t, err, "format_version is 99")
}

func TestFileWithoutItsFreePagesIsCorrupt(t *testing.T) {
	storage, err := openBoltStorage(t.TempDir())
	require.NoError(t, err)
	defer storage.Close()
	// The later updates free the pages of the large snapshot, at the end of the file.
	for _, snapshotBytes := range []int{1 << 20, 1, 1, 1} {
		require.NoError(t, storage.Save(Update{HardState: &raftpb.HardState{}, Snapshot: &raftpb.Snapshot{Data: make([]byte, snapshotBytes)}}))
	}
	require.NoError(t, os.Truncate(storage.database.Path(), 1<<19))
	_, err = storage.Load()
	require.ErrorIs(t, err, ErrCorrupt)
}
