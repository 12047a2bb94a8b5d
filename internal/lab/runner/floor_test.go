package runner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/model/relay/mincut"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func TestFloorFollowsTheFaultsOfOrigins(t *testing.T) {
	fleet := topology.Default()
	fleet.OriginSites, fleet.Network.OriginBandwidth = []core.SiteName{"site1", "site3"}, 30*units.Mbit
	start := time.Unix(1000, 0)
	newFault := func(name core.NodeName, spec fault.Spec, from time.Duration) *FaultRecord {
		nodes := []clusterfile.Node{{Member: core.Member{Name: name}}}
		return &FaultRecord{Injection: &cluster.Injection{Spec: spec, Nodes: nodes}, From: start.Add(from)}
	}
	faults := []*FaultRecord{
		newFault("origin2", fault.Spec{Kind: fault.SlowMachine, Bandwidth: 10 * units.Mbit}, -3*time.Second),
		newFault("origin1", fault.Spec{Kind: fault.Crash}, 18*time.Second),
		newFault("origin2", fault.Spec{Kind: fault.SlowMachine, Bandwidth: units.Gbit}, 19*time.Second),
	}
	for faultCount, expected := range []time.Duration{16 * time.Second, 24 * time.Second, 42 * time.Second, 42 * time.Second} {
		phases := ListNetworkPhases(fleet, faults[:faultCount], start)
		require.Equal(t, expected, mincut.ComputeTransferTime(phases, 120*units.MB, fleet.SiteNames()))
	}
}
