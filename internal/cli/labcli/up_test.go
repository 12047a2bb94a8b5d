package labcli

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func waitUntilRefused(ctx context.Context, t *testing.T, nodes ...clusterfile.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, cluster.WaitUntil(ctx, func() error {
			connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", node.Address)
			if err == nil {
				return errors.Join(errors.New(string(node.Name)+" still listens"), connection.Close())
			}
			if errors.Is(err, syscall.ECONNREFUSED) {
				return nil
			}
			return err
		}))
	}
}

func TestUpFaultStopAndResume(t *testing.T) {
	executable, directory := labtest.BuildExecutable(t), t.TempDir()
	clusterPath := filepath.Join(directory, clusterfile.Name)
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	t.Setenv("GULMORA_CLUSTER", clusterPath)
	runCommand := func(expectedStatus int, arguments ...string) string {
		command := exec.CommandContext(ctx, executable, arguments...)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "gulmora %v: %s", arguments, output)
		return string(output)
	}
	startLab := func(flags ...string) (supervisor *exec.Cmd, file *clusterfile.File) {
		supervisor = exec.CommandContext(ctx, executable, append([]string{"lab", "up", "--dir", directory}, flags...)...)
		supervisor.Stderr = os.Stderr
		require.NoError(t, supervisor.Start())
		require.NoError(t, cluster.WaitUntil(ctx, func() (err error) {
			file, err = clusterfile.Load(clusterPath)
			return err
		}))
		return supervisor, file
	}

	runCommand(2, "lab", "up", "--dir", directory, "--sites", "0")
	supervisor, file := startLab("--sites", "2", "--workers", "1", "--routers", "1", "--controls", "1")
	require.Contains(t, runCommand(1, "lab", "up", "--dir", directory), "may still be running")
	require.Contains(t, runCommand(1, "lab", "fault", "kill", "site9"), "neither a node")
	worker := file.Nodes[len(file.Nodes)-1]
	runCommand(0, "lab", "fault", "kill", string(worker.Site))
	waitUntilRefused(ctx, t, worker)
	runCommand(0, "lab", "fault", "start", string(worker.Site))
	require.NoError(t, cluster.WaitUntilReady(ctx, file.Nodes))

	require.NoError(t, supervisor.Process.Signal(syscall.SIGTERM))
	require.NoError(t, supervisor.Wait())
	waitUntilRefused(ctx, t, file.Nodes...)
	require.NoFileExists(t, clusterPath)

	require.Contains(t, runCommand(1, "lab", "up", "--dir", directory, "--workers", "2"), "other nodes")
	supervisor, resumed := startLab("--empty")
	require.Equal(t, file.APIKey, resumed.APIKey)
	require.Equal(t, file.Nodes, resumed.Nodes)
	require.Contains(t, runCommand(0, "status", "--json"), `"version": "initial"`)

	// Running and paused nodes both end when the supervisor is killed.
	runCommand(0, "lab", "fault", "pause", string(worker.Name))
	require.NoError(t, supervisor.Process.Kill())
	require.Error(t, supervisor.Wait())
	waitUntilRefused(ctx, t, file.Nodes...)
	require.NoError(t, os.RemoveAll(filepath.Dir(resumed.LabSocket)))
}
