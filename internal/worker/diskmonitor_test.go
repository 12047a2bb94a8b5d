package worker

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
		fileSystem, directory := faultdisk.New(), t.TempDir()
		probePath := filepath.Join(directory, diskProbeFileName)
		require.NoError(t, os.Mkdir(probePath, 0o755))
		monitor := &diskMonitor{fileSystem: fileSystem, directory: directory, changed: wakeup.NewSignal(), logger: slog.New(slog.DiscardHandler)}
		go monitor.run(t.Context())
		<-monitor.changed
		require.Contains(t, monitor.getFailure(), probePath)
		require.NoError(t, os.Remove(probePath))
		<-monitor.changed
		require.Empty(t, monitor.getFailure())
		fileSystem.SetFaults(faultdisk.Faults{Full: true})
		time.Sleep(2 * diskProbeInterval)
		require.Contains(t, monitor.getFailure(), "not enough disk space")
	})
}
