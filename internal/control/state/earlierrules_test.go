package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func (m *machine) raiseToLatestVersion() {
	raise, err := m.NewRaise(core.LatestClusterVersion)
	require.NoError(m.t, err)
	require.NoError(m.t, m.applyEntry(&controlv1.Entry{Operation: &controlv1.Entry_RaiseClusterVersion{RaiseClusterVersion: raise}}))
}

func TestPauseThatAnEarlierLeaderRefusedDoesNotBlockItsCommit(t *testing.T) {
	m := newServingMachine(t)
	m.setClusterVersion(core.ClusterVersion3)
	m.stage("v2")
	require.ErrorContains(t, m.execute("pause_rollout {}"), "requires cluster version 4")
	m.commitAndActivate()
	m.requireCurrent(2, "v2")
}

func TestSnapshotLosesAPauseThatWasRefused(t *testing.T) {
	m := newServingMachine(t)
	m.stage("v2")
	require.NoError(t, m.execute("pause_rollout {}"))
	m.setClusterVersion(core.ClusterVersion3)
	m.commitAndActivate()
}

func TestCommandAtClusterVersion2HasTheResultThatItsProposerGave(t *testing.T) {
	for _, command := range []string{
		`remove_nodes {names: ["a-worker", "b-worker"]}`, `drain_nodes {names: "a-worker" drained: true}`,
		`revoke_credential {name: "bob"}`, `issue_credential {name: "bob" role: "viewer"}`, `import_keys {}`,
		`register_node {member {name: "new" role: "worker" site: "a" address: "new:1" slots: 1}}`,
	} {
		m := newMachine(t)
		m.setClusterVersion(core.ClusterVersion2)
		before := proto.CloneOf(m.GetDesiredState())
		require.ErrorContains(t, m.execute("%s", command), "requires cluster version 3", command)
		require.True(t, proto.Equal(before, m.GetDesiredState()), command)
		require.Error(t, m.CheckCommand(m.parseEntry("command {"+command+"}").GetCommand()), command)

		m.leaderID = 1
		require.NoError(t, m.execute("%s", command), command)
	}
}

func TestEntryBelowClusterVersion4FollowsTheRulesOfVersion3(t *testing.T) {
	for version, expectedID := range map[uint32]uint64{core.ClusterVersion3: 0, core.ClusterVersion4: 7} {
		m := newMachine(t)
		m.setClusterVersion(version)
		encoded, err := m.EncodeEntry(&controlv1.Entry{LeaderId: 7})
		require.NoError(t, err)
		entry, err := state.DecodeEntry(encoded)
		require.NoError(t, err)
		require.Equal(t, expectedID, entry.GetLeaderId())
	}
}

func TestKeyLimitThatAnEarlierLeaderAcceptedTakesNoLease(t *testing.T) {
	m := newServingMachine(t)
	m.setClusterVersion(core.ClusterVersion3)
	m.expire("b1")
	m.expire("c1")
	m.renew("a1", "cluster_version: 3")
	require.NoError(t, m.execute(`import_keys {keys {name: "batch" sha256: %s priority: -1}}`, formatDigest("batch")))
	m.raiseToLatestVersion()
	outdated := &controlv1.Renewal{Router: "a1", Incarnation: 1, ClusterVersion: core.ClusterVersion3}
	require.NoError(t, m.CheckGrant(outdated))

	m.renew("a1", "cluster_version: 4")
	require.NoError(t, m.execute(`create_key {name: "limited" sha256: %s max_streams: 1}`, formatDigest("limited")))
	require.ErrorContains(t, m.CheckGrant(outdated), "ignores the priorities")
}

func TestRecoverySelectsTheClientIDRuleByTheRoutersReports(t *testing.T) {
	for routerVersion, expected := range map[uint32]bool{core.ClusterVersion3: false, core.ClusterVersion4: true} {
		m := newServingMachine(t)
		m.beginRecovery()
		for _, site := range siteNames {
			m.renew(site+"1", "cluster_version: 4 epoch_record {}")
			m.renew(site+"2", fmt.Sprintf("cluster_version: %d epoch_record {}", routerVersion))
		}
		require.NoError(t, m.apply(`finish_recovery {recovery_index: %d serving {current {name: "v2" digest: %s} previous {name: "v1" digest: %s} lagging_cohorts: "\x01"}}`,
			m.GetRecoveryIndex(), formatDigest("v2"), formatDigest("v1")))
		require.Equal(t, expected, m.GetDesiredState().GetClientIdsOnAnyKey())
		require.NoError(t, m.CheckGrant(&controlv1.Renewal{Router: "a2", ClusterVersion: routerVersion}))
	}
}
