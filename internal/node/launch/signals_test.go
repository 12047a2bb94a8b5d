package launch

import (
	"context"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// startOrigin runs a node in this process, and returns once it listens.
func startOrigin(t *testing.T) (isListening func() bool) {
	fleet, addresses := nodetest.NewFleet(t), nodetest.ReserveAddresses(t, 2)
	config := DefaultConfig()
	config.Role, config.Node = core.RoleOrigin, node.Config{
		Name: "origin", Site: "east", DataDir: t.TempDir(), Listen: addresses[0],
		TLS:      fleet.Issue(pki.Identity{Name: "origin", Role: core.RoleOrigin, Site: "east"}),
		Controls: []core.Member{{Name: "control", Role: core.RoleControl, Site: "east", Address: addresses[1]}},
	}
	encoded, err := yaml.Marshal(config)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	nodetest.Start(t, func(ctx context.Context) error { return Run(ctx, core.RoleOrigin, path, Dependencies{}) })
	isListening = func() bool {
		conn, err := net.Dial("tcp", addresses[0])
		return err == nil && conn.Close() == nil
	}
	require.Eventually(t, isListening, time.Minute, 10*time.Millisecond)
	return isListening
}

// sendSIGHUP ends the test's process unless that has a handler.
func sendSIGHUP(t *testing.T) {
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	time.Sleep(100 * time.Millisecond) // The signal is delivered asynchronously.
}

func TestNodeSurvivesSIGHUP(t *testing.T) {
	isListening := startOrigin(t)
	sendSIGHUP(t)
	require.True(t, isListening())
}

func TestNodeSurvivesSIGHUPWhileItStarts(t *testing.T) {
	signal.Reset(syscall.SIGHUP) // Earlier tests have installed handlers.
	path := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	result := make(chan error, 1)
	go func() { result <- Run(t.Context(), core.RoleOrigin, path, Dependencies{}) }()
	// OpenFile returns once Run has opened the FIFO, and Run blocks until writer is closed.
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	sendSIGHUP(t)
	require.NoError(t, writer.Close())
	require.ErrorContains(t, <-result, path)
}

func TestNodeSurvivesTheExitOfItsLogReader(t *testing.T) {
	const childVariable = "GULMORA_TEST_HAS_CLOSED_LOG"
	if os.Getenv(childVariable) != "" {
		isListening := startOrigin(t)
		_, err := os.Stderr.WriteString("a log line\n")
		require.ErrorIs(t, err, syscall.EPIPE)
		require.True(t, isListening())
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	output, err := child.Output()
	require.NoError(t, err, "%s", output)
}
