// Package diskmonitor finds a full, read-only or hung data directory before a push or a rollout needs it.
package diskmonitor

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/file/disk"
)

const (
	diskProbeInterval = 5 * time.Second
	// syncInterval is longer, because an fsync delays those of other nodes on the same disk.
	syncInterval      = 20 * time.Second
	diskProbeTimeout  = 10 * time.Second
	diskProbeFileName = "write-probe"
	// minFreeBytes is the free space below which a disk counts as full.
	minFreeBytes = 16 << 20
)

// Monitor writes and deletes a file in Directory at intervals.
type Monitor struct {
	FS        disk.FS
	Directory string
	Logger    *slog.Logger
	// OnChange, if set, is called after each change of GetFailure's result.
	OnChange func()

	failure atomic.Pointer[error]
}

// Run probes until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	lastSyncTime := time.Now()
	for ; ctx.Err() == nil; _ = backoff.Sleep(ctx, diskProbeInterval) {
		mustSync := m.GetFailure() != nil || time.Since(lastSyncTime) >= syncInterval
		if mustSync {
			lastSyncTime = time.Now()
		}
		result := make(chan error, 1)
		go func() { result <- m.probeDisk(mustSync) }()
		select {
		case err := <-result:
			m.setFailure(err)
		case <-time.After(diskProbeTimeout):
			m.setFailure(fmt.Errorf("a write to %s has taken over %s", m.Directory, diskProbeTimeout))
			// Only a probe that ends in time clears the failure.
			if err := <-result; err != nil {
				m.setFailure(err)
			}
		}
	}
}

// probeDisk reaches the device only with mustSync, because the page cache accepts a write.
func (m *Monitor) probeDisk(mustSync bool) error {
	if err := disk.CheckFreeSpace(m.FS, m.Directory, minFreeBytes); err != nil {
		return err
	}
	path := filepath.Join(m.Directory, diskProbeFileName)
	if err := disk.WriteFile(m.FS, path, []byte{0}); err != nil {
		return err
	}
	if mustSync {
		if err := disk.SyncPath(m.FS, path); err != nil {
			return err
		}
	}
	return m.FS.RemoveAll(path)
}

// setFailure keeps the first error of a run of failed probes, unless the disk begins or ceases to be full.
func (m *Monitor) setFailure(err error) {
	switch previous := m.GetFailure(); {
	case (err == nil) == (previous == nil) && disk.IsFull(err) == disk.IsFull(previous):
		return
	case err != nil:
		m.Logger.Error("the data directory accepts no writes", "error", err)
	default:
		m.Logger.Info("the data directory accepts writes again")
	}
	m.failure.Store(&err)
	if m.OnChange != nil {
		m.OnChange()
	}
}

// GetFailure returns nil while the probes succeed.
func (m *Monitor) GetFailure() error {
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
