// Package mixedgroup_test runs commands in control groups whose members have different releases.
package mixedgroup_test

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state/goldenlog"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/released"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
	"github.com/gulmora/gulmora/internal/gen/consensusv1/consensusv1connect"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/test/deployment/deploymenttest"
)

// controlGroup reaches each control node of a fleet directly.
type controlGroup struct {
	*deploymenttest.UpgradedFleet
	dialer  *transport.Dialer
	members []core.Member
}

func newControlGroup(f *deploymenttest.UpgradedFleet) *controlGroup {
	cluster := f.LoadCluster()
	dialer, err := cluster.NewDialer()
	require.NoError(f.T, err)
	f.T.Cleanup(dialer.Close)
	return &controlGroup{UpgradedFleet: f, dialer: dialer, members: cluster.MembersWithRole(core.RoleControl)}
}

func (g *controlGroup) listFollowers() []core.Member {
	leader := g.GetStatus().Leader
	return slices.DeleteFunc(slices.Clone(g.members), func(member core.Member) bool { return string(member.Name) == leader })
}

func (g *controlGroup) depose(node string) {
	for g.GetStatus().Leader == node {
		g.PauseUntilDeposed(node)
	}
}

// readState returns member's own state, without the leases, which change all the time.
func (g *controlGroup) readState(t require.TestingT, member core.Member) *controlv1.Snapshot {
	// consensus.Client would find the other members, and read the one that has applied the most.
	response, err := consensusv1connect.NewQuorumServiceClient(g.dialer.HTTPClient(member)).CreateBackup(g.T.Context(), connect.NewRequest(&consensusv1.CreateBackupRequest{}))
	require.NoError(t, err)
	encoded, backup := response.Msg.GetBackup(), &consensusv1.Backup{}
	require.NoError(t, proto.Unmarshal(encoded[:len(encoded)-crc32.Size], backup))
	snapshot, err := goldenlog.Release{ClusterVersion: core.ClusterVersion3}.Normalize(backup.GetApplicationState())
	require.NoError(t, err)
	snapshot.Holders = nil
	return snapshot
}

// waitForEqualStates returns the state once all members have it.
func (g *controlGroup) waitForEqualStates(description string) (common *controlv1.Snapshot) {
	require.EventuallyWithT(g.T, func(collect *assert.CollectT) {
		common = g.readState(collect, g.members[0])
		for _, member := range g.members[1:] {
			require.Equal(collect, prototext.Format(common), prototext.Format(g.readState(collect, member)), "%s after %s", member.Name, description)
		}
	}, labtest.Timeout, 20*time.Millisecond)
	return common
}

// executeThrough sends a command to member alone, which forwards it.
func (g *controlGroup) executeThrough(member core.Member, text string) error {
	command := &controlv1.Command{}
	require.NoError(g.T, prototext.Unmarshal(fmt.Appendf(nil, "idempotency_key: %q %s", rand.Text(), text), command))
	_, err := controlv1connect.NewOperatorServiceClient(g.dialer.HTTPClient(member)).Execute(g.T.Context(), connect.NewRequest(&controlv1.ExecuteRequest{Command: command}))
	return err
}

// updateNodes gives members the release in releaseDirectory, or the working tree if that is empty.
func (g *controlGroup) updateNodes(releaseDirectory string, members ...core.Member) {
	prefix := "deploy=deploy\n"
	if releaseDirectory != "" {
		prefix = fmt.Sprintf("deploy=%s/deploy PATH=%[1]s/bin:$PATH\n", releaseDirectory)
	}
	g.RunScript(prefix + "gulmora init fleet/provisioned.yaml --dir fleet")
	for _, member := range members {
		g.RunScript(fmt.Sprintf(`%s"$deploy/update-node" fleet %s`, prefix, member.Name))
	}
}

func (g *controlGroup) waitForClusterVersion(version uint32) {
	require.EventuallyWithT(g.T, func(collect *assert.CollectT) {
		require.Equal(collect, version, g.readState(collect, g.members[0]).GetStateMachineVersion())
	}, labtest.Timeout, 100*time.Millisecond)
}

// waitUntilRevoked covers a node that was removed below cluster version 6.
func (g *controlGroup) waitUntilRevoked(node core.NodeName) {
	require.EventuallyWithT(g.T, func(collect *assert.CollectT) {
		require.Positive(collect, controlapi.GetNodeGeneration(g.readState(collect, g.members[0]).GetDesiredState().GetRegistry().GetAccess(), node))
	}, labtest.Timeout, 100*time.Millisecond)
}

// formatOperatorChanges returns the registry without what a leader of cluster version 6 adds by itself.
func formatOperatorChanges(snapshot *controlv1.Snapshot) string {
	registry := proto.CloneOf(snapshot.GetDesiredState().GetRegistry())
	registry.LogIndex = 0
	registry.Access.Credentials = slices.DeleteFunc(registry.Access.Credentials, func(credential *controlv1.Credential) bool {
		return strings.HasPrefix(credential.GetName(), core.NodeCredentialPrefix)
	})
	for _, member := range registry.GetMembers() {
		member.Reference = false
	}
	return prototext.Format(registry)
}

// operatorCommand is a shell command, and the lowest cluster version at which it succeeds.
type operatorCommand struct {
	script         string
	clusterVersion uint32
}

const neverSucceeds = 1000

// listOperatorCommands uses names that end in suffix, and leaves the fleet as it found it.
func listOperatorCommands(suffix string) (commands []operatorCommand) {
	for _, command := range []operatorCommand{
		{"model generate vN --size 1MB --seed 1N && gulmora model push vN --name vN", core.OldestClusterVersion},
		{"rollout start vN --canary 10% --bake 1h --stage-only", core.OldestClusterVersion},
		{"rollout start vN --canary 0 --bake 0 --stage-only --max-delay 1s --force", core.OldestClusterVersion},
		{"rollout pause", core.OldestClusterVersion},
		{"rollout resume", core.OldestClusterVersion},
		{"rollout promote", core.OldestClusterVersion},
		{"rollout abort", neverSucceeds},
		{"rollout undo --reason errors", core.OldestClusterVersion},
		{"rollout start v1 --stage-only --withdraw-sites", core.ClusterVersion6},
		{"rollout start v1 --stage-only", core.OldestClusterVersion},
		{"rollout abort", core.OldestClusterVersion},
		{"model remove v2", neverSucceeds},
		{"model generate unusedN --size 1MB --seed 2N && gulmora model push unusedN --name unusedN", core.OldestClusterVersion},
		{"model remove unusedN", core.OldestClusterVersion},
		{"key create lowN --priority low", core.OldestClusterVersion},
		{"key create limitedN --max-streams 5", core.OldestClusterVersion},
		{"key create plainN", core.OldestClusterVersion},
		{"key revoke plainN", core.OldestClusterVersion},
		{"key revoke absent", neverSucceeds},
		{"certificate operator bobN bobN", core.OldestClusterVersion},
		{"certificate revoke bobN", core.OldestClusterVersion},
		{"node token --site east", core.OldestClusterVersion},
		{"node add south-workerN --role worker --site south --address south-workerN.example.com:7400 --slots 1", core.OldestClusterVersion},
		{"node add south-spareN --role worker --site south --address south-spareN.example.com:7400 --slots 1", core.OldestClusterVersion},
		{"node drain south-workerN south-spareN", core.OldestClusterVersion},
		{"node undrain south-workerN", core.OldestClusterVersion},
		{"node remove south-spareN", core.OldestClusterVersion},
		{"site remove south", neverSucceeds},
		{"site drain south", core.OldestClusterVersion},
		{"site undrain south", core.OldestClusterVersion},
		{"site drain south", core.OldestClusterVersion},
		{"site remove south", core.OldestClusterVersion},
	} {
		commands = append(commands, operatorCommand{"gulmora " + strings.ReplaceAll(command.script, "N", suffix), command.clusterVersion})
	}
	return commands
}

// runEveryCommand requires that each member's audit log grows exactly when a command succeeds.
func (g *controlGroup) runEveryCommand(clusterVersion uint32, suffix string) {
	before := g.waitForEqualStates("the update")
	for _, command := range listOperatorCommands(suffix) {
		output := g.RunScript("if " + command.script + "; then echo SUCCEEDED; fi")
		isConfirmed := strings.Contains(output, "SUCCEEDED")
		require.Equal(g.T, command.clusterVersion <= clusterVersion, isConfirmed, "%s\n%s", command.script, output)
		after := g.waitForEqualStates(command.script)
		require.Equal(g.T, isConfirmed, len(after.GetChanges()) > len(before.GetChanges()), command.script)
		before = after
	}
}

func TestEveryCommandHasOneResultInAMixedGroup(t *testing.T) {
	t.Parallel()
	g := newControlGroup(deploymenttest.InstallRelease(t, deploymenttest.BuildRelease(t, released.Version5), 2))
	// The first voter in name order wins the election after a leader's failure.
	slices.SortFunc(g.members, func(a, b core.Member) int { return cmp.Compare(a.Name, b.Name) })
	earlierLeader, followers := string(g.members[0].Name), g.members[1:]
	g.updateNodes("", followers...)
	for attempt, leader := 0, g.GetStatus().Leader; leader != earlierLeader; attempt++ {
		require.Less(t, attempt, 10, "elections that %s did not win", earlierLeader)
		leader = g.PauseUntilDeposed(leader)
	}
	g.runEveryCommand(core.OldestClusterVersion, "10")

	g.depose(earlierLeader)
	g.runEveryCommand(core.OldestClusterVersion, "20")

	before := g.waitForEqualStates("the commands")
	g.updateNodes("", g.members...)
	g.waitForClusterVersion(core.LatestClusterVersion)
	g.waitUntilRevoked("south-spare10")
	after := g.waitForEqualStates("the replay")
	require.Equal(t, formatOperatorChanges(before), formatOperatorChanges(after))
	require.Equal(t, before.GetDesiredState().GetEpoch(), after.GetDesiredState().GetEpoch())
	g.runEveryCommand(core.LatestClusterVersion, "30")
	g.WaitUntilServing("west-router-2", g.LoadCluster().APIKey)
}

// The log has entries of v0.2.0 and v0.3.0, and one member's snapshot has them as v0.4.0 misapplies them.
func TestRefusedCommandsStayRefusedThroughEveryRelease(t *testing.T) {
	t.Parallel()
	version3, version4 := deploymenttest.BuildRelease(t, released.Version3), deploymenttest.BuildRelease(t, released.Version4)
	version5 := deploymenttest.BuildRelease(t, released.Version5)
	g := newControlGroup(deploymenttest.InstallRelease(t, deploymenttest.BuildRelease(t, released.Version2), 2))
	requireRefusal := func(member core.Member, command string) {
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(g.executeThrough(member, command)), command)
	}
	earlierLeader, followers := g.GetStatus().Leader, g.listFollowers()
	g.updateNodes(version3, followers...)
	requireRefusal(followers[0], `remove_nodes {names: "west-origin"}`)
	g.depose(earlierLeader)
	requireRefusal(followers[0], `revoke_credential {name: "alice"}`)
	g.updateNodes(version3, g.members...)
	g.waitForClusterVersion(core.ClusterVersion3)
	g.updateNodes(version3, g.LoadCluster().MembersWithRole(core.RoleRouter)...)

	followers = g.listFollowers()
	misapplying, upgraded := followers[0], followers[1]
	g.updateNodes(version4, misapplying)
	g.RunScript(fmt.Sprintf(`sed -i -E 's/^( +)lease_ttl:.*/&\n\1raft: {snapshot_entry_count: 16}/' machines/%s/etc/gulmora/control/config.yaml
		ssh %[1]s sudo systemctl restart gulmora@control
		gulmora node wait %[1]s`, misapplying.Name))
	g.updateNodes(version5, upgraded)
	g.RunScript("gulmora rollout start v1 --stage-only")
	requireRefusal(misapplying, "pause_rollout {}")
	g.RunScript("gulmora rollout promote")
	require.NotNil(t, g.readState(t, misapplying).GetDesiredState().GetRegistry().GetAccess(), "v0.4.0 has applied the refused commands")

	// The whole fleet restarts with the working tree, and the raise follows the last start, so that member does not lead it.
	g.RunScript(fmt.Sprintf(`for node in $(ls machines); do ssh "$node" sudo systemctl disable --now gulmora@any & done; wait
		gulmora init fleet/provisioned.yaml --dir fleet
		for node in $(ls machines | grep -vx %s); do deploy/install-node fleet "$node"; done
		until gulmora status; do :; done
		deploy/install-node fleet %[1]s`, misapplying.Name))
	g.depose(string(misapplying.Name))
	g.waitForClusterVersion(core.LatestClusterVersion)
	desired := g.waitForEqualStates("the raise").GetDesiredState()
	require.EqualValues(t, 3, desired.GetEpoch())
	require.Nil(t, desired.GetRegistry().GetAccess())
	require.NotNil(t, controlapi.FindMember(desired.GetRegistry(), "west-origin"))
	g.WaitUntilServing("west-router-2", deploymenttest.ReadFile(t, g.GetPath("web.secret")))
}
