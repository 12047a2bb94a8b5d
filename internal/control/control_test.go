package control_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestCommittedEpochSurvivesLossOfMinority(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCluster(t, 5, func(t *testing.T, c *cluster) {
		keeper := c.startRouter()
		c.rollOut("v1")
		c.rollOut("v2")
		for range 2 {
			c.stops[core.NodeName(c.getStatus().GetLeader())]()
		}
		require.EqualValues(t, 2, c.getStatus().GetEpoch())

		rollback, err := c.operator.UndoRollout(t.Context(), "", nil)
		require.NoError(t, err)
		c.waitUntilActive(rollback)
		c.waitForAdmission(keeper, 3, "v1")
		history, err := c.operator.GetHistory(t.Context())
		require.NoError(t, err)
		require.Len(t, history, 3)
		require.Equal(t, "operator", history[2].GetStarted().GetActor())
		require.EqualValues(t, 10, history[2].GetShares()[0].GetVerifiedSlots())
	})
}

func TestWholeGroupRestartsFromDisk(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		keeper := c.startRouter()
		c.rollOut("v1")
		c.waitForAdmission(keeper, 1, "v1")
		for _, member := range c.controls {
			c.stops[member.Name]()
			c.reopenNode(member.Name)
		}
		c.waitUntil("the lease lapses", func() bool {
			_, err := keeper.Admit(core.DefaultCohort)
			return err != nil
		})
		for _, member := range c.controls {
			c.startControl(member.Name)
		}
		c.waitForAdmission(keeper, 1, "v1")
		require.EqualValues(t, 2, c.rollOut("v2").GetEpoch())
	})
}

func TestRouterRenewsThroughFollowerWhenLeaderIsUnreachable(t *testing.T) {
	runWithCluster(t, 3, func(_ *testing.T, c *cluster) {
		leader := c.nodes[core.NodeName(c.getStatus().GetLeader())]
		c.fleet.Network.Block(nodetest.GetHost(c.nodes["router"]), nodetest.GetHost(leader))

		keeper := c.startRouter()
		c.rollOut("v1")
		c.waitForAdmission(keeper, 1, "v1")
	})
}

func (c *cluster) replaceOnlyControl() {
	replacement := c.newNode("replacement", core.RoleControl)
	require.NoError(c.t, c.operator.AddNodes(c.t.Context(), []core.Member{replacement}))
	c.startControl(replacement.Name)
	c.waitUntil("the new control node votes", func() bool { return c.nodes[replacement.Name].CheckReadiness() == nil })
	// control-0 can leave before it answers, and the retry must then reach its successor.
	c.operator = client.New(c.fleet.NewOperatorDialer(), []core.Member{c.controls[0], replacement})
	require.NoError(c.t, c.operator.RemoveNode(c.t.Context(), "control-0"))
	c.operator = client.New(c.fleet.NewOperatorDialer(), []core.Member{replacement})
	c.waitUntil("the removed control node leaves", func() bool {
		return c.getStatus().GetLeader() == "replacement" && c.nodes["control-0"].CheckReadiness() != nil
	})
}

func TestRouterFollowsReplacementOfEveryControlNode(t *testing.T) {
	runWithCluster(t, 1, func(_ *testing.T, c *cluster) {
		keeper := c.startRouter()
		c.rollOut("v1")
		time.Sleep(2 * time.Second) // The router's watch, which was refused before the election, reconnects.
		c.replaceOnlyControl()
		c.rollOut("v2")
		c.stops["control-0"]()

		c.rollOut("v3")
		c.waitForAdmission(keeper, 3, "v3")
	})
}

func TestRouterThatMissedReplacementOfEveryControlNodeGetsALease(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.replaceOnlyControl()
		c.stops["control-0"]()

		keeper := c.startRouter()
		nodetest.Start(t, c.nodes["router"].Serve)
		c.rollOut("v1")
		c.waitForAdmission(keeper, 1, "v1")
	})
}

func TestRouterReleasesLeaseOnShutdown(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		keeper := c.startRouter()
		c.rollOut("v1")
		c.waitForAdmission(keeper, 1, "v1")
		c.stops["router"]()

		_, err := keeper.Admit(core.DefaultCohort)
		require.ErrorIs(t, err, lease.ErrNoLease)
		require.False(t, c.getStatus().GetSites()[0].GetLive())
		require.FileExists(t, filepath.Join(c.nodes["router"].Config.DataDir, "epoch.json"))
	})
}

func TestWorkerReadsAndWatchesDesiredState(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		client := client.New(c.nodes["worker"].Dialer, c.controls)
		states := make(chan *controlv1.DesiredState, 16)
		nodetest.Start(t, func(ctx context.Context) error {
			return client.WatchDesiredState(ctx, func(desired *controlv1.DesiredState) { states <- desired })
		})
		require.NoError(t, c.operator.RegisterVersion(t.Context(), "v1", core.Digest{1}, 1))
		_, err := c.operator.StartRollout(t.Context(), "v1", &controlv1.RolloutOptions{SiteBandwidthLimit: 7})
		require.NoError(t, err)

		c.waitUntil("the target is pushed with the registry", func() bool {
			desired := <-states
			return desired.GetSiteBandwidthLimit() == 7 && len(desired.GetRegistry().GetMembers()) == 5
		})
		c.waitUntil("a poll returns the target", func() bool {
			desired, _ := client.GetDesiredState(t.Context())
			return desired.GetTarget().GetName() == "v1"
		})
	})
}

func TestInvalidRequestsAreRefusedAndChangeNothing(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		workerClient := client.New(c.nodes["worker"].Dialer, c.controls)
		c.waitUntil("the first leader has logged the TTL limit, which is a change", func() bool {
			desired, _ := workerClient.GetDesiredState(t.Context())
			return desired.GetTtlLimit() != nil
		})
		changeIndex := c.getStatus().GetChangeIndex()
		renewAs := func(name core.NodeName, renewal *controlv1.Renewal) error {
			service := controlv1connect.NewNodeServiceClient(c.nodes[name].Dialer.HTTPClient(c.controls[0]))
			_, err := service.Renew(t.Context(), connect.NewRequest(&controlv1.RenewRequest{Renewal: renewal}))
			return err
		}
		drainAs := func(name core.NodeName) error {
			drain := &controlv1.Command{Operation: &controlv1.Command_DrainSite{DrainSite: &controlv1.DrainSite{Name: "east", Drained: true}}}
			_, err := client.New(c.nodes[name].Dialer, c.controls).Execute(t.Context(), drain)
			return err
		}
		_, emptyCommandErr := c.operator.Execute(t.Context(), &controlv1.Command{})
		_, oversizedErr := c.operator.AbortRollout(t.Context(), strings.Repeat("x", controlapi.MaxMessageBytes))
		oversizedRenewal := &controlv1.Renewal{Incarnation: 1, Capacity: &controlv1.SiteCapacity{Digest: make([]byte, 2048)}}

		for name, test := range map[string]struct {
			err          error
			expectedCode connect.Code
			expectedText string
		}{
			"command from a worker": {drainAs("worker"), connect.CodePermissionDenied, "not permitted"},
			"command from a router": {drainAs("router"), connect.CodePermissionDenied, "not permitted"},
			"renewal from a worker": {renewAs("worker", &controlv1.Renewal{Router: "router", Incarnation: 1}), connect.CodePermissionDenied, "not permitted"},
			"empty renewal":         {renewAs("router", nil), connect.CodeInvalidArgument, "nonzero incarnation"},
			"oversized renewal":     {renewAs("router", oversizedRenewal), connect.CodeInvalidArgument, "at most 1024 bytes"},
			"empty command":         {emptyCommandErr, connect.CodeFailedPrecondition, "no operation"},
			"oversized command":     {oversizedErr, connect.CodeResourceExhausted, "4194304"},
			"path as a name":        {c.operator.RegisterVersion(t.Context(), "../v1", core.Digest{1}, 1), connect.CodeFailedPrecondition, `"../v1"`},
		} {
			require.Equal(t, test.expectedCode, connect.CodeOf(test.err), "%s: %v", name, test.err)
			require.ErrorContains(t, test.err, test.expectedText, name)
		}
		status := c.getStatus()
		require.Equal(t, changeIndex, status.GetChangeIndex())
		require.False(t, status.GetSites()[0].GetLive())
	})
}

func TestLeaderExportsFleetMetrics(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.startRouter()
		c.rollOut("v1")
		require.EqualValues(t, 1, readMetric(t, c.nodes["control-0"], "gulmora_control_epoch"))
		require.EqualValues(t, 10, readMetric(t, c.nodes["control-0"], "gulmora_control_site_registered_slots"))
	})
}
