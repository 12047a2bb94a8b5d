package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

func TestReferenceWorkerCountsOnNeitherSideOfTheGate(t *testing.T) {
	for name, test := range map[string]struct {
		routerVersion, verifiedSlots uint32
		expectsToCommit              bool
	}{
		"70% of the serving slots":               {core.ClusterVersion6, 70, true},
		"69% of the serving slots":               {core.ClusterVersion6, 69, false},
		"an older router adds the reference":     {core.ClusterVersion5, 69 + 50, false},
		"an older router has 70% without it too": {core.ClusterVersion5, 70 + 50, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			require.NoError(t, m.execute(`add_nodes {members {name: "a-reference" role: "worker" site: "a" address: "new:1" slots: 50}}`))
			require.NoError(t, m.apply(`update_references {roles {key: "a-reference" value: true} roles {key: "a1" value: true} roles {key: "removed" value: true}}`))
			require.False(t, controlapi.IsReference(m.GetDesiredState(), "a1"))
			m.stage("v1")
			m.renew("a1", fmt.Sprintf("cluster_version: %d capacity {digest: %s verified_slots: %d}", test.routerVersion, formatDigest("v1"), test.verifiedSlots))
			require.Equal(t, test.expectsToCommit, m.commit() == nil)
		})
	}
}

func TestReferenceTableKeepsTheVerdictsOfOlderWorkers(t *testing.T) {
	const update = `update_references {records {scope {platform: "gpu%d"} ban_reason: %q}}`
	m := newMachine(t)
	m.setClusterVersion(core.ClusterVersion5)
	require.NoError(t, m.apply(`update_swaps {check {worker: "a-worker"} verdict {scope {platform: "gpu"} result: RESULT_PASSED}}`))
	require.ErrorContains(t, m.apply(update, 0, ""), "cluster version 6")
	m.setClusterVersion(core.ClusterVersion6)
	for index := range controlapi.MaxScopeCount + 1 {
		require.NoError(t, m.apply(update, index, ""))
	}
	require.NoError(t, m.apply(update, 1, "stale"))
	desired := m.NewDesiredState("a", 0)
	require.Len(t, desired.GetReferenceTable(), controlapi.MaxScopeCount)
	require.Equal(t, "stale", desired.GetReferenceTable()[controlapi.MaxScopeCount-1].GetBanReason())
	require.Len(t, desired.GetSwapVerdicts(), 1)
	require.Nil(t, desired.GetSwapCheck())
}
