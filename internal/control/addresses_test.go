package control_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/keeper"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/node/registration"
)

// moveControl starts a stopped control node with its disk on a new machine. Only its own configuration has the new address.
func (c *cluster) moveControl(index int) {
	name := c.controls[index].Name
	stopped := c.nodes[name]
	stopped.Close()
	c.controls = slices.Clone(c.controls)
	c.controls[index] = c.newNode(name, core.RoleControl)
	c.nodes[name].Config.DataDir, c.nodes[name].Config.Address = stopped.Config.DataDir, c.controls[index].Address
	c.startControl(name)
}

func (c *cluster) findLeaderIndex() int {
	leader := core.NodeName(c.getStatus().GetLeader())
	return slices.IndexFunc(c.controls, func(control core.Member) bool { return control.Name == leader })
}

func requireLeaseFor(t *testing.T, router *keeper.Keeper, duration time.Duration) {
	t.Helper()
	for range duration / time.Second {
		time.Sleep(time.Second)
		_, err := router.Admit(core.DefaultCohort)
		require.NoError(t, err)
	}
}

func TestMovedControlNodeVotesAndLeadsBeforeItIsRegistered(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		c.rollOut("v1")
		leaderIndex := c.findLeaderIndex()
		movedIndex, staleControls := (leaderIndex+1)%3, c.controls
		c.stops[c.controls[movedIndex].Name]()
		c.moveControl(movedIndex)
		moved := c.nodes[c.controls[movedIndex].Name]
		c.waitUntil("the moved node votes", func() bool { return moved.CheckReadiness() == nil })

		// The third node misses entries, so only the moved one can succeed the leader.
		third := nodetest.GetHost(c.nodes[c.controls[(leaderIndex+2)%3].Name])
		c.fleet.Network.Partition(third)
		time.Sleep(5 * time.Second)
		c.stops[c.controls[leaderIndex].Name]()
		c.fleet.Network.Heal()
		time.Sleep(15 * time.Second)
		require.Equal(t, movedIndex, c.findLeaderIndex())
		c.waitForAdmission(router, 1, "v1")
		requireLeaseFor(t, router, 30*time.Second)
		_, err := client.New(c.operator.Dialer(), staleControls).GetStatus(t.Context(), &controlv1.GetStatusRequest{})
		require.NoError(t, err)
	})
}

func TestControlNodesThatAllHaveNewAddressesRestartOneByOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		c.rollOut("v1")
		oldNodes := maps.Clone(c.nodes)
		c.controls = slices.Clone(c.controls)
		for index, control := range c.controls {
			c.controls[index] = c.newNode(control.Name, core.RoleControl)
			c.nodes[control.Name].Close()
		}
		for _, control := range c.controls {
			c.stops[control.Name]()
			oldNodes[control.Name].Close()
			config := &c.nodes[control.Name].Config
			config.DataDir, config.Address = oldNodes[control.Name].Config.DataDir, control.Address
			c.reopenNode(control.Name)
			c.startControl(control.Name)
			moved := c.nodes[control.Name]
			c.waitUntil("the moved node votes", func() bool { return moved.CheckReadiness() == nil })
			for _, status := range c.newQuorumClient("operator").ListStatuses(t.Context()) {
				require.Equal(t, consensus.PhaseVoting, status.Phase, status.Node.Name)
			}
			nodetest.Start(t, func(ctx context.Context) error {
				return registration.Maintain(ctx, moved, control, func() error { <-ctx.Done(); return nil })
			})
			requireLeaseFor(t, router, 15*time.Second)
		}
	})
}

func TestFleetUsesTheConfiguredAddressOfASoleMovedControlNode(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.startRouter()
		c.rollOut("v1")
		c.stops["router"]()
		c.stops["control-0"]()
		c.moveControl(0)
		c.reopenNode("router")
		c.operator = client.New(c.operator.Dialer(), c.controls)
		router := c.startRouter()
		c.waitForAdmission(router, 1, "v1")
		requireLeaseFor(t, router, 30*time.Second)

		nodetest.Start(t, func(ctx context.Context) error {
			return registration.Maintain(ctx, c.nodes["control-0"], c.controls[0], func() error { <-ctx.Done(); return nil })
		})
		c.waitUntil("the node has registered its address", func() bool { return c.nodes["control-0"].IsRegisteredAs(c.controls[0]) })
	})
}

func TestRemovedLeaderGrantsLeasesWhileTheGroupNeedsIt(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		c.rollOut("v1")
		leaderIndex := c.findLeaderIndex()
		c.stops[c.controls[(leaderIndex+1)%3].Name]()
		time.Sleep(5 * time.Second)
		removal := &controlv1.RemoveNode{Name: string(c.controls[leaderIndex].Name)}
		_, err := c.operator.Execute(t.Context(), &controlv1.Command{AcceptOutage: true, Operation: &controlv1.Command_RemoveNode{RemoveNode: removal}})
		require.NoError(t, err)
		requireLeaseFor(t, router, 30*time.Second)

		c.operator = client.New(c.operator.Dialer(), slices.Delete(slices.Clone(c.controls), leaderIndex, leaderIndex+1))
		require.Equal(t, removal.GetName(), c.getStatus().GetLeader())
	})
}

func TestRecoveryReachesAWorkerThatKnowsNoRunningControlNode(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		joined := c.newNode("joined", core.RoleWorker)
		joined.SlotCount = 10
		require.NoError(t, c.operator.AddNodes(t.Context(), []core.Member{joined}))
		c.restoreWithLostRevocations("joined")
		c.startRouter()
		controls := c.controls
		c.controls = []core.Member{c.newNode("replaced", core.RoleControl)}
		c.startWatcher("joined")
		c.controls = controls
		nodetest.Start(t, c.nodes["worker"].Serve)
		nodetest.Start(t, c.nodes["joined"].Serve)
		c.requireRevocationsInFirstState()
	})
}

func TestNodeThatStartedInAnOutageRegistersAsSoonAsItEnds(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.stops["control-0"]()
		// The outage ends at another phase of each origin's retries.
		var origins []core.Member
		for index := range 8 {
			member := c.newNode(core.NodeName(fmt.Sprint("origin-", index)), core.RoleOrigin)
			origin := c.nodes[member.Name]
			origin.Config.Controls, origins = c.controls, append(origins, member)
			nodetest.Start(t, func(ctx context.Context) error {
				return registration.Maintain(ctx, origin, member, func() error { <-ctx.Done(); return nil })
			})
			time.Sleep(11 * time.Second)
		}
		time.Sleep(4 * time.Minute)
		c.reopenNode("control-0")
		c.startControl("control-0")
		c.getStatus()
		time.Sleep(3 * time.Second)
		for _, member := range origins {
			require.True(t, c.nodes["control-0"].IsRegisteredAs(member), member.Name)
		}
	})
}

// startOrigin returns once the new origin has registered itself.
func (c *cluster) startOrigin() (*node.Node, core.Member) {
	member := c.newNode("origin", core.RoleOrigin)
	origin := c.nodes["origin"]
	origin.Config.Controls = c.controls
	nodetest.Start(c.t, func(ctx context.Context) error {
		return registration.Maintain(ctx, origin, member, func() error {
			return origin.NewControlClient().WatchDesiredState(ctx, func(desired *controlv1.DesiredState) { origin.ApplyRegistry(desired.GetRegistry()) })
		})
	})
	c.waitUntil("the origin is registered", func() bool { return origin.IsRegisteredAs(member) })
	return origin, member
}

func TestOriginMayReadOnlyTheStatus(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		origin, _ := c.startOrigin()
		for _, control := range c.controls {
			_, err := client.New(origin.Dialer, []core.Member{control}).GetStatus(t.Context(), &controlv1.GetStatusRequest{})
			require.NoError(t, err)
		}
		_, err := client.New(origin.Dialer, c.controls).GetAccess(t.Context())
		require.ErrorContains(t, err, "not permitted")
	})
}

func TestRunningOriginRegistersAgainInARevertedGroup(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.getStatus()
		revert := c.copyControlDisks()
		_, member := c.startOrigin()
		revert()
		_, err := client.New(c.fleet.NewOperatorDialer(), c.controls).Execute(t.Context(), newRevocation("bob"))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.True(t, c.nodes["control-0"].IsRegisteredAs(member))
	})
}

func TestNodeRegistersAgainUntilARegistryShowsItsEntry(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.getStatus()
		revert := c.copyControlDisks()
		member := c.newNode("added", core.RoleRouter)
		c.nodes["added"].Config.Controls = c.controls
		nodetest.Start(t, func(ctx context.Context) error {
			return registration.Maintain(ctx, c.nodes["added"], member, func() error { <-ctx.Done(); return nil })
		})
		isRegistered := func() bool { return c.nodes["control-0"].IsRegisteredAs(member) }
		c.waitUntil("the node is registered", isRegistered)
		revert()
		c.waitUntil("the node is registered again", isRegistered)
	})
}

func TestRunningOriginRegistersAgainAfterARestore(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Run("connected", func(t *testing.T) { checkOriginRegistersAgain(t, false) })
	t.Run("cut off during the recovery", func(t *testing.T) { checkOriginRegistersAgain(t, true) })
}

func checkOriginRegistersAgain(t *testing.T, isCutOff bool) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		c.rollOut("v1")
		backup, _, err := c.newQuorumClient("operator").CreateBackup(t.Context())
		require.NoError(t, err)
		origin, member := c.startOrigin()

		if isCutOff {
			c.fleet.Network.Partition(nodetest.GetHost(origin))
		}
		c.restartControls(c.eraseDisk)
		c.runRecovery(router, backup, 1)
		c.fleet.Network.Heal()
		time.Sleep(time.Minute)
		require.True(t, c.nodes["control-0"].IsRegisteredAs(member))
	})
}

func TestControlNodeThatRestoresABackupWithoutItsEntryRegistersAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.startRouter()
		c.rollOut("v1")
		backup, _, err := c.newQuorumClient("operator").CreateBackup(t.Context())
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		c.replaceOnlyControl()
		desired, err := c.operator.GetDesiredState(t.Context())
		require.NoError(t, err)
		c.stops["control-0"]()
		c.controls = controlapi.ListMembers(desired.GetRegistry(), core.RoleControl)
		member := c.controls[0]
		c.nodes[member.Name].Config.Controls = c.controls
		revert := c.copyControlDisks()
		c.rollOut("v2")
		revert()
		nodetest.Start(t, func(ctx context.Context) error {
			return registration.Maintain(ctx, c.nodes[member.Name], member, func() error { <-ctx.Done(); return nil })
		})
		time.Sleep(15 * time.Second)

		_, err = c.newQuorumClient("operator").Override(t.Context(), backup)
		require.NoError(t, err)
		time.Sleep(10 * time.Minute)
		require.True(t, c.nodes[member.Name].IsRegisteredAs(member))
	})
}

func TestRunningNodeKeepsAnOperatorsChangeToItsEntry(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		_, member := c.startOrigin()
		time.Sleep(time.Second)
		removal := &controlv1.RemoveNode{Name: string(member.Name)}
		_, err := c.operator.Execute(t.Context(), &controlv1.Command{AcceptOutage: true, Operation: &controlv1.Command_RemoveNode{RemoveNode: removal}})
		require.NoError(t, err)
		member.Address = "other:1"
		require.NoError(t, c.operator.AddNodes(t.Context(), []core.Member{member}))
		time.Sleep(6 * time.Minute)
		require.True(t, c.nodes["control-0"].IsRegisteredAs(member))
	})
}
