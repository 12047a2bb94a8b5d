package runner

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// maxListedNodeCount is the most node names that an event's label lists.
const maxListedNodeCount = 4

type nodeFilter func(clusterfile.Node) bool

func filterNodes(nodes []clusterfile.Node, matches nodeFilter) []clusterfile.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node clusterfile.Node) bool { return !matches(node) })
}

// selectNodes resolves selector against the current state of the fleet.
func (r *run) selectNodes(ctx context.Context, selector scenario.Selector) ([]clusterfile.Node, error) {
	nodes := r.cluster.File.Nodes
	if selector.Role != "" {
		nodes = r.cluster.File.NodesWithRole(selector.Role)
	}
	filters := make([]nodeFilter, len(selector.Targets))
	for index, target := range selector.Targets {
		var err error
		if filters[index], err = r.resolveTarget(ctx, target, nodes); err != nil {
			return nil, fmt.Errorf("resolve target %s: %w", target, err)
		}
	}
	nodes = filterNodes(nodes, func(node clusterfile.Node) bool {
		return len(filters) == 0 || slices.ContainsFunc(filters, func(matches nodeFilter) bool { return matches(node) })
	})
	count := cmp.Or(selector.Count, len(nodes))
	if selector.Fraction > 0 {
		count = max(int(math.Round(selector.Fraction*float64(len(nodes)))), 1)
	}
	if count == 0 || count > len(nodes) {
		return nil, fmt.Errorf("targets %v with role %q match %d nodes, expected at least %d", selector.Targets, selector.Role, len(nodes), max(count, 1))
	}
	if count < len(nodes) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	return nodes[:count], nil
}

func (r *run) resolveTarget(ctx context.Context, target string, candidates []clusterfile.Node) (nodeFilter, error) {
	switch target {
	case scenario.TargetLeader, scenario.TargetLeaderSite, scenario.TargetFollowers:
		return r.resolveLeaderTarget(ctx, target)
	case scenario.TargetReferenceWorkers:
		status, err := r.cluster.Operator.GetStatus(ctx, &controlv1.GetStatusRequest{})
		return func(node clusterfile.Node) bool {
			return slices.Contains(status.GetSwaps().GetReferenceWorkers(), string(node.Name))
		}, err
	case scenario.TargetBusiestSender:
		target = r.findBusiest(candidates, func(node clusterfile.Node) string { return string(node.Name) })
	case scenario.TargetBusiestSite:
		originSites := cluster.ListSites(r.cluster.File.NodesWithRole(core.RoleOrigin))
		relays := filterNodes(r.cluster.File.Nodes, func(node clusterfile.Node) bool { return !slices.Contains(originSites, node.Site) })
		target = r.findBusiest(relays, func(node clusterfile.Node) string { return string(node.Site) })
	}
	if injections := r.listInjections(target); len(injections) > 0 {
		return func(node clusterfile.Node) bool { return injections[len(injections)-1].HasNode(node.Name) }, nil
	}
	return func(node clusterfile.Node) bool { return string(node.Name) == target || string(node.Site) == target }, nil
}

func (r *run) resolveLeaderTarget(ctx context.Context, target string) (nodeFilter, error) {
	status, err := r.cluster.Operator.GetStatus(ctx, &controlv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	found, err := r.cluster.FindNodes(status.GetLeader())
	if err != nil {
		return nil, err
	}
	leader := found[0]
	return func(node clusterfile.Node) bool {
		switch target {
		case scenario.TargetLeaderSite:
			return node.Site == leader.Site
		case scenario.TargetFollowers:
			return node.Role == core.RoleControl && node.Name != leader.Name
		default:
			return node.Name == leader.Name
		}
	}, nil
}

// findBusiest returns the group of nodes that has sent the most bytes to other
// sites since the latest rollout started.
func (r *run) findBusiest(nodes []clusterfile.Node, getGroup func(clusterfile.Node) string) (busiest string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sentBytes := make(map[string]units.Bytes)
	for _, node := range nodes {
		group := getGroup(node)
		sentBytes[group] += r.cluster.GetSentBytes(node.Name) - r.sentBytesAtRollout[node.Name]
		if sentBytes[group] >= sentBytes[busiest] {
			busiest = group
		}
	}
	return busiest
}

// listInjections returns the faults that the named step has injected so far.
func (r *run) listInjections(stepName string) []*cluster.Injection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var injections []*cluster.Injection
	for _, record := range r.faults {
		if record.step == stepName {
			injections = append(injections, record.Injection)
		}
	}
	return injections
}

// expandSites replaces the name of each fault step with the sites of its targets.
func (r *run) expandSites(names []core.SiteName) []core.SiteName {
	var sites []core.SiteName
	for _, name := range names {
		if _, isStep := r.scenario.FindStep(string(name)); !isStep {
			sites = append(sites, name)
		}
		for _, injection := range r.listInjections(string(name)) {
			sites = append(sites, injection.Sites...)
		}
	}
	return sites
}

func (r *run) describeNodes(nodes []clusterfile.Node) string {
	sites := cluster.ListSites(nodes)
	nodesInSites := filterNodes(r.cluster.File.Nodes, func(node clusterfile.Node) bool { return slices.Contains(sites, node.Site) })
	var names []string
	switch {
	case len(nodes) == len(r.cluster.File.Nodes):
		return "all nodes"
	case len(nodes) == len(nodesInSites):
		for _, site := range sites {
			names = append(names, string(site))
		}
	case len(nodes) > maxListedNodeCount:
		return fmt.Sprintf("%d nodes", len(nodes))
	default:
		for _, node := range nodes {
			names = append(names, string(node.Name))
		}
	}
	return strings.Join(names, ", ")
}
