package hosts

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/lab/wan"
)

// saveAddressMaps sends the connections between workers and origins of different sites through the links host.
// Requests and leases keep the real network: caps that are scaled down with the model would saturate with them.
func (p *Plan) saveAddressMaps() error {
	linksHost, hasLinks := p.layout.findHost(Host.hasLinks)
	if !hasLinks {
		return nil
	}
	problems := []error{os.MkdirAll(p.getPath(networkDirectory), 0o750)}
	for _, site := range p.scenario.Topology.SiteNames() {
		addresses := map[string]string{}
		for _, node := range p.nodes {
			if node.linkPort != 0 && node.Site != site {
				addresses[node.getPeerAddress()] = joinPort(linksHost.Address, node.linkPort)
			}
		}
		problems = append(problems, yamlfile.Save(p.getPath(networkDirectory, string(site)+".yaml"), addresses))
	}
	return errors.Join(problems...)
}

// describeLinks has a name that no node can have.
func (m *Machine) describeLinks() daemon {
	return m.describeDaemon("_links", "lab", "hosts", "links", m.plan.directory, m.host.Address)
}

// ServeLinks is the body of the emulator's process. It has no delays and no caps until a timeline plays.
// It knows a connection's site by its source address, so every host with a worker or an origin must resolve.
func (m *Machine) ServeLinks(ctx context.Context) error {
	var (
		machines []wan.Machine
		routes   []wan.Route
	)
	sourceIPs := map[string]string{}
	for _, node := range m.plan.nodes {
		machine, address := wan.Machine{Name: node.Name, Site: node.Site}, node.host.Address
		if node.linkPort != 0 {
			if sourceIPs[address] == "" {
				resolved, err := net.ResolveIPAddr("ip", address)
				if err != nil {
					return fmt.Errorf("host of %s: %w", node.Name, err)
				}
				sourceIPs[address] = resolved.String()
			}
			machine.SourceIP = sourceIPs[address]
			routes = append(routes, wan.Route{Listen: m.host.getListenAddress(node.linkPort), Target: node.getPeerAddress(), TargetSite: node.Site, Destination: node.Name})
		}
		machines = append(machines, machine)
	}
	network, err := wan.Create(m.getPath(networkDirectory), machines)
	if err != nil {
		return err
	}
	defer network.Close()
	listeners, err := wan.Listen(routes)
	if err != nil {
		return err
	}
	return network.Serve(ctx, listeners)
}

// linkController sets the conditions of the emulator's process. It is safe for concurrent use.
type linkController struct {
	network  *wan.Network
	topology topology.Topology
	baseline []report.LinkBytes

	mutex      sync.Mutex
	injections []*cluster.Injection
}

// openLinks applies the topology's delays and caps.
func (m *Machine) openLinks() (*linkController, error) {
	network, err := wan.Open(m.getPath(networkDirectory))
	if err != nil {
		return nil, fmt.Errorf("open the link emulator, which `lab hosts start` starts: %w", err)
	}
	links := &linkController{network: network, topology: m.plan.scenario.Topology}
	links.baseline = links.measureLinks()
	cluster.ApplyNetworkConditions(network, links.topology, nil)
	return links, nil
}

func (c *linkController) setFault(injection *cluster.Injection, isActive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.injections = slices.DeleteFunc(c.injections, func(active *cluster.Injection) bool { return active == injection })
	if isActive {
		c.injections = append(c.injections, injection)
	}
	cluster.ApplyNetworkConditions(c.network, c.topology, c.injections)
}

// measureLinks returns the bytes on each link since openLinks.
func (c *linkController) measureLinks() (links []report.LinkBytes) {
	for _, link := range c.topology.Links() {
		links = append(links, report.LinkBytes{From: link.From, To: link.To, Bytes: c.network.GetLinkBytes(link.From, link.To)})
	}
	for index, earlier := range c.baseline {
		links[index].Bytes -= earlier.Bytes
	}
	return links
}
