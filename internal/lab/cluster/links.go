package cluster

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/topology"
)

// Links is a lab's emulated network without its nodes, for running another
// program at the nodes' addresses.
type Links struct {
	cluster *Cluster
	plan    addressPlan
}

// StartLinks starts the proxies of a valid topology in an absolute directory.
func StartLinks(ctx context.Context, options Options) (*Links, error) {
	c := &Cluster{options: options, topology: options.Topology}
	c.onFailure.Store(&options.OnFailure)
	plan, err := c.startNetwork(ctx)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return &Links{cluster: c, plan: plan}, nil
}

// Close kills the proxies.
func (l *Links) Close() error { return l.cluster.Close() }

// GetLinkBytes returns the bytes sent from one site to another.
func (l *Links) GetLinkBytes(from, to core.SiteName) units.Bytes {
	return l.cluster.GetLinkBytes(from, to)
}

// GetAddress returns where a node listens. It connects from the same IP address.
func (l *Links) GetAddress(name core.NodeName) netip.AddrPort {
	return l.plan.layout.Address(l.findNodeIndex(name), peerPort)
}

// GetRoute returns the address that one node dials to reach another.
func (l *Links) GetRoute(from, to core.NodeName) netip.AddrPort {
	source, target := l.plan.nodes[l.findNodeIndex(from)], l.GetAddress(to).String()
	addresses := l.plan.buildAddressMap(slices.Index(l.plan.sites, source.Site), l.plan.isAlwaysProxied(source))
	return netip.MustParseAddrPort(cmp.Or(addresses[target], target))
}

func (l *Links) findNodeIndex(name core.NodeName) int {
	return slices.IndexFunc(l.plan.nodes, func(node topology.Node) bool { return node.Name == name })
}
