package provision

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/launch"
)

const descriptionFormatVersion = 1

// Description lists a fleet's nodes and their settings.
type Description struct {
	// FormatVersion is optional in a file that a user writes.
	FormatVersion int `yaml:"format_version,omitempty"`
	// DataRoot gives a node that sets no DataDir the directory DataRoot/NAME.
	// Without it, the directory is "data", beside the configuration file.
	DataRoot string     `yaml:"data_root,omitempty"`
	LogLevel slog.Level `yaml:"log_level,omitempty"`
	// Control, Router, Worker and Origin are the section of each role's configuration files.
	Control yamlfile.Settings `yaml:"control,omitempty"`
	Router  yamlfile.Settings `yaml:"router,omitempty"`
	Worker  yamlfile.Settings `yaml:"worker,omitempty"`
	Origin  yamlfile.Settings `yaml:"origin,omitempty"`
	// Sites need list only the sites that have a region.
	Sites []Site `yaml:"sites,omitempty"`
	Nodes []Node `yaml:"nodes"`
	// HasClientIDKey gives a new fleet a second API key, which requires client IDs.
	HasClientIDKey bool `yaml:"-"`
	// HasRegionalKeys gives a new fleet an API key for each region.
	HasRegionalKeys bool `yaml:"-"`
}

// Site is one site of a Description.
type Site struct {
	Name   core.SiteName   `yaml:"name"`
	Region core.RegionName `yaml:"region,omitempty"`
}

// Node is one node of a Description.
type Node struct {
	core.Member `yaml:",inline"`
	// Listen defaults to Address's port on every interface, or to Address itself if that is a loopback address.
	Listen      string `yaml:"listen,omitempty"`
	AdminListen string `yaml:"admin_listen,omitempty"`
	// ClientListen is where a router accepts clients, and URL is where they reach it.
	ClientListen string                  `yaml:"client_listen,omitempty"`
	URL          string                  `yaml:"url,omitempty"`
	DataDir      string                  `yaml:"data_dir,omitempty"`
	Network      transport.NetworkConfig `yaml:"network,omitempty"`
	// Settings overrides keys of the role's section for this node.
	Settings yamlfile.Settings `yaml:"settings,omitempty"`
}

// Validate reports the first problem in the list of nodes or in a node's configuration.
func (d Description) Validate() error {
	if err := core.CheckFormatVersion(cmp.Or(d.FormatVersion, descriptionFormatVersion), descriptionFormatVersion); err != nil {
		return err
	}
	if len(d.Nodes) > state.MaxMemberCount {
		return fmt.Errorf("nodes has %d entries, above the limit of %d", len(d.Nodes), state.MaxMemberCount)
	}
	for index, site := range d.Sites {
		if err := core.ValidateName(site.Name); err != nil {
			return fmt.Errorf("sites[%d]: %w", index, err)
		}
		if slices.ContainsFunc(d.Sites[:index], func(other Site) bool { return other.Name == site.Name }) {
			return fmt.Errorf("sites[%d]: another site has the name %q", index, site.Name)
		}
	}
	names, addresses := map[core.NodeName]bool{}, map[string]bool{}
	for index, entry := range d.Nodes {
		switch err := state.ValidateMember(entry.Member); {
		case err != nil:
			return fmt.Errorf("nodes[%d]: %w", index, err)
		case names[entry.Name]:
			return fmt.Errorf("nodes[%d]: another node has the name %q", index, entry.Name)
		case addresses[entry.Address]:
			return fmt.Errorf("node %s: another node has the address %q", entry.Name, entry.Address)
		}
		names[entry.Name], addresses[entry.Address] = true, true
	}
	controls := d.listControls()
	if len(controls) == 0 {
		return errors.New("nodes must include a node with role control")
	}
	for _, entry := range d.Nodes {
		if _, _, err := d.renderConfig(entry, controls); err != nil {
			return err
		}
	}
	return nil
}

// checkDataDirectories refuses two nodes with one host in their addresses and one data_dir.
// A relative data_dir starts at the node's own directory.
func (d Description) checkDataDirectories() error {
	owners := map[[2]string]core.NodeName{}
	for _, entry := range d.Nodes {
		directory := filepath.Clean(cmp.Or(entry.DataDir, d.getDefaultDataDir(entry.Name)))
		host, _, _ := net.SplitHostPort(entry.Address)
		if isLoopbackHost(host) {
			host = "localhost"
		}
		location := [2]string{strings.ToLower(host), directory}
		if owner, isTaken := owners[location]; isTaken && filepath.IsAbs(directory) {
			return fmt.Errorf("nodes %s and %s both have data_dir %s on host %s: give each its own", owner, entry.Name, directory, host)
		}
		owners[location] = entry.Name
	}
	return nil
}

func isLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (d Description) listMembers() []core.Member {
	members := make([]core.Member, len(d.Nodes))
	for index, entry := range d.Nodes {
		members[index] = d.getMember(entry)
	}
	return members
}

// getMember adds its site's region to a router.
func (d Description) getMember(entry Node) core.Member {
	if entry.Role == core.RoleRouter {
		entry.Region = cmp.Or(entry.Region, d.findSite(entry.Site).Region)
	}
	return entry.Member
}

// findSite returns a Site without a region if Sites lacks name.
func (d Description) findSite(name core.SiteName) Site {
	if index := slices.IndexFunc(d.Sites, func(site Site) bool { return site.Name == name }); index >= 0 {
		return d.Sites[index]
	}
	return Site{Name: name}
}

func (d Description) listControls() []core.Member {
	return slices.DeleteFunc(d.listMembers(), func(member core.Member) bool { return member.Role != core.RoleControl })
}

// renderConfig returns entry's configuration file, and what the node will read from it.
func (d Description) renderConfig(entry Node, controls []core.Member) ([]byte, launch.Config, error) {
	section := map[core.Role]yamlfile.Settings{
		core.RoleControl: d.Control, core.RoleRouter: d.Router, core.RoleWorker: d.Worker, core.RoleOrigin: d.Origin,
	}[entry.Role]
	if entry.Role == core.RoleWorker {
		section = yamlfile.Settings{}.With("slots", entry.SlotCount).Merge(section)
	}
	if entry.ClientListen != "" {
		section = section.With("client_listen", entry.ClientListen)
	}
	content, err := yamlfile.Encode(struct {
		Role     core.Role                    `yaml:"role"`
		Common   node.Config                  `yaml:",inline"`
		Sections map[string]yamlfile.Settings `yaml:",inline"`
	}{
		Role: entry.Role,
		Common: node.Config{
			Name:        entry.Name,
			Site:        entry.Site,
			Region:      d.getMember(entry).Region,
			DataDir:     cmp.Or(entry.DataDir, d.getDefaultDataDir(entry.Name)),
			Address:     entry.Address,
			Listen:      cmp.Or(entry.Listen, deriveListenAddress(entry.Address)),
			AdminListen: entry.AdminListen,
			TLS:         pki.FilesIn(tlsDirectory),
			Network:     entry.Network,
			LogLevel:    d.LogLevel,
			Controls:    controls,
		},
		Sections: map[string]yamlfile.Settings{string(entry.Role): section.Merge(entry.Settings)},
	})
	config := launch.DefaultConfig()
	if err == nil {
		err = yamlfile.DecodeGenerated(content, &config)
	}
	if err == nil && entry.Role == core.RoleWorker && config.Worker.SlotCount != entry.SlotCount {
		err = fmt.Errorf("worker.slots is %d, but the node is registered with %d", config.Worker.SlotCount, entry.SlotCount)
	}
	if err != nil {
		return nil, launch.Config{}, fmt.Errorf("configuration of node %s: %w", entry.Name, err)
	}
	return content, config, nil
}

func (d Description) getDefaultDataDir(name core.NodeName) string {
	if d.DataRoot == "" {
		return seedDirectory
	}
	return filepath.Join(d.DataRoot, string(name))
}

func deriveListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if isLoopbackHost(host) {
		return address
	}
	return ":" + port
}
