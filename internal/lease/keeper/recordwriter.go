package keeper

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/epochfile"
)

// recordWriter saves a router's epoch record in the background.
type recordWriter struct {
	file   *epochfile.File
	logger *slog.Logger
	writes sync.WaitGroup
	// writeMutex serializes the writes.
	writeMutex sync.Mutex
	latest     atomic.Pointer[controlv1.EpochRecord]
}

// save returns once the file covers record.Epoch. That is normally at once,
// because the previous record reserved it. A failed write is logged and does
// not stop the router: every other router and worker has the same record.
func (w *recordWriter) save(record *controlv1.EpochRecord) {
	w.latest.Store(record)
	w.writes.Go(func() {
		w.writeMutex.Lock()
		defer w.writeMutex.Unlock()
		if err := w.file.Save(w.latest.Load()); err != nil {
			w.logger.Error("epoch record not saved", "error", err)
		}
	})
	if record.GetHighestEpoch() > w.file.GetRecord().GetHighestEpoch()+1 {
		w.writes.Wait()
	}
}

func (w *recordWriter) close() { w.writes.Wait() }
