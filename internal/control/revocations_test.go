package control_test

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

var lostRevocations = &controlv1.Access{
	Credentials: []*controlv1.Credential{{Name: "bob", Generation: 7}},
	ApiKeys:     &controlv1.ApiKeySet{RevokedSha256: [][]byte{[]byte("digest")}},
}

// restoreWithLostRevocations restores a backup on empty control disks. Only the node called source knows lostRevocations.
func (c *cluster) restoreWithLostRevocations(source core.NodeName) {
	c.getStatus()
	quorum := consensus.Client{Dialer: c.operator.Dialer(), Controls: c.controls}
	backup, _, err := quorum.CreateBackup(c.t.Context())
	require.NoError(c.t, err)
	c.restartControls(c.eraseDisk)
	c.nodes[source].Revocations.Add(lostRevocations)
	time.Sleep(5 * time.Second)
	_, err = quorum.Override(c.t.Context(), backup)
	require.NoError(c.t, err)
}

// startWatcher makes a node watch the control group, and report an empty epoch record.
func (c *cluster) startWatcher(name core.NodeName) {
	host := c.nodes[name]
	host.Config.Controls = c.controls
	control := host.NewControlClient()
	control.GetEpochRecord = func() *controlv1.EpochRecord { return &controlv1.EpochRecord{} }
	nodetest.Start(c.t, func(ctx context.Context) error {
		return control.WatchDesiredState(ctx, func(*controlv1.DesiredState) {})
	})
}

func (c *cluster) requireRevocationsInFirstState() {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	var first *controlv1.DesiredState
	require.NoError(c.t, c.operator.WatchDesiredState(ctx, func(desired *controlv1.DesiredState) {
		if first == nil {
			first = desired
		}
		cancel()
	}))
	require.NotNil(c.t, first, "the recovery has not ended")
	missing := controlapi.SubtractRevocations(lostRevocations, first.GetRegistry().GetAccess())
	require.Empty(c.t, missing.GetCredentials())
	require.Empty(c.t, missing.GetApiKeys().GetRevokedSha256())
}

func TestFirstStateAfterARestoreHasTheRevocationsOfAnyNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, source := range []core.NodeName{"worker", "router", "origin", "control-0", "control-1", "control-2", "unregistered"} {
		t.Run(string(source), func(t *testing.T) {
			runWithCluster(t, 3, func(t *testing.T, c *cluster) {
				origin, originMember := c.fleet.NewNode("origin", core.RoleOrigin, "remote")
				c.nodes["origin"] = origin
				c.fleet.Network.SetLink("east", "remote", memnet.Link{Latency: 600 * time.Millisecond})
				require.NoError(t, c.operator.AddNodes(t.Context(), []core.Member{originMember}))
				c.newNode("unregistered", core.RoleWorker)
				c.restoreWithLostRevocations(source)
				c.startRouter()
				c.startWatcher("worker")
				c.startWatcher("unregistered")
				for _, name := range []core.NodeName{"worker", "router", "origin", "unregistered"} {
					nodetest.Start(t, c.nodes[name].Serve)
				}
				c.requireRevocationsInFirstState()
			})
		})
	}
}

func TestRecoveryWaitsAcrossALeaderChangeForTheRevocationsOfASlowWorker(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		c.restoreWithLostRevocations("worker")
		c.startRouter()
		c.startWatcher("worker")
		time.Sleep(time.Minute)
		require.Contains(t, c.getStatus().GetRecovery(), "workers worker:")

		firstLeader := core.NodeName(c.getStatus().GetLeader())
		c.stops[firstLeader]()
		c.reopenNode(firstLeader)
		c.startControl(firstLeader)
		time.Sleep(time.Minute)
		require.NotEqual(t, string(firstLeader), c.getStatus().GetLeader())
		require.Contains(t, c.getStatus().GetRecovery(), "workers worker:")

		nodetest.Start(t, c.nodes["worker"].Serve)
		c.requireRevocationsInFirstState()
	})
}

func TestLeaderAcceptsARenewalWithTheLargestRegistryAndKeySet(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.getStatus()
		name, digest := strings.Repeat("x", 63), make([]byte, sha256.Size)
		member := &controlv1.Member{Name: name, Role: "worker", Site: name, Address: strings.Repeat("x", 259), Slots: 256, KeySha256: digest}
		keySet := &controlv1.ApiKeySet{
			Keys:          slices.Repeat([]*controlv1.ApiKey{{Name: name, Sha256: digest}}, controlapi.MaxKeyCount),
			RevokedSha256: slices.Repeat([][]byte{digest}, controlapi.MaxKeyCount),
		}
		_, err := client.New(c.nodes["router"].Dialer, c.controls).Renew(t.Context(), &controlv1.RenewRequest{
			Renewal:          &controlv1.Renewal{Incarnation: 1, ClusterVersion: core.LatestClusterVersion},
			RecordedRegistry: &controlv1.Registry{Members: slices.Repeat([]*controlv1.Member{member}, state.MaxMemberCount)},
			Access:           &controlv1.Access{ApiKeys: keySet},
		})
		require.NoError(t, err)
	})
}

func TestRecoveryWaitsForAnOriginIfEveryRouterAndWorkerRestarted(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		require.NoError(t, c.operator.AddNodes(t.Context(), []core.Member{c.newNode("origin", core.RoleOrigin)}))
		c.restoreWithLostRevocations("origin")
		c.startRouter()
		c.startWatcher("worker")
		nodetest.Start(t, c.nodes["router"].Serve)
		nodetest.Start(t, c.nodes["worker"].Serve)
		time.Sleep(time.Minute)
		require.Contains(t, c.getStatus().GetRecovery(), "origins origin:")

		nodetest.Start(t, c.nodes["origin"].Serve)
		c.requireRevocationsInFirstState()
	})
}
