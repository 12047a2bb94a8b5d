package consensus

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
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
		hasCorruptMeta, err := checkPages(bolt.database.Path())
		require.NoError(t, err)
		require.False(t, hasCorruptMeta)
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

// createUsedDatabase returns the content of a database that has branch, overflow and free pages.
func createUsedDatabase(t *testing.T) []byte {
	storage := openTestStorage(t, t.TempDir())
	storage.database.NoSync = true
	for index := range uint64(12) {
		update := Update{Identity: Identity{Generation: 1, RaftID: 1}, WriteID: index, HardState: &raftpb.HardState{}}
		if index == 0 {
			update.Snapshot = &raftpb.Snapshot{Data: make([]byte, 6000)}
		} else {
			update.Entries = []*raftpb.Entry{{Index: &index, Data: make([]byte, 900)}}
		}
		require.NoError(t, storage.Save(update))
	}
	content, err := os.ReadFile(storage.database.Path())
	require.NoError(t, err)
	meta, _ := findNewestMeta(content)
	return content[:meta.pageCount*meta.pageBytes]
}

func TestNoCorruptPageHeaderCausesAPanicOrASilentLoss(t *testing.T) {
	slowtest.SkipIfShort(t)
	const checkedBytesPerPage = 72
	content, directory := createUsedDatabase(t), t.TempDir()
	for pageOffset := 0; pageOffset < len(content); pageOffset += os.Getpagesize() {
		for offset := pageOffset; offset < pageOffset+checkedBytesPerPage; offset++ {
			corrupt := bytes.Clone(content)
			corrupt[offset] ^= 1
			require.NoError(t, os.WriteFile(filepath.Join(directory, databaseFileName), corrupt, 0o600))
			storage, err := openBoltStorage(directory)
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
				require.ErrorContains(t, err, databaseFileName)
				continue
			}
			storage.database.NoSync = true
			if state, err := storage.Load(); err != nil {
				require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
			} else if !state.MayLackLastWrite {
				require.Equal(t, 11, len(state.Entries), "offset %d", offset)
				require.NoError(t, storage.Save(Update{Snapshot: &raftpb.Snapshot{Data: make([]byte, 9000)}, DiscardsLog: true}), "offset %d", offset)
			}
			require.NoError(t, storage.Close())
		}
	}
}

func TestSingleNodeThatMayHaveLostItsLastWriteWaitsForAnOverride(t *testing.T) {
	cluster := startTestCluster(t, "a")
	cluster.commitValue("x")
	cluster.disks["a"].state.MayLackLastWrite = true
	cluster.startProcesses("a") // The marker shows that the last write is present.
	cluster.requireValues("x")

	cluster.startNodes("a")
	cluster.runFor(15 * time.Second)
	require.Nil(t, cluster.findLeader())
	require.Contains(t, cluster.getStatus("a").Reason, "quorum override")
	require.NoError(t, cluster.replicas["a"].Override(OverrideRequest{}))
	cluster.requireValues("x", recoveryValue)
}
