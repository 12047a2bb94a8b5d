package cluster

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/lab/wan"
)

// linkConditions is the state of one directed link.
type linkConditions struct {
	delay     time.Duration
	bandwidth units.Bandwidth
	isBlocked bool
}

// applyNetworkConditions requires c.mutex.
func (c *Cluster) applyNetworkConditions() {
	ApplyNetworkConditions(c.network, c.topology, c.injections)
}

// ApplyNetworkConditions sets the emulator to the topology plus the active faults.
func ApplyNetworkConditions(network *wan.Network, fleet topology.Topology, injections []*Injection) {
	for _, site := range fleet.ResolveSites() {
		network.SetSiteBandwidth(site.Name, site.Bandwidth, site.Bandwidth)
	}
	for _, link := range fleet.Links() {
		conditions := computeLinkConditions(link, injections)
		network.SetLinkDelay(link.From, link.To, conditions.delay, fleet.Network.Jitter/2)
		network.SetLinkBandwidth(link.From, link.To, conditions.bandwidth)
		network.SetLinkBlocked(link.From, link.To, conditions.isBlocked)
	}
	for _, node := range fleet.Nodes() {
		bandwidth, isBlocked := node.Bandwidth, false
		for _, injection := range injections {
			if injection.Spec.Kind == fault.SlowMachine && injection.HasNode(node.Name) {
				bandwidth = units.SelectLowerCap(bandwidth, injection.Spec.Bandwidth)
			}
			isBlocked = isBlocked || injection.Spec.Kind == fault.Disconnect && injection.HasNode(node.Name)
		}
		network.SetMachineBandwidth(node.Name, bandwidth, bandwidth)
		network.SetMachineBlocked(node.Name, isBlocked)
	}
}

func computeLinkConditions(link topology.Link, injections []*Injection) linkConditions {
	conditions := linkConditions{delay: link.RoundTrip / 2, bandwidth: link.Bandwidth}
	for _, injection := range injections {
		if injection.AffectsLink(link.From, link.To) {
			conditions.delay += injection.Spec.Delay
			conditions.bandwidth = units.SelectLowerCap(conditions.bandwidth, injection.Spec.Bandwidth)
			conditions.isBlocked = conditions.isBlocked || injection.Spec.Kind == fault.Partition
		}
	}
	return conditions
}

// AffectsLink reports whether the injection is a link fault that covers the
// traffic from one site to another.
func (i *Injection) AffectsLink(from, to core.SiteName) bool {
	if from == to || i.Spec.Kind != fault.Partition && i.Spec.Kind != fault.SlowLink {
		return false
	}
	connects := func(target, peer core.SiteName) bool {
		if len(i.Spec.Peers) > 0 {
			return slices.Contains(i.Sites, target) && slices.Contains(i.Spec.Peers, peer)
		}
		return slices.Contains(i.Sites, target) && !slices.Contains(i.Sites, peer)
	}
	return i.Spec.Direction != fault.Inbound && connects(from, to) || i.Spec.Direction != fault.Outbound && connects(to, from)
}

// GetLinkBytes returns the bytes sent from one site to another since Start.
func (c *Cluster) GetLinkBytes(from, to core.SiteName) units.Bytes {
	return c.network.GetLinkBytes(from, to)
}

// GetSentBytes returns the bytes that a node has sent to other sites since Start.
func (c *Cluster) GetSentBytes(name core.NodeName) units.Bytes {
	sent, _ := c.network.GetWideAreaBytes(name)
	return sent
}
