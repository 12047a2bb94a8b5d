package worker

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/provision"
)

// mountReadOnly runs the rest of its arguments with $0 read-only.
const mountReadOnly = `mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"`

func TestWorkerServesFromAReadOnlyDiskAndIgnoresSIGHUP(t *testing.T) {
	wrapper := []string{"--map-root-user", "--mount", "sh", "-c", mountReadOnly}
	if output, err := exec.CommandContext(t.Context(), "unshare", append(wrapper, t.TempDir(), "true")...).CombinedOutput(); err != nil {
		t.Skipf("cannot create a mount namespace: %v: %s", err, output)
	}
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	workers, err := lab.FindNodes("site2-worker1")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilReady(ctx, workers))
	lab.Run(t, "lab", "fault", "kill", string(workers[0].Name))

	command := exec.CommandContext(ctx, "unshare", append(wrapper, workers[0].DataDir, labtest.BuildExecutable(t), "worker", "--config", filepath.Join(filepath.Dir(workers[0].DataDir), provision.ConfigFile))...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	require.NoError(t, cluster.WaitUntilReady(ctx, workers))
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	require.NoError(t, cluster.WaitUntilReady(ctx, workers))
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait(), "the worker did not survive until SIGINT")
}
