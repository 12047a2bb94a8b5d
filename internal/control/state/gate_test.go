package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestGate(t *testing.T) {
	drainSite := func(m *machine, site string) {
		require.NoError(m.t, m.execute("drain_site {name: %q drained: true}", site))
	}
	for name, test := range map[string]struct {
		change          func(*machine)
		expectsToCommit bool
	}{
		"70% in one site":                    {func(m *machine) { m.report("a1", 70) }, true},
		"69% in one site":                    {func(m *machine) { m.report("a1", 69) }, false},
		"two routers' reports are not added": {func(m *machine) { m.report("a1", 40); m.report("a2", 40) }, false},
		"one router's report suffices":       {func(m *machine) { m.report("a2", 0) }, true},
		"report of another version":          {func(m *machine) { m.renew("a1", `capacity {digest: "x" verified_slots: 100}`) }, false},
		"expired site":                       {func(m *machine) { m.report("a1", 0); m.expire("a1") }, true},
		"relinquished site":                  {func(m *machine) { m.renew("a1", "relinquished: true") }, true},
		"a third of the fleet is live":       {func(m *machine) { m.expire("a1"); m.expire("b1") }, false},
		"half of the undrained fleet is live": {func(m *machine) {
			drainSite(m, "a")
			m.expire("a1")
			m.expire("b1")
			m.report("c1", 100)
		}, true},
		"drained site that still holds a lease": {func(m *machine) {
			drainSite(m, "a")
			m.reportAllSites()
			m.report("a1", 0)
		}, false},
		"report from before a registry change": {func(m *machine) { require.NoError(m.t, m.execute(`drain_node {name: "a-worker" drained: true}`)) }, false},
		"report from before a new key": {func(m *machine) {
			require.NoError(m.t, m.execute("import_keys {keys %s}", formatKey("new")))
		}, true},
		"report from before a change of another site": {func(m *machine) {
			require.NoError(m.t, m.execute(`add_nodes {members {name: "a-new" role: "router" site: "a" address: "new:1"}}`))
			m.report("a1", 100)
		}, true},
		"report from before the rollout": {func(m *machine) {
			require.NoError(m.t, m.execute("abort_rollout {}"))
			require.NoError(m.t, m.execute(`start_rollout {version: "v1"}`))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.stage("v1")
			test.change(m)
			if test.expectsToCommit {
				require.NoError(t, m.commit())
			} else {
				require.ErrorContains(t, m.commit(), "gate does not pass")
			}
		})
	}
}

func TestStaleReportBlocksCommit(t *testing.T) {
	m := newMachine(t)
	m.stage("v1")
	const commit = "commit {rollout_id: %d epoch: 1 oldest_fresh_index: %d}"
	rolloutID := m.GetLatestRollout().GetId()
	require.ErrorContains(t, m.apply(commit, rolloutID, rolloutID+1), "gate does not pass")
	require.NoError(t, m.apply(commit, rolloutID, rolloutID))
	require.Len(t, m.GetLatestRollout().GetShares(), len(siteNames))
}

func TestExpiryOfSupersededGrantIsRejected(t *testing.T) {
	m := newMachine(t)
	m.renew("a1", "")
	firstGrantIndex := m.index
	m.renew("a1", "")
	require.Error(t, m.apply(`expire_lease {router: "a1" incarnation: 1 grant_index: %d}`, firstGrantIndex))
	require.Len(t, m.ListHolders(), 1)
}

func TestRenewalsThatGetNoGrant(t *testing.T) {
	m := newMachine(t)
	m.renew("a1", "relinquished: true")
	require.NoError(t, m.apply(`renew_leases {renewals {router: "a1" incarnation: 1 sequence: 1}}`))
	require.NoError(t, m.execute(`drain_node {name: "a2" drained: true}`))
	require.NoError(t, m.execute(`drain_site {name: "b" drained: true}`))
	for router, expected := range map[string]string{"a1": "relinquished", "a2": "drained", "b1": "drained", "a-worker": "not registered", "unknown": "not registered"} {
		require.ErrorContains(t, m.CheckGrant(&controlv1.Renewal{Router: router, Incarnation: 1}), expected)
	}
	require.NoError(t, m.CheckGrant(&controlv1.Renewal{Router: "a1", Incarnation: 2}))
	require.NoError(t, m.execute(`drain_site {name: "b"}`))
	require.NoError(t, m.CheckGrant(&controlv1.Renewal{Router: "b1", Incarnation: 1}))
}
