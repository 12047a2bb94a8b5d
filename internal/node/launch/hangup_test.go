package launch

import (
	"context"
	"net"
	"os"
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

// Without a handler, the signal ends the test's process.
func TestNodeSurvivesSIGHUP(t *testing.T) {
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
	isListening := func() bool {
		conn, err := net.Dial("tcp", addresses[0])
		return err == nil && conn.Close() == nil
	}
	require.Eventually(t, isListening, time.Minute, 10*time.Millisecond)

	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	time.Sleep(100 * time.Millisecond) // The signal is delivered asynchronously.
	require.True(t, isListening())
}
