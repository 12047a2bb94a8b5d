package inject

import (
	"fmt"
	"os"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
)

// faultyStorage puts a Raft database on a faulty disk. bbolt accepts only real
// files, so the faults act before each transaction.
type faultyStorage struct {
	consensus.Storage
	disk *faultdisk.Disk
}

// Save implements consensus.Storage. bbolt syncs the data pages, and then one meta page.
func (s faultyStorage) Save(update consensus.Update) error {
	dataBytes := os.Getpagesize() + len(update.Snapshot.GetData())
	for _, entry := range update.Entries {
		dataBytes += len(entry.GetData())
	}
	for _, byteCount := range []int{dataBytes, os.Getpagesize()} {
		if err := s.disk.EmulateSyncedWrite(byteCount); err != nil {
			return fmt.Errorf("write the Raft database: %w", err)
		}
	}
	return s.Storage.Save(update)
}
