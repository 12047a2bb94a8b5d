package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
)

// Node b cannot tell its reboot from a restored disk, which may lack a change that it has confirmed.
func TestRebootedNodeElectsNoLeaderWhileAnotherIsDown(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.commitValue("x")
	cluster.killNodes("c")
	cluster.startNodes("b")
	cluster.runFor(time.Minute)
	require.Nil(t, cluster.findLeader())
}

func TestOverrideBehindAPartitionLeavesOneLeader(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.partition("c")
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["c"].Override(OverrideRequest{}))
	cluster.runFor(time.Minute)
	expectedfailure.Run(t, "B137", func(t require.TestingT) {
		require.False(t, cluster.getStatus("a").IsLeader && cluster.getStatus("c").IsLeader)
	})
}
