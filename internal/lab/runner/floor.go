package runner

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay/mincut"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// listRollouts adds the inputs of the floor to each rollout's observations. A
// block counts as new only if no earlier rollout contained it, and only the faults
// of origins change the network, so the floor is never too high.
func (r *run) listRollouts() []report.Rollout {
	first, _ := r.cluster.Operator.GetVersion(r.scenario.Model.Versions[0].Name)
	earlier := []*manifest.Manifest{first.Manifest}
	var rollouts []report.Rollout
	for _, tracker := range r.trackers {
		rollout := tracker.result
		rollout.NetworkPhases = ListNetworkPhases(r.scenario.Topology, r.faults, rollout.Start)
		rollout.Expect, rollout.PromotedAt = r.resolveExpectation(tracker.step), tracker.promotedAt
		if version, isPublished := r.cluster.Operator.GetVersion(rollout.Version); isPublished && !slices.Contains(earlier, version.Manifest) {
			rollout.NewBytes = units.Bytes(version.Manifest.CountNewBytes(earlier...))
			rollout.WireBytes, rollout.PushTime = tracker.wireBytes.computeMedian(), version.PushTime
			rollout.LoadTime = *cmp.Or(r.scenario.Model.SwapDelay, &r.scenario.Model.LoadDelay)
			earlier = append(earlier, version.Manifest)
		}
		rollouts = append(rollouts, rollout)
	}
	return rollouts
}

// ListNetworkPhases returns the network at start, and after each later change of faults.
func ListNetworkPhases(fleet topology.Topology, faults []*FaultRecord, start time.Time) []mincut.Phase {
	var phases []mincut.Phase
	changes := slices.DeleteFunc(listFaultChanges(faults), start.After)
	for _, instant := range slices.Insert(changes, 0, start) {
		phases = append(phases, mincut.Phase{Start: instant.Sub(start), Network: selectActiveFaults(faults, instant).describeNetwork(fleet)})
	}
	return phases
}

// DescribeNetwork returns the caps of fleet without any fault.
func DescribeNetwork(fleet topology.Topology) mincut.Network {
	return faultSet{}.describeNetwork(fleet)
}

func (s faultSet) describeNetwork(fleet topology.Topology) mincut.Network {
	network := mincut.Network{Links: make(map[mincut.Link]units.Bandwidth)}
	for _, link := range fleet.Links() {
		network.Links[mincut.Link{From: link.From, To: link.To}] = link.Bandwidth
	}
	nodes := fleet.Nodes()
	for _, site := range fleet.ResolveSites() {
		capacity := mincut.Site{
			Name: site.Name, Ingress: site.Bandwidth, Egress: site.Bandwidth,
			WorkerBandwidth: site.MachineBandwidth, WorkerCount: site.WorkerCount,
		}
		for _, node := range nodes {
			if node.Role == core.RoleOrigin && node.Site == site.Name && s.isResponsive(clusterfile.Node{Member: core.Member{Name: node.Name}}) {
				capacity.Origins = append(capacity.Origins, s.getBandwidth(node))
			}
		}
		network.Sites = append(network.Sites, capacity)
	}
	return network
}

// getBandwidth returns the cap of node's machine, which slow_machine faults can lower.
func (s faultSet) getBandwidth(node topology.Node) units.Bandwidth {
	bandwidth := node.Bandwidth
	for _, injection := range s {
		if injection.Spec.Kind == fault.SlowMachine && injection.HasNode(node.Name) {
			bandwidth = units.SelectLowerCap(bandwidth, injection.Spec.Bandwidth)
		}
	}
	return bandwidth
}
