// Package topology describes a lab fleet: its sites, its nodes and the network
// between them. It performs no I/O.
package topology

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// Topology is the `topology` section of a scenario and the content of the file
// that `lab up --config` reads. A bandwidth of 0 means no cap.
type Topology struct {
	// SiteCount is the number of sites, named site1, site2 and so on. It is
	// ignored when Sites is not empty.
	SiteCount int `yaml:"site_count"`
	// Sites lists named sites, each of which may override the defaults below.
	Sites []Site `yaml:"sites,omitempty"`

	WorkerCount int `yaml:"workers"` // for each site
	RouterCount int `yaml:"routers"` // for each site
	SlotCount   int `yaml:"slots"`   // for each worker

	// HasClientTLS gives the routers an RSA-2048 certificate for clients.
	HasClientTLS bool `yaml:"client_tls,omitempty"`
	// RouterCoreCount cores are reserved for each router, unless it is 0.
	RouterCoreCount int `yaml:"router_cores,omitempty"`

	// ControlCount nodes are spread over the sites in order, unless
	// ControlSites names the site of each one.
	ControlCount int             `yaml:"controls"`
	ControlSites []core.SiteName `yaml:"control_sites,omitempty"`
	// OriginSites names the site of each origin. The default is two origins in
	// the first site.
	OriginSites []core.SiteName `yaml:"origin_sites,omitempty"`
	// OperatorSite is the site whose links the operator's commands and pushes use. Without it they cross no link.
	OperatorSite core.SiteName `yaml:"operator_site,omitempty"`

	// LeaseTTL replaces the control nodes' default when it is not 0.
	LeaseTTL time.Duration `yaml:"lease_ttl,omitempty"`
	Network  Network       `yaml:"network"`
	Settings Settings      `yaml:"settings,omitempty"`
}

// Site is one site. Fields left at their zero value take the topology's default.
type Site struct {
	Name core.SiteName `yaml:"name"`
	// Region gives the lab an API key that only the sites with this region serve.
	Region      core.RegionName `yaml:"region,omitempty"`
	WorkerCount int             `yaml:"workers,omitempty"`
	RouterCount int             `yaml:"routers,omitempty"`
	SlotCount   int             `yaml:"slots,omitempty"`
	// WorkerSlots lists the slots of each worker, replacing WorkerCount and SlotCount.
	WorkerSlots []int `yaml:"worker_slots,omitempty"`
	// Bandwidth caps the site's total wide-area traffic in each direction.
	Bandwidth units.Bandwidth `yaml:"bandwidth,omitempty"`
	// MachineBandwidth caps each of the site's machines in each direction.
	MachineBandwidth units.Bandwidth `yaml:"machine_bandwidth,omitempty"`
}

// Node is one process of the fleet, on its own emulated machine.
type Node struct {
	Name      core.NodeName
	Role      core.Role
	Site      core.SiteName
	SlotCount int
	// Bandwidth caps the machine in each direction.
	Bandwidth units.Bandwidth
}

// Default returns the topology of `lab up` without flags.
func Default() Topology {
	return Topology{
		SiteCount:    3,
		WorkerCount:  4,
		RouterCount:  2,
		SlotCount:    256,
		ControlCount: 5,
		Network:      Network{MinRoundTrip: 80 * time.Millisecond, MaxRoundTrip: 250 * time.Millisecond},
	}
}

// ResolveSites returns the sites in order, with every default filled in.
func (t Topology) ResolveSites() []Site {
	sites := append([]Site(nil), t.Sites...)
	if len(sites) == 0 {
		for index := range t.SiteCount {
			sites = append(sites, Site{Name: core.SiteName(fmt.Sprintf("site%d", index+1))})
		}
	}
	for index := range sites {
		site := &sites[index]
		site.RouterCount = cmp.Or(site.RouterCount, t.RouterCount)
		site.SlotCount = cmp.Or(site.SlotCount, t.SlotCount)
		site.Bandwidth = cmp.Or(site.Bandwidth, t.Network.SiteBandwidth)
		site.MachineBandwidth = cmp.Or(site.MachineBandwidth, t.Network.MachineBandwidth)
		site.WorkerCount = cmp.Or(len(site.WorkerSlots), site.WorkerCount, t.WorkerCount)
		for len(site.WorkerSlots) < site.WorkerCount {
			site.WorkerSlots = append(site.WorkerSlots, site.SlotCount)
		}
	}
	return sites
}

// SiteNames returns the names of the sites in order.
func (t Topology) SiteNames() []core.SiteName {
	var names []core.SiteName
	for _, site := range t.ResolveSites() {
		names = append(names, site.Name)
	}
	return names
}

// Nodes returns every node: control1, control2, ..., origin1, ..., and then
// SITE-router1, ... and SITE-worker1, ... for each site.
func (t Topology) Nodes() []Node {
	sites := t.ResolveSites()
	machineBandwidth := make(map[core.SiteName]units.Bandwidth)
	for _, site := range sites {
		machineBandwidth[site.Name] = site.MachineBandwidth
	}
	roleBandwidth := map[core.Role]units.Bandwidth{
		core.RoleRouter: t.Network.RouterBandwidth,
		core.RoleOrigin: t.Network.OriginBandwidth,
	}
	var nodes []Node
	addNode := func(prefix core.SiteName, role core.Role, index int, site core.SiteName, slotCount int) {
		nodes = append(nodes, Node{
			Name:      core.NodeName(fmt.Sprintf("%s%s%d", prefix, role, index+1)),
			Role:      role,
			Site:      site,
			SlotCount: slotCount,
			Bandwidth: cmp.Or(roleBandwidth[role], machineBandwidth[site]),
		})
	}
	for index, site := range t.placeControls(sites) {
		addNode("", core.RoleControl, index, site, 0)
	}
	for index, site := range t.placeOrigins(sites) {
		addNode("", core.RoleOrigin, index, site, 0)
	}
	for _, site := range sites {
		for index := range site.RouterCount {
			addNode(site.Name+"-", core.RoleRouter, index, site.Name, 0)
		}
		for index, slotCount := range site.WorkerSlots {
			addNode(site.Name+"-", core.RoleWorker, index, site.Name, slotCount)
		}
	}
	return nodes
}

func (t Topology) placeControls(sites []Site) []core.SiteName {
	if len(t.ControlSites) > 0 {
		return t.ControlSites
	}
	placement := make([]core.SiteName, t.ControlCount)
	for index := range placement {
		placement[index] = sites[index%len(sites)].Name
	}
	return placement
}

func (t Topology) placeOrigins(sites []Site) []core.SiteName {
	if len(t.OriginSites) > 0 {
		return t.OriginSites
	}
	return []core.SiteName{sites[0].Name, sites[0].Name}
}
