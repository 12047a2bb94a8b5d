package state_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestRepeatedUndoDoesNotRestoreTheBadVersion(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	require.NoError(t, m.execute("undo_rollout {}"))
	require.NoError(t, m.execute("undo_rollout {}"))
	m.reportAllSites()
	m.commitAndActivate()
	require.NoError(t, m.execute("undo_rollout {}"))
	m.requireCurrent(3, "v1")
	require.Len(t, m.ListRollouts(), 3)
}

func TestRepeatedUndoKeepsTheVersionThatAnotherCommandRestored(t *testing.T) {
	const urgentStart = `start_rollout {version: "v1" options {urgent: true}}`
	for _, commands := range [][]string{{urgentStart}, {"abort_rollout {}", urgentStart}, {urgentStart, "undo_rollout {}"}} {
		m := newMachine(t)
		m.rollOut("v1")
		m.rollOut("v2")
		require.NoError(t, m.execute("undo_rollout {}"))
		for _, command := range commands {
			require.NoError(t, m.execute("%s", command))
		}
		require.True(t, m.GetStagingRollout().GetOptions().GetUrgent(), commands)
		m.reportAllSites()
		m.commitAndActivate()
		require.NoError(t, m.execute("undo_rollout {}"))
		require.Nil(t, m.GetStagingRollout(), commands)
		m.requireCurrent(3, "v1")
	}
}

func TestUndoNeverSelectsAVersionWhoseRollbackWasAbandoned(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	require.NoError(t, m.execute("undo_rollout {}"))
	require.NoError(t, m.execute("abort_rollout {}"))
	m.rollOut("v3")
	require.ErrorContains(t, m.execute("undo_rollout {}"), "tried to roll back the previous version v2")

	m.rollOut("v2")
	m.rollOut("v3")
	require.NoError(t, m.execute("undo_rollout {}"))
	require.Equal(t, "v2", m.GetStagingRollout().GetVersion())
}

func TestRepeatedStageOnlyCommandKeepsThePromotion(t *testing.T) {
	const stageOnly = `start_rollout {version: "v1" options {stage_only: true}}`
	m := newMachine(t)
	require.NoError(t, m.execute(stageOnly))
	require.NoError(t, m.execute("promote_rollout {accept_shedding: true}"))
	require.NoError(t, m.execute(stageOnly))
	require.True(t, m.GetStagingRollout().GetOptions().GetAcceptShedding())
	m.reportAllSites()
	require.NoError(t, m.commit())
}

func TestDelayedDuplicateKeepsItsFirstResult(t *testing.T) {
	const undo = "command {idempotency_key: %q undo_rollout {}}"
	m := newMachine(t)
	m.rollOut("v1")
	require.ErrorContains(t, m.apply(undo, "rejected"), "no previous version")
	m.rollOut("v2")
	require.NoError(t, m.apply(undo, "accepted"))
	m.reportAllSites()
	m.commitAndActivate()
	m.rollOut("v3")

	require.ErrorContains(t, m.apply(undo, "rejected"), "no previous version")
	require.NoError(t, m.apply(undo, "accepted"))
	require.Nil(t, m.GetStagingRollout())
}

func TestStageOnlyRolloutCommitsAfterPromotion(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute(`start_rollout {version: "v1" options {stage_only: true}}`))
	m.reportAllSites()
	require.ErrorContains(t, m.commit(), "not promoted")
	require.NoError(t, m.execute("promote_rollout {}"))
	require.NoError(t, m.commit())
	require.NoError(t, m.execute("promote_rollout {}"))
}

func TestUndoToVersionSupersedesStagingRollout(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	m.stage("v3")
	require.NoError(t, m.execute(`undo_rollout {version: "v1"}`))
	require.Equal(t, controlv1.RolloutState_ROLLOUT_STATE_ABORTED, m.ListRollouts()[2].GetState())
	require.Equal(t, "v1", m.GetDesiredState().GetTarget().GetName())
}

func TestRemovedVersionKeepsItsName(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute(`remove_version {name: "v1"}`))
	require.Len(t, m.GetDesiredState().GetRegistry().GetRemovedVersions(), 1)
	require.ErrorContains(t, m.execute(`register_version {version {name: "v1" digest: %s}}`, formatDigest("other")), "never changes its content")
	require.NoError(t, m.execute("register_version {%s}", formatVersion("v1")))
	require.Empty(t, m.GetDesiredState().GetRegistry().GetRemovedVersions())
}

func TestRemovedSiteReturnsUndrained(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute(`drain_site {name: "b" drained: true}`))
	require.NoError(t, m.execute(`remove_site {name: "b"}`))
	require.Len(t, m.ListSites(), 2)
	require.NoError(t, m.execute(`add_nodes {members {name: "new" role: "worker" site: "b" address: "host:2" slots: 5}}`))
	require.Equal(t, state.Site{Name: "b", RegisteredSlots: 5, UndrainedSlots: 5, Workers: []string{"new"}}, m.ListSites()[1])
}

// invalidCommands maps commands to their errors while v3 is staging after v1 and v2.
var invalidCommands = map[string]string{
	`start_rollout {version: "v1"}`:                                    "rollout abort",
	`start_rollout {version: "v3" options {site_bandwidth_limit: -1}}`: "must not be negative",
	`start_rollout {version: "v3" options {deadline {seconds: -1}}}`:   "must not be negative",
	`undo_rollout {}`:                         "is not committed",
	`undo_rollout {version: "v9"}`:            "not registered",
	`remove_version {name: "v1"}`:             "cannot be removed",
	`remove_version {name: "v2"}`:             "cannot be removed",
	`remove_version {name: "v3"}`:             "cannot be removed",
	`register_version {version {name: "v4"}}`: "digest has 0 bytes",
	`remove_node {name: "control"}`:           "at least one control node",
	`remove_node {name: "unknown"}`:           "not registered",
	`drain_node {name: "control"}`:            "only workers and routers",
	`drain_site {name: "unknown"}`:            "not registered",
	`remove_site {name: "b"}`:                 "site drain b",
	`add_nodes {members {name: "a1" role: "origin" site: "a" address: "h:1"}}`:                    "already registered",
	`add_nodes {members {name: "x" role: "worker" site: "a" address: "h:1" slots: 99999999}}`:     "above the limit",
	`add_nodes {members {name: "x" role: "origin" site: "a" address: "h:1"} members {name: "y"}}`: "role is",
}

func newStagingMachine(t testing.TB) *machine {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	m.stage("v3")
	return m
}

func TestInvalidCommandChangesNothing(t *testing.T) {
	m := newStagingMachine(t)
	before := proto.CloneOf(m.GetDesiredState())
	for command, expected := range invalidCommands {
		require.ErrorContains(t, m.execute("%s", command), expected, command)
	}
	for _, key := range []string{"", strings.Repeat("k", 129)} {
		require.ErrorContains(t, m.apply("command {idempotency_key: %q abort_rollout {}}", key), "idempotency_key")
	}
	require.True(t, proto.Equal(before, m.GetDesiredState()))
}

func TestOtherStateMachineVersionIsAnError(t *testing.T) {
	encoded, err := proto.Marshal(&controlv1.Entry{StateMachineVersion: core.LatestClusterVersion + 1})
	require.NoError(t, err)
	_, err = state.DecodeEntry(encoded)
	require.ErrorContains(t, err, fmt.Sprint("the cluster version is ", core.LatestClusterVersion+1))
	_, err = state.DecodeSnapshot(encoded)
	require.ErrorContains(t, err, fmt.Sprint("the cluster version is ", core.LatestClusterVersion+1))
}

func TestVersion1SnapshotIsUpgraded(t *testing.T) {
	snapshot := &controlv1.Snapshot{StateMachineVersion: 1, DesiredState: newCommittedMachine(t).GetDesiredState()}
	encoded, err := proto.Marshal(snapshot)
	require.NoError(t, err)
	decoded, err := state.DecodeSnapshot(encoded)
	require.NoError(t, err)
	encoded, err = decoded.EncodeSnapshot()
	require.NoError(t, err)
	require.NoError(t, proto.Unmarshal(encoded, snapshot))
	require.Equal(t, core.ClusterVersion2, snapshot.GetStateMachineVersion())
	require.EqualValues(t, 2, snapshot.GetDesiredState().GetEpoch())
}

// FuzzApply checks that no snapshot and entry cause a panic, and that no entry lowers a valid state's epoch.
func FuzzApply(f *testing.F) {
	initial := newStagingMachine(f)
	validSnapshot, err := initial.EncodeSnapshot()
	require.NoError(f, err)
	seeds := []string{`commit {rollout_id: 17 epoch: 3}`, `activate {epoch: 2}`, `finish_recovery {}`, `renew_leases {renewals {router: "a2"}}`}
	for command := range invalidCommands {
		seeds = append(seeds, `command {idempotency_key: "key" `+command+`}`)
	}
	for _, seed := range seeds {
		encoded, err := initial.EncodeEntry(initial.parseEntry(seed))
		require.NoError(f, err)
		f.Add(validSnapshot, encoded)
	}
	f.Fuzz(func(t *testing.T, snapshot, encodedEntry []byte) {
		entry, entryErr := state.DecodeEntry(encodedEntry)
		decoded, snapshotErr := state.DecodeSnapshot(snapshot)
		if entryErr != nil || snapshotErr != nil {
			return
		}
		m := &machine{State: decoded, t: t, index: initial.index}
		_ = m.applyEntry(entry)
		if bytes.Equal(snapshot, validSnapshot) {
			require.Contains(t, []uint64{2, 3}, m.GetDesiredState().GetEpoch())
		}
	})
}

func TestOutdatedHoldersAreListedUntilTheirLeasesEnd(t *testing.T) {
	m := newMachine(t)
	m.renew("a1", "cluster_version: 3")
	m.renew("b1", "")
	m.renew("c1", "")
	require.Equal(t, []string{"b1", "c1"}, m.ListOutdatedHolders(core.ClusterVersion3))
	m.renew("b1", "relinquished: true")
	m.expire("c1")
	require.Empty(t, m.ListOutdatedHolders(core.ClusterVersion3))
}
