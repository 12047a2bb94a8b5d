package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func (m *machine) joinWorker(name, site string) {
	require.NoError(m.t, m.execute(`register_node {join: true member {name: %q role: "worker" site: %q address: "%[1]s:1" slots: 1}}`, name, site))
}

func TestSiteThatTheCommitDidNotIncludeIsUntried(t *testing.T) {
	for clusterVersion, expectedSites := range map[uint32][]string{core.ClusterVersion4: nil, core.ClusterVersion5: {"d"}} {
		m := newMachine(t)
		m.setClusterVersion(clusterVersion)
		m.rollOut("v1")
		require.NoError(t, m.execute(`remove_node {name: "b-worker"}`))
		for _, site := range []string{"a", "b", "d"} {
			m.joinWorker(site+"-first", site)
			m.joinWorker(site+"-second", site)
		}
		require.Equal(t, expectedSites, m.GetDesiredState().GetUntriedSites())
		require.NoError(t, m.apply(`complete_join {workers: "b-second"}`))
		// The leader has computed this commit before site d was added.
		m.rollOut("v2")
		require.Equal(t, expectedSites, m.GetDesiredState().GetUntriedSites())
		require.NoError(t, m.apply(`complete_join {workers: "d-first"}`))
		m.rollOut("v3")
		require.Empty(t, m.GetDesiredState().GetUntriedSites())
	}
}

func TestRecoveryKeepsTheUntriedSites(t *testing.T) {
	m := newMachine(t)
	m.setClusterVersion(core.ClusterVersion5)
	m.stage("v1")
	require.NoError(t, m.apply(`commit {rollout_id: %d epoch: 1 untried_sites: "c"}`, m.GetLatestRollout().GetId()))
	require.NoError(t, m.apply("activate {epoch: 1}"))
	m.beginRecovery()
	for _, site := range siteNames {
		m.renew(site+"1", "epoch_record {}")
		m.renew(site+"2", "epoch_record {}")
	}
	require.NoError(t, m.apply(`finish_recovery {recovery_index: %d serving {current {name: "v1" digest: %s}}}`, m.GetRecoveryIndex(), formatDigest("v1")))
	require.Greater(t, m.GetDesiredState().GetEpoch(), uint64(1))
	require.Equal(t, []string{"c"}, m.GetDesiredState().GetUntriedSites())
}

func TestSiteThatIsRemovedAndAddedAgainIsUntried(t *testing.T) {
	for clusterVersion, expectedSites := range map[uint32][]string{core.ClusterVersion4: nil, core.ClusterVersion5: {"b"}} {
		m := newMachine(t)
		m.setClusterVersion(clusterVersion)
		m.rollOut("v1")
		require.NoError(t, m.execute(`drain_site {name: "b" drained: true}`))
		require.NoError(t, m.execute(`remove_site {name: "b"}`))
		m.joinWorker("b-first", "b")
		require.Equal(t, expectedSites, m.GetDesiredState().GetUntriedSites())
	}
}
