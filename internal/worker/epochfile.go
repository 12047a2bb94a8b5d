package worker

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/statefile"
)

const (
	epochFileName          = "highest-epoch.json"
	epochFileFormatVersion = 1
)

// epochFile persists the highest epoch that the worker has seen, so that a
// control group restored from a backup can commit above it.
type epochFile struct {
	path string
	// highest never exceeds the value on disk.
	highest atomic.Uint64
}

// openEpochFile treats a corrupt file like an erased disk: the next raiseHighest
// replaces it, and every other worker has a copy.
func openEpochFile(dataDirectory string, logger *slog.Logger) (*epochFile, error) {
	file := &epochFile{path: filepath.Join(dataDirectory, epochFileName)}
	highest, err := statefile.Read[uint64](file.path, epochFileFormatVersion)
	if errors.Is(err, statefile.ErrCorrupt) {
		logger.Error("epoch record discarded", "error", err)
	} else if err != nil {
		return nil, err
	}
	file.highest.Store(highest)
	return file, nil
}

// getHighest may be called from any goroutine, and never blocks.
func (f *epochFile) getHighest() core.Epoch { return core.Epoch(f.highest.Load()) }

// raiseHighest must not be called concurrently.
func (f *epochFile) raiseHighest(epoch core.Epoch) error {
	if epoch <= f.getHighest() {
		return nil
	}
	if err := statefile.Write(f.path, epochFileFormatVersion, epoch); err != nil {
		return fmt.Errorf("persist epoch %d: %w", epoch, err)
	}
	f.highest.Store(uint64(epoch))
	return nil
}
