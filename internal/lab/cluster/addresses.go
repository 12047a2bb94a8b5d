package cluster

import (
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/lab/wan"
	"github.com/gulmora/gulmora/internal/net/loopback"
)

// The ports of a machine. From firstProxyPort on there is one for each site:
// that site's proxy listens there and forwards to peerPort.
const (
	peerPort = iota
	adminPort
	clientPort
	firstProxyPort
)

// addressPlan assigns addresses to the nodes, by their index, and decides which
// connections pass through a proxy.
type addressPlan struct {
	layout            loopback.Layout
	nodes             []topology.Node
	sites             []core.SiteName
	proxyLocalTraffic bool
}

func (p addressPlan) getAddress(nodeIndex, portIndex int) string {
	return p.layout.Address(nodeIndex, portIndex).String()
}

// getSourceIP is empty when all machines share an IP address.
func (p addressPlan) getSourceIP(nodeIndex int) string {
	if p.layout.SharesIP() {
		return ""
	}
	return p.layout.Address(nodeIndex, peerPort).Addr().String()
}

// isAlwaysProxied reports whether even the node's traffic inside its site passes
// through the proxy. That costs CPU, so it does only where a cap or fault needs it.
func (p addressPlan) isAlwaysProxied(node topology.Node) bool {
	return p.proxyLocalTraffic || node.Bandwidth > 0
}

func (p addressPlan) listMachines() []wan.Machine {
	machines := make([]wan.Machine, len(p.nodes))
	for index, node := range p.nodes {
		machines[index] = wan.Machine{Name: node.Name, Site: node.Site, SourceIP: p.getSourceIP(index)}
	}
	return machines
}

// listRoutes returns a site's route to each node, in node order.
func (p addressPlan) listRoutes(siteIndex int) []wan.Route {
	routes := make([]wan.Route, len(p.nodes))
	for index, node := range p.nodes {
		routes[index] = wan.Route{
			Listen:      p.getAddress(index, firstProxyPort+siteIndex),
			SourceSite:  p.sites[siteIndex],
			Target:      p.getAddress(index, peerPort),
			TargetSite:  node.Site,
			Destination: node.Name,
		}
	}
	return routes
}

// buildAddressMap returns the advertised addresses that a node of the given
// site replaces with those of its proxy.
func (p addressPlan) buildAddressMap(siteIndex int, isAlwaysProxied bool) map[string]string {
	addresses := make(map[string]string)
	for index, route := range p.listRoutes(siteIndex) {
		if isAlwaysProxied || route.SourceSite != route.TargetSite || p.isAlwaysProxied(p.nodes[index]) {
			addresses[route.Target] = route.Listen
		}
	}
	return addresses
}
