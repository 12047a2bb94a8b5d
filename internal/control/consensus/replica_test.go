package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestOnlyLeaderAcceptsProposals(t *testing.T) {
	cluster := startFiveNodes(t)
	_, err := cluster.replicas["b"].Propose([]byte("forwarded"))
	require.ErrorIs(t, err, ErrNotLeader)
	_, err = cluster.replicas["a"].Propose(make([]byte, MaxProposalBytes+1))
	require.ErrorContains(t, err, "proposal size")
	cluster.commitValue("x")
	cluster.requireValues("x")
}

func TestEntryCarriesLocalAppendTime(t *testing.T) {
	cluster := startFiveNodes(t)
	proposedAt := cluster.now
	cluster.commitValue("x")
	cluster.waitUntilReady()
	require.Equal(t, proposedAt.Add(2*TickInterval), getApplication(cluster.replicas["b"]).lastEntry.AppendedAt)

	restartedAt := cluster.now
	cluster.startNodes("b")
	cluster.waitUntilReady()
	require.Equal(t, restartedAt, getApplication(cluster.replicas["b"]).lastEntry.AppendedAt)
}

func TestLaggingFollowerReceivesSnapshot(t *testing.T) {
	cluster := startFiveNodes(t)
	raftID := cluster.getStatus("e").RaftID
	cluster.killNodes("e")
	var values []string
	for index := range 50 {
		values = append(values, fmt.Sprint(index))
		cluster.commitValue(values[index])
	}
	require.Less(t, uint64(len(cluster.disks["a"].state.Entries)), cluster.config.SnapshotEntryCount)
	cluster.startNodes("e")
	cluster.requireValues(values...)
	require.Equal(t, raftID, cluster.getStatus("e").RaftID)
}

func TestFailoverTakesOneElection(t *testing.T) {
	cluster := startFiveNodes(t)
	term := cluster.getStatus("a").Term
	cluster.killNodes("a")
	elapsed := cluster.waitUntil(func() bool { return cluster.findLeader() != nil })
	require.Less(t, elapsed, 2*time.Second)
	require.Equal(t, term+1, cluster.findLeader().leadership.Term)
}

func TestUrgentFailoverNeedsMajorityToSuspectLeader(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.commitValue("urgent")
	cluster.waitUntilReady()
	leadership := cluster.getStatus("a").Leadership
	cluster.isDropped = func(recipient core.NodeName, message Message) bool { return message.From == "a" && recipient <= "c" }
	cluster.runFor(5 * time.Second)
	cluster.partition()
	cluster.waitUntilReady()
	require.Equal(t, leadership, cluster.getStatus("a").Leadership)

	cluster.killNodes("a")
	require.Less(t, cluster.waitUntil(func() bool { return cluster.findLeader() != nil }), time.Second)
}

func TestFailoverEntryCommitsWithTheFirstEntryOfTheTerm(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.commitValue("urgent")
	cluster.waitUntilReady()
	cluster.killNodes("a")
	cluster.waitUntil(func() bool { return cluster.findLeader() != nil })
	require.Equal(t, []string{"urgent", "failover"}, getApplication(cluster.findLeader()).Values)
	cluster.commitValue("x")
	cluster.requireValues("urgent", "failover", "x")
}

func TestLeadershipTransferSkipsElectionTimeout(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.runFor(time.Second)
	require.True(t, cluster.replicas["a"].TransferLeadership())
	elapsed := cluster.waitUntil(func() bool { return cluster.getStatus("b").IsLeader })
	require.Less(t, elapsed, cluster.config.ElectionTimeout/3)
}

func TestMembershipFollowsRegistry(t *testing.T) {
	cluster := startTestCluster(t, "a")
	cluster.eraseDisks("b", "c")
	cluster.startNodes("b", "c")
	cluster.runFor(10 * time.Second)
	require.Contains(t, cluster.getStatus("b").Reason, "gulmora node add")

	cluster.commitValue("add b")
	cluster.commitValue("add c")
	cluster.requireValues("add b", "add c")
	cluster.commitValue("remove a")
	cluster.waitUntil(func() bool { return len(cluster.getStatus("b").Members) == 2 })
	cluster.killNodes("a")
	cluster.commitValue("x")
	cluster.requireValues("add b", "add c", "remove a", "x")
}

func TestRemovalWaitsForRemainingQuorum(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	cluster.killNodes("c")
	cluster.runFor(5 * time.Second)
	cluster.commitValue("remove b")
	cluster.runFor(10 * time.Second)
	require.Len(t, cluster.getStatus("a").Members, 3)
	cluster.startNodes("c")
	cluster.waitUntil(func() bool { return len(cluster.getStatus("a").Members) == 2 })
}

func TestConfigValidation(t *testing.T) {
	require.NoError(t, DefaultConfig().Validate())
	require.ErrorContains(t, Config{}.Validate(), "heartbeat_interval")
	require.ErrorContains(t, Config{HeartbeatInterval: time.Second, ElectionTimeout: time.Second}.Validate(), "election_timeout")
	require.ErrorContains(t, Config{HeartbeatInterval: time.Second, ElectionTimeout: time.Minute}.Validate(), "snapshot_entry_count")
}
