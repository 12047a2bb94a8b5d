package worker

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/file/disk"
)

const (
	diskProbeInterval = 5 * time.Second
	diskProbeFileName = "write-probe"
	// minFreeBytes is the free space below which a disk counts as full.
	minFreeBytes = 16 << 20
)

// diskMonitor finds a full or read-only data directory before a rollout needs it.
type diskMonitor struct {
	fileSystem disk.FS
	directory  string
	changed    wakeup.Signal
	logger     *slog.Logger
	failure    atomic.Pointer[string]
}

func (m *diskMonitor) run(ctx context.Context) {
	for ; ctx.Err() == nil; _ = backoff.Sleep(ctx, diskProbeInterval) {
		switch err, hadFailed := m.probeDisk(), m.getFailure() != ""; {
		case err != nil && !hadFailed:
			m.logger.Error("the data directory accepts no writes", "error", err)
			m.failure.Store(new(encodeError(err)))
			m.changed.Notify()
		case err == nil && hadFailed:
			m.logger.Info("the data directory accepts writes again")
			m.failure.Store(nil)
			m.changed.Notify()
		}
	}
}

func (m *diskMonitor) probeDisk() error {
	if err := disk.CheckFreeSpace(m.fileSystem, m.directory, minFreeBytes); err != nil {
		return err
	}
	return disk.WriteFile(m.fileSystem, filepath.Join(m.directory, diskProbeFileName), []byte{0})
}

// getFailure returns the first error of the current run of failed probes, or "".
func (m *diskMonitor) getFailure() string {
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}
