package runner

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// listRollouts adds the inputs of the floor to each rollout's observations. A
// block counts as new only if no earlier rollout contained it, and the network
// is the healthy one, so the floor is never too high.
func (r *run) listRollouts() []report.Rollout {
	first, _ := r.cluster.Operator.GetVersion(r.scenario.Model.Versions[0].Name)
	earlier := []*manifest.Manifest{first.Manifest}
	var rollouts []report.Rollout
	for _, tracker := range r.trackers {
		rollout := tracker.result
		rollout.Network, rollout.Expect = DescribeNetwork(r.scenario.Topology), r.resolveExpectation(tracker.step)
		if version, isPublished := r.cluster.Operator.GetVersion(rollout.Version); isPublished && !slices.Contains(earlier, version.Manifest) {
			rollout.NewBytes = units.Bytes(version.Manifest.CountNewBytes(earlier...))
			rollout.LoadTime = r.scenario.Model.LoadDelay
			earlier = append(earlier, version.Manifest)
		}
		rollouts = append(rollouts, rollout)
	}
	return rollouts
}

// DescribeNetwork returns the caps of fleet, from which a report computes the floor.
func DescribeNetwork(fleet topology.Topology) report.Network {
	network := report.Network{Links: make(map[report.Link]units.Bandwidth)}
	for _, link := range fleet.Links() {
		network.Links[report.Link{From: link.From, To: link.To}] = link.Bandwidth
	}
	nodes := fleet.Nodes()
	for _, site := range fleet.ResolveSites() {
		capacity := report.SiteCapacity{
			Name: site.Name, Ingress: site.Bandwidth, Egress: site.Bandwidth,
			WorkerBandwidth: site.MachineBandwidth, WorkerCount: site.WorkerCount,
		}
		for _, node := range nodes {
			if node.Role == core.RoleOrigin && node.Site == site.Name {
				capacity.OriginCount++
				capacity.OriginBandwidth = node.Bandwidth
			}
		}
		network.Sites = append(network.Sites, capacity)
	}
	return network
}
