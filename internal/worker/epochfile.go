package worker

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/epochfile"
)

// Workers of cluster version 2 stored only a number, in this file.
const (
	epochNumberFileName      = "highest-epoch.json"
	epochNumberFormatVersion = 1
)

// epochFile is the worker's epoch record.
type epochFile struct {
	*epochfile.File
	worker core.NodeName
}

func openEpochFile(worker core.NodeName, dataDirectory string, logger *slog.Logger) (*epochFile, error) {
	opened, err := epochfile.Open(dataDirectory, logger)
	if err != nil {
		return nil, err
	}
	file := &epochFile{opened, worker}
	return file, file.migrateEpochNumber(filepath.Join(dataDirectory, epochNumberFileName), logger)
}

func (f *epochFile) migrateEpochNumber(path string, logger *slog.Logger) error {
	epoch, err := statefile.Read[uint64](path, epochNumberFormatVersion)
	if errors.Is(err, statefile.ErrCorrupt) {
		logger.Error("epoch record discarded", "error", err)
	} else if err != nil {
		return err
	}
	if core.Epoch(epoch) > f.getHighest() {
		// Epoch stays 0 until a desired state names the version.
		if err := f.Save(&controlv1.EpochRecord{HighestEpoch: epoch + 1}); err != nil {
			return err
		}
	}
	// On a read-only disk, the removal fails even if there is no file.
	if err := os.Remove(path); err != nil && epoch > 0 {
		logger.Warn("cannot delete the migrated epoch record", "error", err)
	}
	return nil
}

// getHighest returns the highest committed epoch on disk. It may be called from any goroutine, and never blocks.
func (f *epochFile) getHighest() core.Epoch {
	return core.Epoch(max(f.GetRecord().GetHighestEpoch(), 1) - 1)
}

// recordState must not be called concurrently.
func (f *epochFile) recordState(desired *controlv1.DesiredState) error {
	return f.Save(controlapi.AdvanceEpochRecord(f.GetRecord(), desired, f.worker))
}
