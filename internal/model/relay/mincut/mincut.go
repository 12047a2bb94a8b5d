// Package mincut computes the shortest time in which any method can copy a
// version from the origins to every worker, given the network's caps.
package mincut

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// Network holds the bandwidth caps that bound a rollout. A cap of 0 is no cap.
type Network struct {
	Sites []Site
	// Links caps directed pairs of sites. An absent pair has no cap.
	Links map[Link]units.Bandwidth
}

// Link is a directed pair of sites.
type Link struct{ From, To core.SiteName }

// Site holds the caps of a site and of its machines.
type Site struct {
	Name            core.SiteName
	Ingress         units.Bandwidth
	Egress          units.Bandwidth
	WorkerBandwidth units.Bandwidth
	WorkerCount     int
	// Origins has the cap of each running origin.
	Origins []units.Bandwidth
}

// Phase is the network from Start, which counts from the start of the transfer, until the next Phase.
type Phase struct {
	Start   time.Duration
	Network Network
}

const (
	// uncapped exceeds any real capacity in bytes, and leaves room for sums within an int64.
	uncapped = 1 << 52
	// maxTransferTime bounds the search in ComputeTransferTime.
	maxTransferTime = 30 * 24 * time.Hour
)

// The vertices of one site in the flow graph.
const (
	ingressVertex = iota
	workersVertex
	// sinkVertex is one worker.
	sinkVertex
	originsVertex
	egressInputVertex
	egressOutputVertex
	siteVertexCount
)

// ComputeMinimumCut returns the lowest maximum flow from all origins together to
// one worker of a required site, or 0 if no cap limits any of them.
func (n Network) ComputeMinimumCut(requiredSites []core.SiteName) units.Bandwidth {
	byteCount := countDeliverableBytes([]Phase{{Network: n}}, time.Second, requiredSites)
	if byteCount == uncapped {
		return 0
	}
	return units.Bandwidth(byteCount)
}

// ComputeTransferTime returns the first millisecond by which every cut can have
// carried size. It returns 0 if no cap limits the transfer, or if the transfer
// is impossible. phases begins at time 0, ascends, and has the same sites throughout.
func ComputeTransferTime(phases []Phase, size units.Bytes, requiredSites []core.SiteName) time.Duration {
	if len(phases) == 0 || countDeliverableBytes(phases, time.Millisecond, requiredSites) == uncapped {
		return 0
	}
	transferTime := time.Millisecond * time.Duration(sort.Search(int(maxTransferTime.Milliseconds()), func(milliseconds int) bool {
		return countDeliverableBytes(phases, time.Duration(milliseconds)*time.Millisecond, requiredSites) >= int64(size)
	}))
	if transferTime == maxTransferTime {
		return 0
	}
	return transferTime
}

// countDeliverableBytes returns the most that every required site can have received
// at deadline. It sums each edge over the phases before it takes the cut, because
// workers store what they received in one phase and can forward it in the next.
func countDeliverableBytes(phases []Phase, deadline time.Duration, requiredSites []core.SiteName) int64 {
	sites := phases[0].Network.Sites
	graph := newFlowGraph(len(sites)*siteVertexCount + 1)
	for _, phase := range slices.Backward(phases) {
		if phase.Start < deadline {
			phase.Network.addCapacities(graph, deadline-phase.Start)
			deadline = phase.Start
		}
	}
	byteCount := int64(uncapped)
	for siteIndex, site := range sites {
		if slices.Contains(requiredSites, site.Name) {
			byteCount = min(byteCount, graph.clone().computeMaximumFlow(len(graph)-1, siteIndex*siteVertexCount+sinkVertex))
		}
	}
	return byteCount
}

// addCapacities adds the bytes that each edge carries in duration. The source is the last vertex of graph.
func (n Network) addCapacities(graph flowGraph, duration time.Duration) {
	addEdge := func(from, to int, bandwidth units.Bandwidth) {
		byteCount := cmp.Or(math.Ceil(float64(bandwidth)*duration.Seconds()), uncapped)
		graph[from][to] = int64(min(float64(graph[from][to])+byteCount, uncapped))
	}
	for siteIndex, site := range n.Sites {
		base := siteIndex * siteVertexCount
		for _, bandwidth := range site.Origins {
			addEdge(len(graph)-1, base+originsVertex, bandwidth)
		}
		if site.WorkerCount == 0 && len(site.Origins) == 0 {
			continue
		}
		addEdge(base+originsVertex, base+workersVertex, 0)
		addEdge(base+originsVertex, base+egressInputVertex, 0)
		addEdge(base+ingressVertex, base+workersVertex, site.Ingress)
		addEdge(base+workersVertex, base+sinkVertex, site.WorkerBandwidth)
		if site.WorkerCount > 0 {
			addEdge(base+workersVertex, base+egressInputVertex, site.WorkerBandwidth*units.Bandwidth(site.WorkerCount))
		}
		addEdge(base+egressInputVertex, base+egressOutputVertex, site.Egress)
		for peerIndex, peer := range n.Sites {
			if peerIndex != siteIndex {
				addEdge(base+egressOutputVertex, peerIndex*siteVertexCount+ingressVertex, n.Links[Link{site.Name, peer.Name}])
			}
		}
	}
}
