package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

const (
	databaseFileName    = "raft.db"
	databaseLockTimeout = 5 * time.Second
)

var (
	stateBucket   = []byte("state")
	entriesBucket = []byte("entries")
	headerKey     = []byte("header")
	hardStateKey  = []byte("hard_state")
	snapshotKey   = []byte("snapshot")
)

// boltStorage is the production Storage. bbolt checksums only its meta pages,
// so each value carries a checksum of its own.
type boltStorage struct {
	database *bbolt.DB
	// hasCorruptMeta is the result of checkPages until the next write, which replaces that page.
	hasCorruptMeta bool
}

func openBoltStorage(dataDirectory string) (*boltStorage, error) {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dataDirectory, databaseFileName)
	var database *bbolt.DB
	hasCorruptMeta, err := checkLockedPages(path)
	if err == nil {
		err = detectCorruption(func() (err error) {
			database, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: databaseLockTimeout})
			return err
		})
	}
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another process has locked %s: %w", path, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	if err := disk.SyncPath(disk.System{}, dataDirectory); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &boltStorage{database: database, hasCorruptMeta: hasCorruptMeta}, nil
}

// checkLockedPages is checkPages while no other process writes. A read-only database loads no free list.
func checkLockedPages(path string) (hasCorruptMeta bool, err error) {
	if info, err := os.Stat(path); err != nil || info.Size() == 0 {
		return false, nil // bbolt creates the database, or reports the error.
	}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: databaseLockTimeout, ReadOnly: true})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return false, err
	}
	if err == nil {
		defer database.Close()
	}
	hasCorruptMeta, checkErr := checkPages(path)
	return hasCorruptMeta, cmp.Or(checkErr, err)
}

// detectCorruption calls access, and returns ErrCorrupt for each way in which bbolt
// reports a damaged file: an error, a panic, or a fault in its memory mapping.
func detectCorruption(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
	}()
	if err = access(); errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (s *boltStorage) Close() error { return s.database.Close() }

func (s *boltStorage) Load() (DurableState, error) {
	state := DurableState{MayLackLastWrite: s.hasCorruptMeta}
	err := s.database.View(func(transaction *bbolt.Tx) error {
		if err := checkFileSize(transaction); err != nil {
			return err
		}
		return detectCorruption(func() error {
			if name, _ := transaction.Cursor().First(); name == nil {
				return nil
			}
			if transaction.Bucket(stateBucket) == nil || transaction.Bucket(entriesBucket) == nil {
				return fmt.Errorf("%w: bucket %q or %q is missing", ErrCorrupt, stateBucket, entriesBucket)
			}
			var header consensusv1.DatabaseHeader
			if err := readState(transaction.Bucket(stateBucket), &header, &state); err != nil {
				return err
			}
			return readEntries(transaction.Bucket(entriesBucket), header.GetLastEntryIndex(), &state)
		})
	})
	if err != nil {
		return DurableState{}, fmt.Errorf("read %s: %w", s.database.Path(), err)
	}
	return state, nil
}

// checkFileSize detects a truncation that removed only free pages. bbolt would panic when it reuses one.
func checkFileSize(transaction *bbolt.Tx) error {
	info, err := os.Stat(transaction.DB().Path())
	if err == nil && info.Size() < transaction.Size() {
		return fmt.Errorf("%w: the file has %d bytes, expected at least %d", ErrCorrupt, info.Size(), transaction.Size())
	}
	return err
}

func readState(bucket *bbolt.Bucket, header *consensusv1.DatabaseHeader, state *DurableState) error {
	if err := decodeRecord(bucket.Get(headerKey), header); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	if err := core.CheckFormatVersion(header.GetFormatVersion(), formatVersion); err != nil {
		return err
	}
	state.Identity = Identity{Generation: header.GetGeneration(), Requester: decodeRequester(header.GetRequester()), RaftID: header.GetRaftId()}
	state.WriteID = header.GetWriteId()
	if state.Identity.RaftID == 0 && bucket.Get(snapshotKey) == nil {
		return nil
	}
	state.HardState, state.Snapshot = &raftpb.HardState{}, &raftpb.Snapshot{}
	if err := decodeRecord(bucket.Get(hardStateKey), state.HardState); err != nil {
		return fmt.Errorf("hard state: %w", err)
	}
	if err := decodeRecord(bucket.Get(snapshotKey), state.Snapshot); err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	return nil
}

func readEntries(bucket *bbolt.Bucket, lastEntryIndex uint64, state *DurableState) error {
	lastIndex := state.Snapshot.GetMetadata().GetIndex()
	err := bucket.ForEach(func(key, record []byte) error {
		lastIndex++
		entry := &raftpb.Entry{}
		if err := decodeRecord(record, entry); err != nil {
			return fmt.Errorf("entry %d: %w", lastIndex, err)
		}
		if entry.GetIndex() != lastIndex || !bytes.Equal(key, encodeIndex(lastIndex)) {
			return fmt.Errorf("%w: expected entry %d, found %d under the key %x", ErrCorrupt, lastIndex, entry.GetIndex(), key)
		}
		state.Entries = append(state.Entries, entry)
		return nil
	})
	if expected := max(state.HardState.GetCommit(), lastEntryIndex); err == nil && expected > lastIndex {
		return fmt.Errorf("%w: the last entry is %d, expected at least %d", ErrCorrupt, lastIndex, expected)
	}
	return err
}

func (s *boltStorage) Save(update Update) error {
	err := detectCorruption(func() error {
		return s.database.Update(func(transaction *bbolt.Tx) error {
			if err := writeState(transaction, update); err != nil {
				return err
			}
			return writeEntries(transaction, update)
		})
	})
	s.hasCorruptMeta = s.hasCorruptMeta && err != nil
	if err != nil {
		return fmt.Errorf("write %s: %w", s.database.Path(), err)
	}
	return nil
}

func writeState(transaction *bbolt.Tx, update Update) error {
	bucket, err := transaction.CreateBucketIfNotExists(stateBucket)
	if err != nil {
		return err
	}
	if update.HardState != nil {
		if err := putRecord(bucket, hardStateKey, update.HardState); err != nil {
			return err
		}
	}
	if update.Snapshot != nil {
		if err := putRecord(bucket, snapshotKey, update.Snapshot); err != nil {
			return err
		}
	}
	// Cursor.Last cannot supply the index: it never returns if the transaction has emptied every page.
	var previous consensusv1.DatabaseHeader
	if record := bucket.Get(headerKey); record != nil && !update.DiscardsLog {
		if err := decodeRecord(record, &previous); err != nil {
			return fmt.Errorf("header: %w", err)
		}
	}
	lastEntryIndex := previous.GetLastEntryIndex()
	if len(update.Entries) > 0 {
		lastEntryIndex = update.Entries[len(update.Entries)-1].GetIndex()
	}
	return putRecord(bucket, headerKey, &consensusv1.DatabaseHeader{
		FormatVersion: formatVersion, Generation: update.Identity.Generation, RaftId: update.Identity.RaftID, WriteId: update.WriteID,
		Requester: encodeRequester(update.Identity.Requester), LastEntryIndex: lastEntryIndex,
	})
}

func writeEntries(transaction *bbolt.Tx, update Update) error {
	bucket, err := transaction.CreateBucketIfNotExists(entriesBucket)
	if err != nil {
		return err
	}
	lastDiscardedIndex := update.Snapshot.GetMetadata().GetIndex()
	if update.DiscardsLog {
		lastDiscardedIndex = math.MaxUint64
	}
	if err := deleteEntries(bucket, 0, lastDiscardedIndex); err != nil || len(update.Entries) == 0 {
		return err
	}
	if err := deleteEntries(bucket, update.Entries[0].GetIndex(), math.MaxUint64); err != nil {
		return err
	}
	for _, entry := range update.Entries {
		if err := putRecord(bucket, encodeIndex(entry.GetIndex()), entry); err != nil {
			return err
		}
	}
	return nil
}

// deleteEntries deletes the entries from firstIndex to lastIndex, inclusive.
func deleteEntries(bucket *bbolt.Bucket, firstIndex, lastIndex uint64) error {
	// A bbolt cursor may skip keys after a deletion, so the keys are listed first.
	var keys [][]byte
	cursor := bucket.Cursor()
	for key, _ := cursor.Seek(encodeIndex(firstIndex)); key != nil && binary.BigEndian.Uint64(key) <= lastIndex; key, _ = cursor.Next() {
		keys = append(keys, key)
	}
	for _, key := range keys {
		if err := bucket.Delete(key); err != nil {
			return err
		}
	}
	return nil
}

func putRecord(bucket *bbolt.Bucket, key []byte, message proto.Message) error {
	record, err := encodeRecord(message)
	if err != nil {
		return err
	}
	return bucket.Put(key, record)
}

func encodeIndex(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }
