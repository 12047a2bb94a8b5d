package diskmonitor

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
)

func TestDiskMonitorReportsAFullOrUnwritableDirectoryUntilItIsRepaired(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		fileSystem, directory, changed := faultdisk.New(), t.TempDir(), wakeup.NewSignal()
		probePath := filepath.Join(directory, diskProbeFileName)
		require.NoError(t, os.Mkdir(probePath, 0o755))
		monitor := &Monitor{FS: fileSystem, Directory: directory, Logger: slog.New(slog.DiscardHandler), OnChange: changed.Notify}
		go monitor.Run(t.Context())
		<-changed
		require.ErrorContains(t, monitor.GetFailure(), probePath)
		require.NoError(t, os.Remove(probePath))
		<-changed
		require.NoError(t, monitor.GetFailure())
		fileSystem.SetFaults(faultdisk.Faults{Full: true})
		time.Sleep(2 * diskProbeInterval)
		require.ErrorContains(t, monitor.GetFailure(), "not enough disk space")
	})
}

func TestDiskMonitorReportsAHungWriteUntilItEnds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		fileSystem := faultdisk.New()
		fileSystem.SetFaults(faultdisk.Faults{Full: true})
		monitor := &Monitor{FS: fileSystem, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		go monitor.Run(t.Context())
		time.Sleep(time.Second)
		fileSystem.SetFaults(faultdisk.Faults{WriteDelay: time.Hour})
		time.Sleep(diskProbeInterval + diskProbeTimeout)
		require.ErrorContains(t, monitor.GetFailure(), "has taken over 10s")
		fileSystem.SetFaults(faultdisk.Faults{})
		time.Sleep(time.Hour + diskProbeInterval)
		require.NoError(t, monitor.GetFailure())
	})
}

func TestDiskMonitorReportsAHungOrFailedFsyncUntilItIsRepaired(t *testing.T) {
	for expected, faults := range map[string]faultdisk.Faults{"has taken over 10s": {SyncDelay: time.Minute}, "input/output error": {FailSync: true}} {
		t.Run(expected, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				fileSystem := faultdisk.New()
				monitor := &Monitor{FS: fileSystem, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
				go monitor.Run(t.Context())
				time.Sleep(time.Second)
				fileSystem.SetFaults(faults)
				time.Sleep(35 * time.Second)
				for range 180 {
					require.ErrorContains(t, monitor.GetFailure(), expected)
					time.Sleep(time.Second)
				}
				fileSystem.SetFaults(faultdisk.Faults{})
				time.Sleep(2 * time.Minute)
				require.NoError(t, monitor.GetFailure())
			})
		})
	}
}
