package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestRevocationOutlastsAFailedWriteAndARestart(t *testing.T) {
	worker, _ := nodetest.NewFleet(t).NewNode("worker", core.RoleWorker, "east")
	registry := &controlv1.Registry{LogIndex: 7, Access: &controlv1.Access{Credentials: []*controlv1.Credential{{Name: "alice", Generation: 7}}}}
	require.NoError(t, os.RemoveAll(worker.Config.DataDir))
	worker.ApplyRegistry(registry)
	require.NoError(t, os.Mkdir(worker.Config.DataDir, 0o700))
	worker.ApplyRegistry(registry)
	worker.Close()

	restarted, err := node.New(worker.Config, core.RoleWorker, t.Output())
	require.NoError(t, err)
	defer restarted.Close()
	require.ErrorContains(t, restarted.Credentials.CheckRevocation(pki.Identity{Name: "alice", Role: core.RoleOperator}), "revoked")
}
