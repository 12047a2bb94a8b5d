package keeper

import (
	"errors"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	epochFileName          = "epoch.json"
	epochFileFormatVersion = 1
)

// epochFile stores a router's EpochRecord, from which a control group that has
// lost its log learns which epochs were served.
type epochFile struct {
	path   string
	logger *slog.Logger
	record *controlv1.EpochRecord // On disk once writer is done.
	writer sync.WaitGroup
}

// openEpochFile treats a corrupt file as an erased disk.
func openEpochFile(dataDirectory string, logger *slog.Logger) (*epochFile, error) {
	path := filepath.Join(dataDirectory, epochFileName)
	record, err := statefile.Read[*controlv1.EpochRecord](path, epochFileFormatVersion)
	if errors.Is(err, statefile.ErrCorrupt) {
		logger.Error("epoch record discarded", "error", err)
		record, err = nil, nil
	}
	return &epochFile{path: path, logger: logger, record: record}, err
}

// save returns once the file covers record.Epoch. That is normally at once,
// because the previous record reserved it. A failed write is logged and does
// not stop the router: every other router and worker has the same record.
func (f *epochFile) save(record *controlv1.EpochRecord) {
	if record == f.record {
		return
	}
	f.writer.Wait()
	f.writer.Go(func() {
		if err := statefile.Write(f.path, epochFileFormatVersion, record); err != nil {
			f.logger.Error("epoch record not saved", "path", f.path, "error", err)
		}
	})
	if record.GetEpoch() > f.record.GetHighestEpoch() {
		f.writer.Wait()
	}
	f.record = record
}

func (f *epochFile) close() { f.writer.Wait() }
