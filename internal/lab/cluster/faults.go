package cluster

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// Injection is one fault applied to some nodes. It is immutable.
type Injection struct {
	Spec  fault.Spec
	Nodes []clusterfile.Node
	// Sites are the sites of Nodes. A link fault acts on these whole sites.
	Sites []core.SiteName
}

// HasNode reports whether the named node is a target.
func (i *Injection) HasNode(name core.NodeName) bool {
	return slices.ContainsFunc(i.Nodes, func(node clusterfile.Node) bool { return node.Name == name })
}

// ListSites returns the distinct sites of nodes.
func ListSites(nodes []clusterfile.Node) []core.SiteName {
	var sites []core.SiteName
	for _, node := range nodes {
		if !slices.Contains(sites, node.Site) {
			sites = append(sites, node.Site)
		}
	}
	return sites
}

// FindNodes returns the node, or all nodes of the site, that target names.
func (c *Cluster) FindNodes(target string) ([]clusterfile.Node, error) {
	var nodes []clusterfile.Node
	for _, node := range c.File.Nodes {
		if string(node.Name) == target || string(node.Site) == target {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("target %q is neither a node in %s nor one of the sites %v", target, c.FilePath(), c.topology.SiteNames())
	}
	return nodes, nil
}

// InjectFault applies a fault to nodes. Unless it is instantaneous, it lasts
// until RemoveFault.
func (c *Cluster) InjectFault(spec fault.Spec, nodes []clusterfile.Node) (*Injection, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	if spec.AffectsLocalTraffic() && !c.options.ProxyLocalTraffic {
		return nil, fmt.Errorf("fault kind %s requires Options.ProxyLocalTraffic", spec.Kind)
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node clusterfile.Node) bool { return !spec.AppliesTo(node.Role) })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("fault kind %s has no effect on the roles of its targets", spec.Kind)
	}
	injection := &Injection{Spec: spec, Nodes: nodes, Sites: ListSites(nodes)}
	if spec.IsInstantaneous() {
		return injection, c.forEachMachine(nodes, func(target *machine) error { return c.applyInstantaneousFault(spec, target) })
	}
	c.mutex.Lock()
	c.injections = append(c.injections, injection)
	c.applyNetworkConditions()
	c.mutex.Unlock()
	return injection, c.forEachMachine(nodes, func(target *machine) error { return target.addFault(injection) })
}

func (c *Cluster) applyInstantaneousFault(spec fault.Spec, target *machine) error {
	switch spec.Kind {
	case fault.ResetConnections:
		c.network.ResetConnections(target.node.Name)
	case fault.CorruptPackets:
		c.network.CorruptSegments(target.node.Name, 1)
	case fault.SnapshotDisk:
		return target.snapshotDisk()
	default:
		return c.corruptVersion(target.node, spec.Version)
	}
	return nil
}

// RemoveFault ends a fault. For a shutdown, it first waits for the nodes to exit.
func (c *Cluster) RemoveFault(ctx context.Context, injection *Injection) error {
	for _, node := range injection.Nodes {
		if child := c.machines[node.Name].getProcess(); child != nil && injection.Spec.Kind == fault.Shutdown {
			select {
			case <-child.Exited():
			case <-ctx.Done():
				return fmt.Errorf("wait for %s to shut down: %w", node.Name, context.Cause(ctx))
			}
		}
	}
	return c.removeFaults(injection.Nodes, func(active *Injection) bool { return active == injection })
}

func (c *Cluster) removeFaults(nodes []clusterfile.Node, matches func(*Injection) bool) error {
	c.mutex.Lock()
	c.injections = slices.DeleteFunc(c.injections, matches)
	c.applyNetworkConditions()
	c.mutex.Unlock()
	return c.forEachMachine(nodes, func(target *machine) error { return target.removeFaults(matches) })
}

// forEachMachine acts on all of nodes concurrently, so that a site fails at one instant.
func (c *Cluster) forEachMachine(nodes []clusterfile.Node, action func(*machine) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return action(c.machines[node.Name]) })
	}
	return group.Wait()
}
