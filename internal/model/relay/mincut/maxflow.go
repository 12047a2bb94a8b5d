package mincut

import (
	"math"
	"slices"
)

// flowGraph is a matrix of residual capacities, indexed [from][to].
type flowGraph [][]int64

func newFlowGraph(vertexCount int) flowGraph {
	return flowGraph(slices.Repeat([][]int64{make([]int64, vertexCount)}, vertexCount)).clone()
}

func (g flowGraph) clone() flowGraph {
	cloned := make(flowGraph, len(g))
	for vertex, capacities := range g {
		cloned[vertex] = slices.Clone(capacities)
	}
	return cloned
}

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
