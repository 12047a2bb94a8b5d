package keeper

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// maxWriteWait is how long after its start a write can delay a renewal or a shutdown.
	maxWriteWait = time.Second
	// slowWriteDuration is the age from which a write is reported as a fault of the disk.
	slowWriteDuration = 3 * time.Second
	writeRetryDelay   = time.Second
)

// recordFile is the part of epochfile.File that a recordWriter uses.
type recordFile interface {
	GetRecord() *controlv1.EpochRecord
	Save(*controlv1.EpochRecord) error
}

// recordWriter saves a router's epoch record in the background. A disk that fails or
// hangs does not stop the router: every other router and worker has the same record.
type recordWriter struct {
	file    recordFile
	logger  *slog.Logger
	changed wakeup.Signal

	mutex  sync.Mutex
	latest *controlv1.EpochRecord
	// flushed is closed once the disk has latest, which it has lacked since dirtySince. It is nil afterward.
	flushed    chan struct{}
	dirtySince time.Time
	// failure is the result of the last write.
	failure error
}

func newRecordWriter(file recordFile, logger *slog.Logger) *recordWriter {
	return &recordWriter{file: file, logger: logger, changed: wakeup.NewSignal(), latest: file.GetRecord()}
}

// saveRecord waits up to timeout if the file does not cover record's committed epoch.
// It normally does, because the previous record reserved that epoch.
func (w *recordWriter) saveRecord(record *controlv1.EpochRecord, timeout time.Duration) {
	w.mutex.Lock()
	if record != w.latest && w.flushed == nil {
		w.flushed, w.dirtySince = make(chan struct{}), time.Now()
	}
	w.latest = record
	w.mutex.Unlock()
	w.changed.Notify()
	if record.GetHighestEpoch() > w.file.GetRecord().GetHighestEpoch()+1 {
		w.waitForFlush(timeout)
	}
}

// waitForFlush returns once the disk has the latest record, or has lacked it for timeout.
func (w *recordWriter) waitForFlush(timeout time.Duration) {
	w.mutex.Lock()
	flushed, deadline := w.flushed, w.dirtySince.Add(timeout)
	w.mutex.Unlock()
	if flushed != nil {
		select {
		case <-flushed:
		case <-time.After(time.Until(deadline)):
		}
	}
}

// run writes each change until ctx ends, and repeats a failed write.
func (w *recordWriter) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.changed:
		}
		for err := w.writeLatest(); err != nil; err = w.writeLatest() {
			if backoff.Sleep(ctx, writeRetryDelay) != nil {
				return
			}
		}
	}
}

func (w *recordWriter) writeLatest() error {
	w.mutex.Lock()
	record := w.latest
	w.mutex.Unlock()
	err := w.file.Save(record)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && w.failure == nil {
		w.logger.Error("epoch record not saved", "error", err)
	}
	w.failure = err
	if err == nil && record == w.latest && w.flushed != nil {
		close(w.flushed)
		w.flushed = nil
	}
	return err
}

// describeFault returns RenewRequest.DiskError.
func (w *recordWriter) describeFault() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch elapsed := time.Since(w.dirtySince); {
	case w.failure != nil:
		return w.failure.Error()
	case w.flushed != nil && elapsed >= slowWriteDuration:
		return fmt.Sprintf("a write of the epoch record has taken %v", elapsed.Round(time.Second))
	default:
		return ""
	}
}
