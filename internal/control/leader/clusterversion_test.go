package leader_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func (f *fleet) getSnapshot() *controlv1.Snapshot {
	encoded, err := f.EncodeSnapshot()
	require.NoError(f.t, err)
	snapshot := &controlv1.Snapshot{}
	require.NoError(f.t, proto.Unmarshal(encoded, snapshot))
	return snapshot
}

// setClusterVersion replaces the state with the same one as a binary of version wrote it.
func (f *fleet) setClusterVersion(version uint32) {
	snapshot := f.getSnapshot()
	snapshot.StateMachineVersion = version
	encoded, err := proto.Marshal(snapshot)
	require.NoError(f.t, err)
	require.NoError(f.t, f.RestoreSnapshot(consensus.Entry{Position: f.position, Data: encoded, AppendedAt: f.now.Boot}))
}

// requireWrittenVersion checks the label of the snapshot, and of the entries of the next 2 s.
func (f *fleet) requireWrittenVersion(expected uint32) {
	f.t.Helper()
	f.hasQuorum = false
	f.runFor(2 * time.Second)
	failoverEntry, err := f.EncodeFailoverEntry()
	require.NoError(f.t, err)
	require.NotEmpty(f.t, f.uncommitted)
	for _, proposed := range append(f.uncommitted, consensus.Entry{Data: failoverEntry}) {
		entry, err := state.DecodeEntry(proposed.Data)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, entry.GetStateMachineVersion())
	}
	f.hasQuorum = true
	f.runStep()
	require.Equal(f.t, expected, f.getSnapshot().GetStateMachineVersion())
}

func TestClusterVersionRisesOnlyWhenEveryControlNodeSupportsIt(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "second" role: "control" site: "s1" address: "host:2"} members {name: "third" role: "control" site: "s2" address: "host:3"}}`)
	f.setClusterVersion(core.OldestClusterVersion)
	f.requireWrittenVersion(core.OldestClusterVersion)

	f.RecordBinary("second", core.GetBinary())
	f.RecordBinary("third", core.Binary{ClusterVersion: core.OldestClusterVersion})
	f.requireWrittenVersion(core.OldestClusterVersion)

	f.runFor(2 * time.Second) // The report of second expires.
	f.RecordBinary("third", core.GetBinary())
	f.requireWrittenVersion(core.OldestClusterVersion)

	f.RecordBinary("second", core.GetBinary())
	f.runStep()
	f.requireWrittenVersion(core.LatestClusterVersion)
	require.Equal(t, core.LatestClusterVersion, f.sites[0].holder.GetDesiredState().GetClusterVersion())
}

func TestRouterBelowTheOldestClusterVersionGetsNoLease(t *testing.T) {
	f := newFleet(t, true)
	var rejection error
	request := &controlv1.RenewRequest{Renewal: &controlv1.Renewal{Router: "s0-router", Incarnation: 2, Sequence: 1, ClusterVersion: core.OldestClusterVersion - 1}}
	f.Renew(request, func(_ *controlv1.RenewResponse, err error) { rejection = err })
	f.runFor(time.Second)
	require.ErrorContains(t, rejection, "s0-router runs a binary below cluster version 5")
	require.Len(t, f.GetState().ListHolders(), siteCount)
}

// newFleetAtVersion returns a fleet whose second control node keeps the cluster version from rising.
func newFleetAtVersion(t *testing.T, version uint32) *fleet {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "second" role: "control" site: "s1" address: "host:2"}}`)
	f.setClusterVersion(version)
	return f
}

func TestRaiseGivesEveryMemberTheLeadersState(t *testing.T) {
	f := newFleetAtVersion(t, core.OldestClusterVersion)
	diverged := f.getSnapshot()
	diverged.DesiredState.Registry.Versions, diverged.Holders = nil, nil
	encoded, err := proto.Marshal(diverged)
	require.NoError(t, err)
	follower := leader.New(leader.Options{Name: "second", Config: leader.DefaultConfig(), Clock: f, Logger: slog.New(slog.DiscardHandler), OnChange: func() {}})
	require.NoError(t, follower.RestoreSnapshot(consensus.Entry{Data: encoded}))

	// The leader proposes the raise before this command has applied.
	f.hasQuorum = false
	f.execute(`drain_node {name: "s0-w0" drained: true}`)
	f.RecordBinary("second", core.GetBinary())
	f.runFor(time.Second)
	for _, entry := range f.uncommitted {
		require.NoError(t, follower.Apply(entry))
	}
	f.hasQuorum = true
	f.commitEntries()
	require.Equal(t, core.LatestClusterVersion, f.GetState().GetClusterVersion())
	require.True(t, controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "s0-w0").GetDrained())
	encoded, err = follower.EncodeSnapshot()
	require.NoError(t, err)
	require.True(t, f.GetState().IsEqualTo(encoded))
}

func TestLeaderThatLacksAnEpochDoesNotRaiseTheClusterVersion(t *testing.T) {
	f := newFleetAtVersion(t, core.OldestClusterVersion)
	withoutEpoch, err := f.EncodeSnapshot()
	require.NoError(t, err)
	f.execute(`start_rollout {version: "v2"}`)
	f.runUntilState("active")
	f.runFor(time.Second)
	require.NoError(t, f.RestoreSnapshot(consensus.Entry{Position: f.position, Data: withoutEpoch, AppendedAt: f.now.Boot}))
	f.electLeader()
	f.beforeStep = func() { f.RecordBinary("second", core.GetBinary()) }
	f.runFor(10 * time.Second)
	require.Equal(t, core.OldestClusterVersion, f.GetState().GetClusterVersion())
}
