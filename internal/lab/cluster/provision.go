package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/net/loopback"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/heapbudget"
	"github.com/gulmora/gulmora/internal/provision"
)

const (
	stateFileName      = "lab-state.yaml"
	stateFormatVersion = 1
)

// savedState is what a second start in a directory needs.
type savedState struct {
	FormatVersion int               `yaml:"format_version"`
	Topology      topology.Topology `yaml:"topology"`
	Layout        loopback.Layout   `yaml:"addresses"`
}

// Validate checks the format version and the topology.
func (s savedState) Validate() error {
	if err := core.CheckFormatVersion(s.FormatVersion, stateFormatVersion); err != nil {
		return err
	}
	return s.Topology.Validate()
}

// LoadTopology returns the topology of the lab in directory, or the default
// topology if the directory holds no lab.
func LoadTopology(directory string) (topology.Topology, error) {
	var state savedState
	err := yamlfile.Load(filepath.Join(directory, stateFileName), &state)
	if errors.Is(err, fs.ErrNotExist) {
		return topology.Default(), nil
	}
	return state.Topology, err
}

// prepareDirectory reserves the lab's addresses, provisions the fleet, and sets c.File.
func (c *Cluster) prepareDirectory() (plan addressPlan, err error) {
	plan = addressPlan{nodes: c.topology.Nodes(), sites: c.topology.SiteNames(), proxyLocalTraffic: c.options.ProxyLocalTraffic}
	reservation, err := c.reserveAddresses(plan)
	if err != nil {
		return plan, err
	}
	c.cleanups = append(c.cleanups, func() error {
		reservation.Release()
		return nil
	})
	plan.layout = reservation.Layout
	description := c.describeFleet(plan)
	if err := description.Validate(); err != nil {
		return plan, err
	}
	if err := os.MkdirAll(c.getPath(logDirectory), 0o750); err != nil {
		return plan, err
	}
	if err := yamlfile.Save(c.getPath(stateFileName), savedState{stateFormatVersion, c.topology, plan.layout}); err != nil {
		return plan, err
	}
	if c.topology.HasClientTLS {
		var addresses []string
		for _, node := range description.Nodes {
			if node.ClientListen != "" {
				addresses = append(addresses, node.ClientListen)
			}
		}
		if err := c.saveClientCertificate(addresses); err != nil {
			return plan, err
		}
	}
	if c.File, err = provision.Provision(c.FleetDirectory(), description); err != nil {
		return plan, err
	}
	if site := c.topology.OperatorSite; site != "" {
		c.File.AddressMapFile = c.getAddressMapPath(site, false)
	}
	removeFile := func() error { return os.RemoveAll(c.FilePath()) }
	c.cleanups = append(c.cleanups, removeFile)
	return plan, errors.Join(removeFile(), c.saveAddressMaps(plan))
}

func (c *Cluster) reserveAddresses(plan addressPlan) (*loopback.Reservation, error) {
	var state savedState
	err := yamlfile.Load(c.getPath(stateFileName), &state)
	if errors.Is(err, fs.ErrNotExist) {
		for _, name := range ownedEntries {
			if _, err := os.Lstat(c.getPath(name)); err == nil {
				return nil, fmt.Errorf("%s exists but belongs to no lab: use a new directory", c.getPath(name))
			}
		}
		return loopback.Reserve(len(plan.nodes), firstProxyPort+len(plan.sites), c.options.ShareIP || !loopback.HasSubnets())
	}
	if err != nil {
		return nil, err
	}
	if !haveSameNodes(state.Topology, c.topology) {
		return nil, fmt.Errorf("%s holds a lab with other nodes: resume it without those options, or use a new directory", c.options.Directory)
	}
	reservation, err := loopback.ReserveLayout(state.Layout)
	if err != nil {
		return nil, fmt.Errorf("resume the lab in %s, which may still be running: %w", c.options.Directory, err)
	}
	return reservation, nil
}

// haveSameNodes compares what the registry holds. The network and the settings may differ.
func haveSameNodes(first, second topology.Topology) bool {
	return slices.EqualFunc(first.Nodes(), second.Nodes(), func(a, b topology.Node) bool {
		a.Bandwidth = b.Bandwidth
		return a == b
	})
}

// getHostMemoryShare divides a quarter of the machine's memory among the workers.
func getHostMemoryShare(fleetTopology topology.Topology) int64 {
	return int64(heapbudget.ReadMemoryCap()) / 4 / int64(max(len(fleetTopology.Nodes()), 1))
}

func buildSettings(fleetTopology topology.Topology, hostMemoryLimit int64) topology.Settings {
	settings := topology.Settings{core.RoleWorker: yamlfile.Settings{}.With("engine.type", "fake").With("host_memory_limit", hostMemoryLimit)}
	if fleetTopology.LeaseTTL != 0 {
		settings[core.RoleControl] = yamlfile.Settings{}.With("lease_ttl", fleetTopology.LeaseTTL)
	}
	if slices.ContainsFunc(fleetTopology.Sites, func(site topology.Site) bool { return site.Region != "" }) {
		settings[core.RoleWorker] = settings[core.RoleWorker].With("log_requests", true)
	}
	return settings.Merge(fleetTopology.Settings)
}

// DescribeSettings returns a lab's fleet without its nodes. hostMemoryLimit is each worker's default, in bytes.
// The two paths apply if the topology has client TLS.
func DescribeSettings(fleetTopology topology.Topology, hostMemoryLimit int64, certificatePath, keyPath string) provision.Description {
	settings := buildSettings(fleetTopology, hostMemoryLimit)
	if fleetTopology.HasClientTLS {
		tls := yamlfile.Settings{}.With("client_tls.certificate", certificatePath).With("client_tls.key", keyPath)
		settings = settings.Merge(topology.Settings{core.RoleRouter: tls})
	}
	description := provision.Description{
		HasClientIDKey:  true,
		HasRegionalKeys: true,
		Control:         settings[core.RoleControl],
		Router:          settings[core.RoleRouter],
		Worker:          settings[core.RoleWorker],
		Origin:          settings[core.RoleOrigin],
	}
	for _, site := range fleetTopology.Sites {
		if site.Region != "" {
			description.Sites = append(description.Sites, provision.Site{Name: site.Name, Region: site.Region})
		}
	}
	return description
}

func (c *Cluster) describeFleet(plan addressPlan) provision.Description {
	description := DescribeSettings(c.topology, getHostMemoryShare(c.topology), c.GetClientCAPath(), c.getPath(clientKeyFile))
	for index, node := range plan.nodes {
		address := plan.getAddress(index, peerPort)
		described := provision.Node{
			Member:      core.Member{Name: node.Name, Role: node.Role, Site: node.Site, Address: address, SlotCount: node.SlotCount},
			Listen:      address,
			AdminListen: plan.getAddress(index, adminPort),
			Network: transport.NetworkConfig{
				AddressMapFile: c.getAddressMapPath(node.Site, plan.isAlwaysProxied(node)),
				SourceIP:       plan.getSourceIP(index),
			},
		}
		if node.Role == core.RoleRouter {
			described.ClientListen = plan.getAddress(index, clientPort)
		}
		description.Nodes = append(description.Nodes, described)
	}
	return description
}

func (c *Cluster) getAddressMapPath(site core.SiteName, isAlwaysProxied bool) string {
	if isAlwaysProxied {
		return c.getPath(networkDirectory, string(site)+".all.yaml")
	}
	return c.getPath(networkDirectory, string(site)+".remote.yaml")
}

func (c *Cluster) saveAddressMaps(plan addressPlan) error {
	problems := []error{os.MkdirAll(c.getPath(networkDirectory), 0o750)}
	for siteIndex, site := range plan.sites {
		for _, isAlwaysProxied := range []bool{false, true} {
			problems = append(problems, yamlfile.Save(c.getAddressMapPath(site, isAlwaysProxied), plan.buildAddressMap(siteIndex, isAlwaysProxied)))
		}
	}
	return errors.Join(problems...)
}
