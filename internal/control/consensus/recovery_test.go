package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmora/gulmora/internal/core"
)

func TestEmptyDisksRejoinUnderNewRaftIDs(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.commitValue("x")
	raftID := cluster.getStatus("a").RaftID
	cluster.eraseDisks("a", "b")
	cluster.startNodes("a", "b")
	cluster.requireValues("x")
	require.NotEqual(t, raftID, cluster.getStatus("a").RaftID)
	require.Len(t, cluster.getStatus("a").Members, 5)
}

func TestEmptyDisksNeverBootstrap(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.eraseDisks("a", "b", "c")
	cluster.startNodes("a", "b", "c")
	cluster.runFor(30 * time.Second)
	require.Nil(t, cluster.findLeader())
	require.ErrorContains(t, cluster.replicas["a"].Override(OverrideRequest{}), "quorum restore")
}

func TestRestoredDiskRejoinsUnderNewRaftID(t *testing.T) {
	cluster := startFiveNodes(t)
	image, raftID := *cluster.disks["b"], cluster.getStatus("b").RaftID
	cluster.commitValue("x")
	cluster.waitUntilReady()
	cluster.disks["b"] = &image
	cluster.startNodes("b")
	cluster.requireValues("x")
	require.NotEqual(t, raftID, cluster.getStatus("b").RaftID)
}

func TestRestoredDiskCannotElectStaleLeader(t *testing.T) {
	cluster := startFiveNodes(t)
	image := *cluster.disks["c"]
	cluster.partition("d", "e")
	cluster.commitValue("x")
	// c, d and e are a majority, and none of them has x.
	cluster.disks["c"] = &image
	cluster.startNodes("c")
	cluster.partition("c", "d", "e")
	cluster.runFor(30 * time.Second)
	require.Nil(t, cluster.findLeader())
	require.Equal(t, PhasePolling, cluster.getStatus("c").Phase)
	require.Contains(t, cluster.getStatus("c").Reason, "[a b] did not answer")
	cluster.partition()
	cluster.requireValues("x")
}

func TestPollMajorityMustIncludeLeader(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.isDropped = func(recipient core.NodeName, message Message) bool { return recipient == "c" && message.From == "a" }
	cluster.startNodes("c")
	cluster.runFor(10 * time.Second)
	require.Equal(t, PhasePolling, cluster.getStatus("c").Phase)
	cluster.killNodes("a")
	cluster.waitUntilReady()
}

func TestPollRepeatsAfterControlRestart(t *testing.T) {
	cluster := startFiveNodes(t)
	answering := []core.NodeName{"b", "d", "e"}
	cluster.isDropped = func(recipient core.NodeName, message Message) bool {
		return recipient == "c" && !slices.Contains(answering, message.From)
	}
	cluster.startNodes("c")
	cluster.runFor(5 * time.Second)
	// x reaches the other control nodes after their answers, and a answers without it.
	answering = nil
	cluster.commitValue("x")
	cluster.eraseDisks("a")
	cluster.startNodes("a")
	cluster.inFlight, answering = nil, []core.NodeName{"a"}
	cluster.runFor(time.Second)
	require.Equal(t, PhasePolling, cluster.getStatus("c").Phase)
	cluster.partition()
	cluster.requireValues("x")
}

func TestCandidateIgnoresExpiredVotes(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.killNodes("a")
	var vote Message
	cluster.isDropped = func(_ core.NodeName, message Message) bool {
		if message.Raft.GetType() == raftpb.MsgVoteResp {
			vote = message
		}
		return vote.Raft != nil
	}
	cluster.waitUntil(func() bool { return vote.Raft != nil })
	// b is paused for longer than c needs to restart and forget its vote.
	cluster.now = cluster.now.Add(cluster.config.getPollDelay())
	candidate := cluster.replicas["b"]
	require.NoError(t, candidate.Step(vote))
	require.NoError(t, candidate.Flush())
	require.Empty(t, candidate.GetStatus().Leader)
}

func TestWholeClusterRestartWaitsForEveryControl(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.commitValue("x")
	cluster.killNodes("e")
	cluster.startNodes("a", "b", "c", "d")
	cluster.runFor(30 * time.Second)
	require.Nil(t, cluster.findLeader())
	require.Contains(t, cluster.getStatus("a").Reason, "[e] did not answer")
	require.Contains(t, cluster.getStatus("a").Reason, "gulmora quorum status")
	cluster.eraseDisks("e")
	cluster.startNodes("e")
	cluster.requireValues("x")
}

func TestOverrideKeepsNewestLog(t *testing.T) {
	cluster := startFiveNodes(t)
	require.ErrorContains(t, cluster.replicas["c"].Override(OverrideRequest{}), "has leader a")
	cluster.partition("d", "e")
	cluster.commitValue("x")
	// c holds x, but never learns that it is committed.
	cluster.inFlight = nil
	cluster.killNodes("a", "b", "e")
	cluster.partition()
	cluster.runFor(4 * time.Second)
	require.ErrorIs(t, cluster.replicas["c"].Override(OverrideRequest{}), ErrOverrideTooEarly)
	cluster.runFor(10 * time.Second)
	require.Empty(t, getApplication(cluster.replicas["c"]).Values)
	require.ErrorContains(t, cluster.replicas["d"].Override(OverrideRequest{}), "c has a newer log")

	require.NoError(t, cluster.replicas["c"].Override(OverrideRequest{}))
	cluster.requireValues("x", recoveryValue)
	cluster.startNodes("a", "b", "e")
	cluster.requireValues("x", recoveryValue)
}

func TestReturningControlReportsItsLogBeforeLosingIt(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.partition("d", "e")
	cluster.commitValue("lost")
	cluster.commitValue("lost")
	cluster.killNodes("a", "b", "c")
	cluster.partition()
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["d"].Override(OverrideRequest{}))
	cluster.requireValues(recoveryValue)

	cluster.startNodes("a")
	record := string(getApplication(cluster.replicas["a"]).EncodeRecoveryRecord())
	require.Contains(t, record, "lost")
	cluster.requireValues(recoveryValue)
	require.Contains(t, getApplication(cluster.findLeader()).recoveryRecords["a"], record)
}

func TestOverrideIsAbandonedWhenControlStops(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.killNodes("a", "b", "c")
	cluster.runFor(10 * time.Second)
	require.NoError(t, cluster.replicas["d"].Override(OverrideRequest{}))
	cluster.killNodes("e")
	cluster.waitUntil(func() bool { return cluster.getStatus("d").Phase == PhaseJoining })
	require.NoError(t, cluster.replicas["d"].Override(OverrideRequest{}))
	cluster.requireValues(recoveryValue)
}

func TestRestoringOneBackupTwiceNeverRepeatsIndexes(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.commitValue("x")
	backup, err := cluster.replicas["a"].EncodeBackup()
	require.NoError(t, err)
	for range 2 {
		cluster.commitValue("lost")
		lostIndex := cluster.findLeader().applied.Index
		cluster.eraseDisks("a", "b", "c")
		cluster.startNodes("a", "b", "c")
		cluster.runFor(10 * time.Second)
		require.ErrorIs(t, cluster.replicas["b"].Override(OverrideRequest{Backup: backup[1:]}), ErrCorrupt)
		require.NoError(t, cluster.replicas["b"].Override(OverrideRequest{Backup: backup}))
		cluster.requireValues("x", recoveryValue)
		require.Greater(t, cluster.getStatus("a").Generation, lostIndex)
	}
}

func TestOverrideIsRefusedWhileAReachableControlIsSilent(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.killNodes("c")
	cluster.partition("a")
	cluster.runFor(15 * time.Second)
	require.ErrorIs(t, cluster.replicas["a"].Override(OverrideRequest{ReachableControls: []core.NodeName{"a", "b"}}), errControlSilent)
	require.NoError(t, cluster.replicas["a"].Override(OverrideRequest{ReachableControls: []core.NodeName{"a"}}))
}

func TestMajorityRefusesTheGenerationOfAnAdminThatItRevoked(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.partition("d", "e")
	cluster.commitValue("revoke bob")
	cluster.runFor(10 * time.Second)
	require.NoError(t, cluster.replicas["d"].Override(OverrideRequest{Requester: Requester{Name: "bob"}}))
	cluster.runFor(10 * time.Second)
	require.True(t, cluster.getStatus("d").IsLeader)
	cluster.startProcesses("d", "e") // The requester must be on disk.
	cluster.runFor(10 * time.Second)

	cluster.partition()
	cluster.runFor(10 * time.Second)
	cluster.requireValues("revoke bob")
}

func TestRevocationAfterAnOverrideDoesNotUndoIt(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.killNodes("b", "c")
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["a"].Override(OverrideRequest{Requester: Requester{Name: "bob"}}))
	cluster.waitUntilReady()
	cluster.commitValue("revoke bob")
	cluster.startNodes("b", "c")
	cluster.requireValues(recoveryValue, "revoke bob")
}
