package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// newWitnessedMachine returns a fleet that serves v1, whose witnesses are a1, b1 and c1.
func newWitnessedMachine(t *testing.T) *machine {
	m := newMachine(t)
	m.rollOut("v1")
	for _, site := range siteNames {
		m.renew(site+"1", "cluster_version: 6")
	}
	require.NoError(t, m.apply("set_extension_limit {extension_limit {seconds: 60} clock_rate_ratio: 1.002}"))
	require.NoError(t, m.setWitnesses("a1", "b1", "c1"))
	return m
}

func (m *machine) setWitnesses(names ...string) error {
	change := &controlv1.SetWitnesses{}
	for _, name := range names {
		change.Witnesses = append(change.Witnesses, &controlv1.WitnessMember{Name: name, Site: name[:1]})
	}
	return m.applyEntry(&controlv1.Entry{Operation: &controlv1.Entry_SetWitnesses{SetWitnesses: change}})
}

func (m *machine) listExtendedSites() []string {
	return m.EvaluateGate(0, (*controlv1.Holder).GetRenewal).ExtendedSites
}

func TestRestrictionsAreBarriers(t *testing.T) {
	for command, isBarrier := range map[string]bool{
		`revoke_credential {name: "bob"}`:                                                     true,
		`drain_node {name: "a2" drained: true}`:                                               true,
		`drain_node {name: "a-worker" drained: true}`:                                         true,
		`drain_site {name: "b" drained: true}`:                                                true,
		`remove_node {name: "a2"}`:                                                            true,
		`start_rollout {version: "v2"}`:                                                       false,
		`add_nodes {members {name: "w" role: "worker" site: "a" address: "host:2" slots: 1}}`: false,
	} {
		m := newWitnessedMachine(t)
		require.NoError(t, m.execute("%s", command))
		require.Equal(t, isBarrier, m.GetFencing().GetBarrierIndex() == m.index, command)
	}
}

func TestCommitIsBarrierWithFenceDelay(t *testing.T) {
	m := newWitnessedMachine(t)
	m.stage("v2")
	published := m.NewDesiredState("a", 0)
	require.NoError(t, m.commit())
	require.Equal(t, m.index, m.NewDesiredState("a", 0).GetFencing().GetBarrierIndex())
	require.Equal(t, 10*time.Second, m.GetFencing().GetFenceDelay().AsDuration())
	require.Less(t, published.GetFencing().GetBarrierIndex(), m.index)
}

func TestSiteWithoutHolderBlocksGateUntilItsSuspensionIsSealed(t *testing.T) {
	m := newWitnessedMachine(t)
	m.stage("v2")
	m.expire("c1")
	require.Equal(t, []string{"c"}, m.listExtendedSites())
	require.Error(t, m.commit())

	require.NoError(t, m.apply(`suspend_sites {sites: ["b", "c"]}`))
	suspensionIndex := m.index
	require.Equal(t, []string{"c"}, m.GetFencing().GetSuspendedSites(), "site b has a live holder")
	require.Equal(t, suspensionIndex, m.GetFencing().GetBarrierIndex())
	require.Equal(t, suspensionIndex, m.GetAwaitedBarrier())
	require.NoError(t, m.apply("record_seal {barrier_index: %d}", suspensionIndex-1))
	require.Error(t, m.commit())

	require.NoError(t, m.apply("record_seal {barrier_index: %d}", suspensionIndex))
	require.Zero(t, m.GetAwaitedBarrier())
	m.commitAndActivate()
	require.Empty(t, m.GetFencing().GetSuspendedSites(), "the end of the rollout readmits the site")
}

func TestGrantReadmitsSuspendedSite(t *testing.T) {
	m := newWitnessedMachine(t)
	m.stage("v2")
	m.expire("c1")
	require.NoError(t, m.apply(`suspend_sites {sites: "c"}`))
	require.NoError(t, m.apply("record_seal {barrier_index: %d}", m.index))
	require.Empty(t, m.listExtendedSites())
	m.report("c2", 0)
	m.expire("c2")
	require.Equal(t, []string{"c"}, m.listExtendedSites())
}

func TestWitnessSetChangesOnceItsSealHasEnded(t *testing.T) {
	m := newWitnessedMachine(t)
	require.ErrorContains(t, m.setWitnesses("a-worker", "b1", "c1"), "not a registered router")
	require.NoError(t, m.setWitnesses("a2", "b1", "c1"))
	changeIndex := m.index
	require.ErrorContains(t, m.setWitnesses("a2", "b2", "c1"), "not sealed")
	require.NoError(t, m.apply("record_seal {barrier_index: %d}", changeIndex-1))
	require.Len(t, m.ListWitnesses(), 6)
	require.NoError(t, m.apply("record_seal {barrier_index: %d}", changeIndex))
	require.Len(t, m.ListWitnesses(), 3)
	require.Equal(t, m.index, m.GetFencing().GetBarrierIndex())
}

func TestRemovedWitnessStaysRemovedAndOnlyStatementStopsIt(t *testing.T) {
	m := newWitnessedMachine(t)
	require.NoError(t, m.execute(`remove_node {name: "a1"}`))
	require.NoError(t, m.execute(`add_nodes {members {name: "a1" role: "router" site: "a" address: "host:2"}}`))
	require.NoError(t, m.execute(`drain_site {name: "b" drained: true}`))
	require.NoError(t, m.execute(`remove_site {name: "b" is_stopped: true}`))
	var flags [][2]bool
	for _, member := range m.ListWitnesses() {
		flags = append(flags, [2]bool{member.GetIsRemoved(), member.GetIsStopped()})
	}
	require.Equal(t, [][2]bool{{true, false}, {true, true}, {false, false}}, flags)
}

func TestRemovalKeepsMajorityOfEachWitnessSet(t *testing.T) {
	m := newWitnessedMachine(t)
	require.NoError(t, m.execute(`remove_node {name: "a1"}`))
	require.NoError(t, m.setWitnesses("a2", "b2", "c2"))
	require.NoError(t, m.execute(`drain_site {name: "b" drained: true}`))
	for _, removal := range []string{`remove_node {name: "b1"}`, `remove_nodes {names: ["a2", "c2"]}`, `remove_site {name: "b"}`} {
		require.ErrorContains(t, m.execute("%s", removal), "this would leave 1 of 3 witnesses")
	}
	require.NoError(t, m.execute(`remove_site {name: "b" is_stopped: true}`))
}

func TestBlockedHolderCountsOnlyTowardFenceDelay(t *testing.T) {
	m := newWitnessedMachine(t)
	require.NoError(t, m.apply(`renew_leases {ttl {seconds: 30} renewals {router: "a2" incarnation: 1 sequence: 1 cluster_version: 6 voters: "a-worker"}}`))
	grantIndex := m.index
	require.Error(t, m.apply(`block_holder {router: "a2" incarnation: 1 grant_index: %d}`, grantIndex-1))
	require.NoError(t, m.apply(`block_holder {router: "a2" incarnation: 1 grant_index: %d}`, grantIndex))
	m.stage("v2")
	require.NoError(t, m.commit())
	require.Equal(t, 30*time.Second, m.GetFenceDelay())
	require.NoError(t, m.apply("begin_early_activation {epoch: 2}"))
	require.False(t, m.FindHolder("a2", 1).GetMustRelease())

	m.renew("a2", "")
	require.False(t, m.FindHolder("a2", 1).GetIsBlocked())
	require.Equal(t, m.index, m.FindHolder("a2", 1).GetVoterChangeIndex())
}
