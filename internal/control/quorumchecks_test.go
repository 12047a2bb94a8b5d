package control_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/keeper"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func newRevocation(admin string) *controlv1.Command {
	return &controlv1.Command{Operation: &controlv1.Command_RevokeCredential{RevokeCredential: &controlv1.RevokeCredential{Name: admin}}}
}

func (c *cluster) newQuorumClient(admin core.NodeName) consensus.Client {
	return consensus.Client{Dialer: c.fleet.NewDialer(pki.Identity{Name: admin, Role: core.RoleOperator}), Controls: c.controls}
}

// newCutOffClient returns the client of an admin whose machine does not reach the control nodes in hidden.
func (c *cluster) newCutOffClient(admin core.NodeName, hidden []core.Member) consensus.Client {
	machine, _ := c.fleet.NewNode(admin, core.RoleOperator, "east")
	for _, member := range hidden {
		c.fleet.Network.Block(nodetest.GetHost(machine), nodetest.GetHost(c.nodes[member.Name]))
	}
	return consensus.Client{Dialer: machine.Dialer, Controls: c.controls}
}

// isolateControl drops all traffic between the control node called name and the other nodes.
func (c *cluster) isolateControl(name core.NodeName) {
	for otherName, other := range c.nodes {
		if otherName != name {
			c.fleet.Network.Block(nodetest.GetHost(other), nodetest.GetHost(c.nodes[name]))
			c.fleet.Network.Block(nodetest.GetHost(c.nodes[name]), nodetest.GetHost(other))
		}
	}
}

// restartControls stops every control node, calls editDisk with each data directory, and starts them again.
func (c *cluster) restartControls(editDisk func(directory string)) {
	for _, member := range c.controls {
		c.stops[member.Name]()
	}
	for _, member := range c.controls {
		editDisk(c.nodes[member.Name].Config.DataDir)
		c.reopenNode(member.Name)
		c.startControl(member.Name)
	}
}

func (c *cluster) eraseDisk(directory string) { require.NoError(c.t, os.RemoveAll(directory)) }

// copyControlDisks returns the function that restarts the control nodes with the copies.
func (c *cluster) copyControlDisks() (revert func()) {
	copies := map[string]string{}
	c.restartControls(func(directory string) {
		copies[directory] = c.t.TempDir()
		require.NoError(c.t, os.CopyFS(copies[directory], os.DirFS(directory)))
	})
	return func() {
		c.restartControls(func(directory string) {
			c.eraseDisk(directory)
			require.NoError(c.t, os.CopyFS(directory, os.DirFS(copies[directory])))
		})
	}
}

// revokeBob also gives the revocation to the router's node, as the router role does.
func (c *cluster) revokeBob() {
	_, err := c.operator.Execute(c.t.Context(), newRevocation("bob"))
	require.NoError(c.t, err)
	access, err := c.operator.GetAccess(c.t.Context())
	require.NoError(c.t, err)
	c.nodes["router"].Revocations.Add(access)
	time.Sleep(time.Second)
}

func TestRevertedGroupRefusesCommandsAndBackups(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		nodetest.Start(t, c.nodes["router"].Serve)
		c.rollOut("v1")
		quorum, revert := c.newQuorumClient("operator"), c.copyControlDisks()
		c.revokeBob()
		revert()

		// Both calls begin before the election.
		backupErrors := make(chan error)
		go func() {
			_, _, err := quorum.CreateBackup(t.Context())
			backupErrors <- err
		}()
		_, err := client.New(c.newQuorumClient("bob").Dialer, c.controls).Execute(t.Context(), newRevocation("alice"))
		require.ErrorContains(t, <-backupErrors, "control_state_lost")
		require.ErrorContains(t, err, "control_state_lost")
		_, err = c.newQuorumClient("bob").Override(t.Context(), nil)
		require.ErrorContains(t, err, "revoked")

		c.runRecovery(router, nil, 1)
		_, _, err = quorum.CreateBackup(t.Context())
		require.NoError(t, err)
	})
}

func TestBackupReplacesOnlyOneWhoseHistoryItContinues(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		createBackup := func() []byte {
			backup, _, err := c.newQuorumClient("operator").CreateBackup(t.Context())
			require.NoError(t, err)
			return backup
		}
		first, revert := createBackup(), c.copyControlDisks()
		c.revokeBob()
		second := createBackup()
		require.NoError(t, control.CheckBackupReplacement(first, second))
		require.NoError(t, control.CheckBackupReplacement([]byte("not a backup"), second))

		revert() // No router runs, so the group cannot detect the loss.
		require.Error(t, control.CheckBackupReplacement(second, createBackup()))
		for range 20 {
			_, err := c.operator.Execute(t.Context(), newRevocation("alice"))
			require.NoError(t, err)
		}
		require.ErrorContains(t, control.CheckBackupReplacement(second, createBackup()), "which the control group lost")
	})
}

func TestEmptyControlNodesRefuseTheRestoreOfARevokedAdmin(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		c.startRouter()
		nodetest.Start(t, c.nodes["router"].Serve)
		backup, _, err := c.newQuorumClient("bob").CreateBackup(t.Context())
		require.NoError(t, err)
		c.revokeBob()
		c.restartControls(c.eraseDisk)
		_, err = c.newQuorumClient("bob").Override(t.Context(), backup)
		require.ErrorContains(t, err, "node router reports that the certificate of")
		_, err = c.newQuorumClient("operator").Override(t.Context(), backup)
		require.NoError(t, err)
	})
}

func TestOverrideOfARevokedAdminOnACutOffNodeChangesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		nodetest.Start(t, c.nodes["router"].Serve)
		c.rollOut("v1")
		c.isolateControl(c.controls[2].Name)
		c.revokeBob()
		time.Sleep(10 * time.Second)
		bob := c.newQuorumClient("bob")
		_, _, err := bob.CreateBackup(t.Context())
		require.ErrorContains(t, err, "revoked")
		_, err = bob.Override(t.Context(), nil)
		require.ErrorContains(t, err, "revoked")

		// No node that this client asks can know of the revocation.
		_, err = c.newCutOffClient("bob", c.controls[:2]).Override(t.Context(), nil)
		require.NoError(t, err)
		c.fleet.Network.Heal()
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			admission, err := router.Admit(core.DefaultCohort)
			require.NoError(t, err)
			require.EqualValues(t, 1, admission.Epoch)
		}
		for _, status := range c.newQuorumClient("operator").ListStatuses(t.Context()) {
			require.EqualValues(t, 1, status.Generation, status.Node.Name)
			require.Empty(t, status.Reason, status.Node.Name)
		}
		access, err := c.operator.GetAccess(t.Context())
		require.NoError(t, err)
		require.Positive(t, controlapi.FindCredential(access, "bob").GetGeneration())
	})
}

func TestRestoreOfAnotherFleetsBackupIsRefused(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		serveAndBackUp := func(c *cluster) []byte {
			c.startRouter()
			c.rollOut("v1")
			backup, _, err := c.newQuorumClient("operator").CreateBackup(t.Context())
			require.NoError(t, err)
			return backup
		}
		ownBackup, foreignBackup := serveAndBackUp(c), serveAndBackUp(startCluster(t, c.fleet, 1))
		c.restartControls(c.eraseDisk)
		time.Sleep(2 * time.Second)
		_, err := c.newQuorumClient("operator").Override(t.Context(), foreignBackup)
		require.ErrorContains(t, err, "with this fleet's backup")
		_, err = c.newQuorumClient("operator").Override(t.Context(), ownBackup)
		require.NoError(t, err)
	})
}

func TestOverrideIsRefusedWhileARouterGetsLeases(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		nodetest.Start(t, c.nodes["router"].Serve)
		c.rollOut("v1")
		majority, cutOff := c.controls[:2], nodetest.GetHost(c.nodes[c.controls[2].Name])
		for _, member := range majority {
			c.fleet.Network.Block(nodetest.GetHost(c.nodes[member.Name]), cutOff)
			c.fleet.Network.Block(cutOff, nodetest.GetHost(c.nodes[member.Name]))
		}
		time.Sleep(15 * time.Second)
		_, err := c.newCutOffClient("alice", majority).Override(t.Context(), nil)
		require.ErrorContains(t, err, "router router still gets leases")

		for _, member := range majority {
			c.stops[member.Name]()
		}
		c.runRecovery(router, nil, 1)
	})
}

func TestOverrideIsRefusedWhileARouterThatOnlyTheOperatorReachesGetsLeases(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		c.startRouter()
		nodetest.Start(t, c.nodes["router"].Serve)
		c.rollOut("v1")
		desired, err := c.operator.GetDesiredState(t.Context())
		require.NoError(t, err)
		c.isolateControl(c.controls[2].Name)
		time.Sleep(15 * time.Second)
		operator := c.newCutOffClient("alice", c.controls[:2])
		operator.Routers = controlapi.ListMembers(desired.GetRegistry(), core.RoleRouter)
		_, err = operator.Override(t.Context(), nil)
		require.ErrorContains(t, err, "router router still gets leases")

		for _, member := range c.controls[:2] {
			c.stops[member.Name]()
		}
		_, err = operator.Override(t.Context(), nil)
		require.NoError(t, err)
	})
}

// offsetClock has a wall clock that is ahead by offset.
type offsetClock struct {
	clock.Clock
	offset time.Duration
}

func (c offsetClock) Now() clock.Reading {
	now := c.Clock.Now()
	now.Wall = now.Wall.Add(c.offset)
	return now
}

func TestRestoreOnAClockBehindAnEarlierRestore(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		nodetest.Start(t, c.nodes["router"].Serve)
		c.rollOut("v1")
		name := c.controls[0].Name
		backup, _, err := c.newQuorumClient("operator").CreateBackup(t.Context())
		require.NoError(t, err)
		correctClock := c.nodes[name].Clock
		epoch := core.Epoch(1)
		for _, offset := range []time.Duration{24 * time.Hour, 0} {
			c.nodes[name].Config.Clock = offsetClock{correctClock, offset}
			c.restartControls(c.eraseDisk)
			epoch = c.runRecovery(router, backup, epoch)
		}
	})
}

func TestQuorumCommandsAskTheControlNodesThatTheClusterFileLacks(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *cluster) {
		c.getStatus()
		c.isolateControl(c.controls[2].Name)
		time.Sleep(15 * time.Second)
		quorum := c.newQuorumClient("operator")
		quorum.Controls = c.controls[2:]
		require.Len(t, quorum.ListStatuses(t.Context()), 3)
		_, source, err := quorum.CreateBackup(t.Context())
		require.NoError(t, err)
		require.NotEqual(t, c.controls[2].Name, source)
		_, err = quorum.Override(t.Context(), nil)
		require.ErrorContains(t, err, "the quorum is not lost")
	})
}

// runRecovery overrides, or restores backup, and returns the epoch at which router then admits v1. That must
// directly follow the Unix time of the command, or the epoch that router has reserved after lostEpoch if that is higher.
func (c *cluster) runRecovery(router *keeper.Keeper, backup []byte, lostEpoch core.Epoch) (epoch core.Epoch) {
	c.t.Helper()
	computeNextEpoch := func() core.Epoch {
		return max(lostEpoch+1, core.Epoch(c.nodes[c.controls[0].Name].Clock.Now().Wall.Unix())) + 1
	}
	lowestEpoch := computeNextEpoch()
	_, err := c.newQuorumClient("operator").Override(c.t.Context(), backup)
	require.NoError(c.t, err)
	highestEpoch := computeNextEpoch()
	c.waitUntil("the router admits v1 at a higher epoch", func() bool {
		admission, err := router.Admit(core.DefaultCohort)
		epoch = admission.Epoch
		return err == nil && epoch > lostEpoch && admission.Version == "v1" && !admission.IsHeld
	})
	require.GreaterOrEqual(c.t, epoch, lowestEpoch)
	require.LessOrEqual(c.t, epoch, highestEpoch)
	return epoch
}
