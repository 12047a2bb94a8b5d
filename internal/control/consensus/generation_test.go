package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// overrideAlone overrides on name, after the other nodes have stopped.
func (c *testCluster) overrideAlone(name core.NodeName) {
	c.runFor(15 * time.Second)
	require.NoError(c.t, c.replicas[name].Override(OverrideRequest{}))
	c.waitUntilReady()
}

func TestNodeWithTheDiskOfAnotherFleetRejoinsTheMajority(t *testing.T) {
	checkForeignDiskRejoins(t, "found f")
}

// checkForeignDiskRejoins starts one node on the disks of other fleets, whose logs begin with firstValue.
func checkForeignDiskRejoins(t *testing.T, firstValue string) {
	for _, foreignNames := range [][]core.NodeName{{"a"}, {"a", "b", "c"}} {
		for _, wasOverridden := range []bool{false, true} {
			for _, restartsMajority := range []bool{false, true} {
				foreign := startTestCluster(t, foreignNames...)
				foreign.commitValue(firstValue)
				for range 3 { // Its log has the higher term.
					foreign.startNodes(foreignNames...)
					foreign.waitUntilReady()
				}
				if wasOverridden {
					foreign.killNodes(foreignNames...)
					foreign.disks["a"].state.Identity.RaftID = 0
					foreign.startNodes("a")
					foreign.overrideAlone("a")
					foreign.commitValue("serve")
				}
				foreign.commitValue("foreign")

				cluster := startTestCluster(t, "a", "b", "c")
				cluster.commitValue("found p")
				cluster.commitValue("own")
				cluster.killNodes("a")
				cluster.runFor(5 * time.Second)
				cluster.disks["a"] = foreign.disks["a"]
				cluster.startNodes("a")
				if restartsMajority {
					cluster.startNodes("b", "c")
				}
				cluster.runFor(15 * time.Second)
				cluster.requireValues("found p", "own")
			}
		}
	}
}

func TestNodeThatMissedTheRestoreOfAnotherGroupJoinsIt(t *testing.T) {
	original := startTestCluster(t, "a", "b", "c")
	for _, value := range []string{"found o", "x", "y"} {
		original.commitValue(value)
	}
	backup, err := original.replicas["a"].EncodeBackup()
	require.NoError(t, err)

	cluster := startTestCluster(t, "a", "b", "c")
	cluster.commitValue("found n")
	cluster.commitValue("x")
	cluster.killNodes("b", "c")
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["a"].Override(OverrideRequest{Backup: backup}))
	cluster.waitUntilReady()
	cluster.commitValue("serve")
	cluster.startNodes("a", "b", "c")
	cluster.requireValues("found o", "x", "y", recoveryValue, "serve")
}

func TestUnfinishedRecoveryYieldsOnlyToLaterCommands(t *testing.T) {
	for _, hasLaterCommand := range []bool{true, false} {
		cluster := startTestCluster(t, "a", "b", "c")
		cluster.commitValue("x")
		cluster.killNodes("a", "b")
		cluster.overrideAlone("c")
		cluster.killNodes("c")
		cluster.startProcesses("a", "b")
		cluster.waitUntilReady()
		expected := []string{"x", recoveryValue}
		if hasLaterCommand {
			cluster.commitValue("command")
			expected[1] = "command"
		}
		cluster.startProcesses("c")
		cluster.runFor(10 * time.Second)
		cluster.requireValues(expected...)
	}
}

func TestNodeWithACopyOfAnotherNodesDiskRejoins(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.commitValue("x")
	*cluster.disks["c"] = *cluster.disks["b"]
	cluster.startNodes("c")
	cluster.requireValues("x")
	require.NotEqual(t, cluster.getStatus("b").RaftID, cluster.getStatus("c").RaftID)
}

// newOverriddenForeignDisk returns the disk of the only node, a, of another fleet with a later generation.
// If isRecovering, the end of the recovery is the last entry, which the disk does not mark as committed.
func newOverriddenForeignDisk(t *testing.T, isRecovering bool) *MemoryStorage {
	foreign := startTestCluster(t, "a")
	foreign.commitValue("found f")
	foreign.disks["a"].state.Identity.RaftID = 0
	foreign.startNodes("a")
	foreign.overrideAlone("a")
	foreign.commitValue("serve")
	if !isRecovering {
		foreign.commitValue("foreign")
	}
	return foreign.disks["a"]
}

func TestEmptyNodeDoesNotRelayTheGenerationOfAnotherFleet(t *testing.T) {
	for _, restartsMajority := range []bool{false, true} {
		cluster := startFiveNodes(t)
		cluster.commitValue("found p")
		cluster.commitValue("own")
		cluster.eraseDisks("a", "b")
		cluster.runFor(5 * time.Second)
		cluster.disks["a"] = newOverriddenForeignDisk(t, false)
		cluster.partition("a", "b")
		cluster.startNodes("a", "b")
		cluster.runFor(5 * time.Second)
		cluster.startNodes("b")
		cluster.partition()
		if restartsMajority {
			cluster.startNodes("c", "d", "e")
		}
		cluster.runFor(15 * time.Second)
		cluster.requireValues("found p", "own")
	}
}

func TestOverrideUsesTheLogOfTheGroupThatRoutersHaveServed(t *testing.T) {
	for _, isRecovering := range []bool{false, true} {
		cluster := startTestCluster(t, "a", "b", "c")
		cluster.commitValue("found p")
		cluster.commitValue("own")
		cluster.runFor(time.Second)
		cluster.eraseDisks("a", "b")
		cluster.disks["a"] = newOverriddenForeignDisk(t, isRecovering)
		cluster.startNodes("a", "b")
		require.Equal(t, isRecovering, cluster.replicas["a"].isRecovering())
		getApplication(cluster.replicas["a"]).servedGroupID = 'p'
		cluster.runFor(5 * time.Second)
		cluster.startNodes("a")
		cluster.runFor(15 * time.Second)
		require.ErrorContains(t, cluster.replicas["a"].Override(OverrideRequest{}), "c has a newer log")
		require.NoError(t, cluster.replicas["c"].Override(OverrideRequest{}))
		cluster.requireValues("found p", "own", recoveryValue)
	}
}

// overrideBehindPartition leaves a and b running with a command that the recovery on c lacks. The partition remains.
func overrideBehindPartition(t *testing.T, command string) *testCluster {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.commitValue("x")
	cluster.partition("c")
	cluster.commitValue(command)
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["c"].Override(OverrideRequest{}))
	cluster.runFor(5 * time.Second)
	require.True(t, cluster.getStatus("c").IsLeader)
	return cluster
}

func TestUnfinishedRecoveryYieldsToCommandsFromBeforeItsOverride(t *testing.T) {
	cluster := overrideBehindPartition(t, "earlier-command")
	cluster.partition()
	cluster.runFor(10 * time.Second)
	cluster.requireValues("x", "earlier-command")
}

func TestOverrideWaitsUntilRoutersHaveCheckedTheRefusingLeader(t *testing.T) {
	for _, isHistoryLost := range []bool{true, false} {
		cluster := overrideBehindPartition(t, "command")
		refuser := getApplication(cluster.replicas["a"])
		refuser.isHistoryUnconfirmed = true
		cluster.partition()
		cluster.runFor(time.Minute)
		require.True(t, cluster.getStatus("a").IsLeader)
		require.False(t, cluster.getStatus("c").IsLeader)
		require.Contains(t, cluster.getStatus("c").Reason, "start one that reaches a")

		refuser.isHistoryUnconfirmed, refuser.isHistoryLost = isHistoryLost, isHistoryLost
		cluster.runFor(10 * time.Second)
		cluster.requireValues("x", map[bool]string{true: recoveryValue, false: "command"}[isHistoryLost])
	}
}

func TestUnfinishedRecoveryYieldsAlthoughAnEarlierReleaseRelaysIt(t *testing.T) {
	cluster := overrideBehindPartition(t, "command")
	generation := cluster.getStatus("c").Generation
	// A node of v0.4.0 joins any later generation, and marks its messages neither as relayed nor as recovering.
	require.NoError(t, cluster.replicas["a"].Step(Message{From: "b", Generation: generation, Poll: &consensusv1.Poll{}}))
	require.NotEqual(t, generation, cluster.getStatus("a").Generation)
}

func TestOverrideOutlastsALeaderThatHasLostItsQuorum(t *testing.T) {
	cluster := overrideBehindPartition(t, "command")
	cluster.killNodes("b")
	cluster.partition()
	cluster.runFor(15 * time.Second)
	cluster.requireValues("x", recoveryValue)
}

func TestOverrideOutlastsALeaderThatHasOnlyDelayedMessagesOfItsQuorum(t *testing.T) {
	cluster := overrideBehindPartition(t, "command")
	// b answers no poll, as if it had stopped and its earlier Raft messages were still in flight.
	cluster.isDropped = func(recipient core.NodeName, message Message) bool {
		return (recipient == "b" || message.From == "b") && (message.Raft == nil || recipient == "c" || message.From == "c")
	}
	cluster.runFor(10 * time.Second)
	require.True(t, cluster.getStatus("a").IsLeader)
	cluster.killNodes("b")
	cluster.runFor(15 * time.Second)
	cluster.requireValues("x", recoveryValue)
}

func TestOverrideOfARecoveryIsNotForeignOnceThatRecoveryHasChangedTheGroupID(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.commitValue("found n")
	getApplication(cluster.replicas["a"]).isHistoryLost = true
	require.NoError(t, cluster.replicas["a"].Override(OverrideRequest{}))
	cluster.runFor(10 * time.Second)
	cluster.requireValues("found n", recoveryValue)

	cluster.partition("c")
	cluster.commitValue("found p")
	cluster.commitValue("serve")
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["c"].Override(OverrideRequest{}))
	cluster.runFor(5 * time.Second)
	getApplication(cluster.replicas["a"]).isHistoryLost = true
	cluster.partition()
	cluster.runFor(10 * time.Second)
	cluster.requireValues("found n", recoveryValue, recoveryValue)
}

func TestMemberIgnoresTheRefusalOfAPollFromBeforeItHadALog(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.commitValue("x")
	cluster.partition("d", "e")
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["d"].Override(OverrideRequest{}))
	var refusals []addressedMessage
	cluster.isDropped = func(recipient core.NodeName, message Message) bool {
		if recipient == "e" && message.From == "a" && message.Report.GetRefusedGeneration() != 0 {
			refusals = append(refusals, addressedMessage{recipient, message})
		}
		isRelayedPoll := recipient == "a" && message.From == "e" && message.IsRelay
		return !isRelayedPoll && (recipient >= "d") != (message.From >= "d")
	}
	cluster.waitUntil(func() bool {
		return cluster.getStatus("e").Phase == PhaseVoting && cluster.getStatus("e").Leader == "d"
	})
	require.NotEmpty(t, refusals)
	require.NoError(t, cluster.replicas["e"].Step(refusals[len(refusals)-1].message))
	require.Equal(t, cluster.getStatus("d").Generation, cluster.getStatus("e").Generation)
}

func TestLogFromBeforeGroupIDsNeverReplacesThatOfAMajorityWithAnID(t *testing.T) {
	checkForeignDiskRejoins(t, "legacy")
}

func TestNodeThatMissedTheGroupIDStillCompletesAMajority(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.commitValue("legacy")
	cluster.commitValue("x")
	cluster.waitUntilReady()
	cluster.killNodes("c")
	cluster.commitValue("found p")
	cluster.waitUntilReady()
	cluster.killNodes("a")
	cluster.startProcesses("b", "c")
	cluster.requireValues("legacy", "x", "found p")
}

func TestOverrideIncludesANodeThatPollsWithALogFromBeforeGroupIDs(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.commitValue("legacy")
	cluster.commitValue("x")
	cluster.waitUntilReady()
	olderDisk := *cluster.disks["b"]
	cluster.commitValue("found p")
	cluster.waitUntilReady()
	cluster.killNodes("c")
	*cluster.disks["b"] = olderDisk
	cluster.startNodes("b")
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["a"].Override(OverrideRequest{ReachableControls: []core.NodeName{"a", "b"}}))
	cluster.requireValues("legacy", "x", "found p", recoveryValue)
}

// The refusing leader is itself in a recovery, which may wait for the records of d and e while they wait for its end.
func TestLeaderGetsTheRecoveryRecordsOfAGenerationThatItRefuses(t *testing.T) {
	cluster := startFiveNodes(t)
	getApplication(cluster.replicas["a"]).isHistoryLost = true
	require.NoError(t, cluster.replicas["a"].Override(OverrideRequest{}))
	cluster.runFor(10 * time.Second)
	cluster.requireValues(recoveryValue)

	cluster.partition("d", "e")
	cluster.commitValue("command")
	cluster.runFor(15 * time.Second)
	require.NoError(t, cluster.replicas["d"].Override(OverrideRequest{}))
	cluster.runFor(5 * time.Second)
	refuser := getApplication(cluster.replicas["a"])
	refuser.isHistoryLost, refuser.isHistoryUnconfirmed, refuser.recoveryRecords = false, true, map[core.NodeName][]string{}
	cluster.partition()
	cluster.runFor(10 * time.Second)
	for _, name := range []core.NodeName{"d", "e"} {
		require.Equal(t, PhaseVoting, cluster.getStatus(name).Phase)
		require.Contains(t, refuser.recoveryRecords[name], "recovery,recovery", name)
	}

	refuser.isHistoryUnconfirmed = false
	cluster.runFor(15 * time.Second)
	cluster.requireValues(recoveryValue, "command")
}
