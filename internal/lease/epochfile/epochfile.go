// Package epochfile stores the epoch record of a router or a worker. A control
// group that has lost its log learns from these records which epochs were
// served, and how long its leases can last.
package epochfile

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	fileName      = "epoch.json"
	formatVersion = 1
)

// File is the record in one data directory.
type File struct {
	path   string
	record atomic.Pointer[controlv1.EpochRecord]
}

// Open reads the record in dataDirectory. It treats a corrupt file as an erased disk.
func Open(dataDirectory string, logger *slog.Logger) (*File, error) {
	file := &File{path: filepath.Join(dataDirectory, fileName)}
	record, err := statefile.Read[*controlv1.EpochRecord](file.path, formatVersion)
	if errors.Is(err, statefile.ErrCorrupt) {
		logger.Error("epoch record discarded", "error", err)
		record = nil
	} else if err != nil {
		return nil, err
	}
	if record == nil {
		record = &controlv1.EpochRecord{}
	}
	file.record.Store(record)
	return file, nil
}

// GetRecord returns the record on disk, which is empty if there is none and must
// not be modified. Any goroutine may call it, and it never blocks.
func (f *File) GetRecord() *controlv1.EpochRecord { return f.record.Load() }

// Save returns once record is on disk. Calls must not be concurrent.
func (f *File) Save(record *controlv1.EpochRecord) error {
	if record == f.GetRecord() {
		return nil
	}
	if err := statefile.Write(f.path, formatVersion, record); err != nil {
		return fmt.Errorf("persist epoch %d in %s: %w", record.GetEpoch(), f.path, err)
	}
	f.record.Store(record)
	return nil
}
