package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func newRegionalMachine(t *testing.T) *machine {
	m := newMachine(t)
	m.setClusterVersion(core.ClusterVersion6)
	require.NoError(t, m.execute("import_keys {}"))
	m.registerRegion("a1", "eu")
	return m
}

func (m *machine) registerRegion(router, region string) {
	require.NoError(m.t, m.execute(`register_node {member {name: %q role: "router" site: %q address: "host:1" region: %q}}`, router, router[:1], region))
}

func (m *machine) createRegionalKey(name, region string) error {
	return m.execute("create_key {name: %q sha256: %s region: %q}", name, formatDigest(name), region)
}

func TestKeyNeedsASiteWhoseRoutersAgreeOnItsRegion(t *testing.T) {
	m := newRegionalMachine(t)
	require.ErrorContains(t, m.createRegionalKey("bank", "us"), `no site has the region "us" (the fleet's regions: eu)`)
	require.NoError(t, m.createRegionalKey("bank", "eu"))
	m.registerRegion("a2", "us")
	for _, region := range []string{"eu", "us"} {
		require.ErrorContains(t, m.createRegionalKey("shop", region), "the fleet's regions: none")
	}
	m.registerRegion("a1", "")
	require.NoError(t, m.createRegionalKey("shop", "us"))
	require.Equal(t, []string{"eu", "us"}, m.ListKeyRegions())
}

func TestRegionalKeyAndALeaseOfAnEarlierReleaseExcludeEachOther(t *testing.T) {
	m := newRegionalMachine(t)
	m.renew("b1", "cluster_version: 5")
	require.ErrorContains(t, m.createRegionalKey("bank", "eu"), "upgrade b1")
	m.expire("b1")
	require.NoError(t, m.createRegionalKey("bank", "eu"))

	earlier := &controlv1.Renewal{Router: "b1", ClusterVersion: core.ClusterVersion5}
	require.ErrorContains(t, m.CheckGrant(earlier), "ignores the regions of API keys")
	require.NoError(t, m.CheckGrant(&controlv1.Renewal{Router: "b1", ClusterVersion: core.ClusterVersion6}))
	require.NoError(t, m.execute(`revoke_key {name: "bank"}`))
	require.NoError(t, m.CheckGrant(earlier))
}

func TestRegionsNeedClusterVersion6(t *testing.T) {
	m := newMachine(t)
	m.setClusterVersion(core.ClusterVersion5)
	for _, operation := range []string{`create_key {region: "eu"}`, `register_node {member {region: "eu"}}`, `add_nodes {members {region: "eu"}}`} {
		require.ErrorContains(t, m.CheckCommand(m.parseEntry("command {"+operation+"}").GetCommand()), "requires cluster version 6")
	}
}
