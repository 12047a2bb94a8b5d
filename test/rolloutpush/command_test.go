package rolloutpush_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/labtest"
)

func TestCommandPushesAndRollsOut(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	base, tuned := filepath.Join(t.TempDir(), "base"), filepath.Join(t.TempDir(), "tuned")
	lab.Run(t, "model", "generate", base, "--size", "4MB", "--safetensors")
	lab.Run(t, "model", "generate", tuned, "--from", base, "--drift", "1e-3", "--seed", "2")
	require.Contains(t, lab.Run(t, "rollout", "start", "base", "--push", base, "--chunk-size", "1MB"), "epoch 2")

	arguments := []string{"rollout", "start", "tuned", "--push", tuned, "--base", base, "--stall-timeout", "5m", "--json"}
	lab.Run(t, "lab", "fault", "kill", "origin2")
	var output, errorOutput strings.Builder
	command := lab.NewCommand(t.Context(), arguments...)
	command.Stdout, command.Stderr = &output, &errorOutput
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool {
		return strings.HasSuffix(strings.Split(lab.Run(t, "rollout", "status"), "\n")[0], "waiting until the origins have stored the upload")
	}, labtest.Timeout, 50*time.Millisecond)
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.EqualError(t, command.Wait(), "exit status 1")
	require.Contains(t, errorOutput.String(), "on the wire against base")
	require.Contains(t, output.String(), `"state": "aborted"`)
	require.Contains(t, lab.Run(t, "rollout", "status"), "its push failed: interrupt")
	require.NotContains(t, lab.Run(t, "model", "list"), "tuned")

	lab.Run(t, "lab", "fault", "start", "origin2")
	for range 2 {
		require.Contains(t, lab.Run(t, arguments...), `"epoch": 3`)
	}
}
