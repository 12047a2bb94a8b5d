package report

import (
	"cmp"
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// Network holds the bandwidth caps that bound a rollout. A cap of 0 is no cap.
type Network struct {
	Sites []SiteCapacity
	// Links caps directed pairs of sites. An absent pair has no cap.
	Links map[Link]units.Bandwidth
}

// Link is a directed pair of sites.
type Link struct{ From, To core.SiteName }

// SiteCapacity holds the caps of a site and of each of its machines.
type SiteCapacity struct {
	Name            core.SiteName
	Ingress         units.Bandwidth
	Egress          units.Bandwidth
	WorkerBandwidth units.Bandwidth
	OriginBandwidth units.Bandwidth
	WorkerCount     int
	OriginCount     int
}

// uncapped exceeds any real cap, and leaves room for sums within an int64.
const uncapped = 1 << 48

// The vertices of one site in the flow graph.
const (
	ingressVertex = iota
	workersVertex
	originsVertex
	egressInputVertex
	egressOutputVertex
	siteVertexCount
)

// ComputeMinimumCut returns the lowest maximum flow from the origins to one worker
// of a required site, or 0 if no cap limits any of them.
func (n Network) ComputeMinimumCut(requiredSites []core.SiteName) units.Bandwidth {
	minimumCut := int64(uncapped)
	for siteIndex, site := range n.Sites {
		if slices.Contains(requiredSites, site.Name) {
			graph, source := n.buildFlowGraph()
			flow := graph.computeMaximumFlow(source, siteIndex*siteVertexCount+workersVertex)
			minimumCut = min(minimumCut, flow, computeCapacity(site.WorkerBandwidth, 1))
		}
	}
	if minimumCut == uncapped {
		return 0
	}
	return units.Bandwidth(minimumCut)
}

func (n Network) buildFlowGraph() (graph flowGraph, source int) {
	source = len(n.Sites) * siteVertexCount
	graph = make(flowGraph, source+1)
	for vertex := range graph {
		graph[vertex] = make([]int64, len(graph))
	}
	for siteIndex, site := range n.Sites {
		base := siteIndex * siteVertexCount
		graph[source][base+originsVertex] = computeCapacity(site.OriginBandwidth, site.OriginCount)
		graph[base+originsVertex][base+workersVertex] = uncapped
		graph[base+originsVertex][base+egressInputVertex] = uncapped
		graph[base+ingressVertex][base+workersVertex] = computeCapacity(site.Ingress, 1)
		graph[base+workersVertex][base+egressInputVertex] = computeCapacity(site.WorkerBandwidth, site.WorkerCount)
		graph[base+egressInputVertex][base+egressOutputVertex] = computeCapacity(site.Egress, 1)
		for peerIndex, peer := range n.Sites {
			if peerIndex != siteIndex {
				graph[base+egressOutputVertex][peerIndex*siteVertexCount+ingressVertex] = computeCapacity(n.Links[Link{site.Name, peer.Name}], 1)
			}
		}
	}
	return graph, source
}

// computeCapacity returns the total of count equal caps, in bytes/s.
func computeCapacity(bandwidth units.Bandwidth, count int) int64 {
	return int64(min(math.Ceil(float64(cmp.Or(bandwidth, uncapped))*float64(count)), uncapped))
}

// flowGraph is a matrix of residual capacities, indexed [from][to].
type flowGraph [][]int64

// computeMaximumFlow runs the Edmonds-Karp algorithm, which modifies g.
func (g flowGraph) computeMaximumFlow(source, sink int) int64 {
	var total int64
	for parents := g.findShortestPath(source, sink); parents != nil; parents = g.findShortestPath(source, sink) {
		flow := int64(math.MaxInt64)
		for vertex := sink; vertex != source; vertex = parents[vertex] {
			flow = min(flow, g[parents[vertex]][vertex])
		}
		for vertex := sink; vertex != source; vertex = parents[vertex] {
			g[parents[vertex]][vertex] -= flow
			g[vertex][parents[vertex]] += flow
		}
		total += flow
	}
	return total
}

// findShortestPath returns each reached vertex's parent, or nil if sink is unreachable.
func (g flowGraph) findShortestPath(source, sink int) map[int]int {
	parents := map[int]int{source: source}
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		if queue[0] == sink {
			return parents
		}
		for next, capacity := range g[queue[0]] {
			if _, isReached := parents[next]; capacity > 0 && !isReached {
				parents[next] = queue[0]
				queue = append(queue, next)
			}
		}
	}
	return nil
}
