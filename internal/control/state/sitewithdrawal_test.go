package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func (m *machine) withdrawSite(site string) error {
	return m.apply("set_withdrawn_sites {rollout_id: %d sites: %q}", m.GetLatestRollout().GetId(), site)
}

func TestWithdrawalNeedsARolloutThatPermitsIt(t *testing.T) {
	m := newMachine(t)
	m.stage("v1")
	require.ErrorContains(t, m.withdrawSite("c"), "withdraw_sites")
	require.NoError(t, m.execute("promote_rollout {withdraw_sites: true}"))
	require.NoError(t, m.execute(`start_rollout {version: "v1"}`))
	require.NoError(t, m.withdrawSite("c"))
	require.NoError(t, m.execute("abort_rollout {}"))
	require.Error(t, m.withdrawSite("b"))
	require.NoError(t, m.apply("set_withdrawn_sites {}"))
	require.False(t, m.IsSiteWithdrawn("c"))
}

func TestSurrenderEndsOnlyEarlierGrants(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute(`start_rollout {version: "v1" options {withdraw_sites: true}}`))
	require.NoError(t, m.withdrawSite("c"))
	firstIndex := m.index
	require.NoError(t, m.apply("set_withdrawn_sites {}"))
	m.reportAllSites()
	m.report("c1", 0)
	require.NoError(t, m.withdrawSite("c"))
	secondIndex := m.index

	m.renew("c1", fmt.Sprint("surrender_index: ", firstIndex))
	require.Error(t, m.commit())
	m.renew("c1", fmt.Sprint("surrender_index: ", secondIndex))
	require.NoError(t, m.commit())
}

func TestWithdrawalNeedsClusterVersion6(t *testing.T) {
	m := newMachine(t)
	m.setClusterVersion(core.ClusterVersion5)
	for _, command := range []string{"start_rollout {options {withdraw_sites: true}}", "undo_rollout {options {withdraw_sites: true}}", "promote_rollout {withdraw_sites: true}"} {
		require.ErrorContains(t, m.CheckCommand(m.parseEntry("command {"+command+"}").GetCommand()), "--withdraw-sites requires cluster version 6")
	}
	require.NoError(t, m.execute(`undo_rollout {version: "v1" options {urgent: true}}`))
	require.False(t, m.MayWithdrawSites())
}
