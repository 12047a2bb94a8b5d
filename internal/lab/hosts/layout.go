package hosts

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/topology"
)

const (
	layoutFormatVersion = 1
	defaultFirstPort    = 7400
	maxPort             = 65535
)

// Role is a node's role, RoleOperator or RoleLinks.
type Role string

const (
	// RoleOperator pushes the versions and sends the timeline's commands. Exactly one host has it.
	RoleOperator Role = "operator"
	// RoleLinks emulates the topology's network for the weights that cross sites. At most one host has it.
	RoleLinks Role = "links"
)

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (r *Role) UnmarshalText(text []byte) error {
	if *r = Role(strings.ToLower(string(text))); *r != RoleOperator && *r != RoleLinks && !core.Role(*r).IsNode() {
		return fmt.Errorf("role is %q, expected control, origin, router, worker, operator or links", text)
	}
	return nil
}

// Layout is the content of a hosts file.
type Layout struct {
	FormatVersion int `yaml:"format_version"`
	// Directory is the absolute path, on every host, of the nodes' disks, the logs and the histories.
	Directory string `yaml:"directory"`
	// FirstPort is the lowest port on each host.
	FirstPort int    `yaml:"first_port"`
	Hosts     []Host `yaml:"hosts"`
}

// Host is one machine.
type Host struct {
	// Address is a host name or an IP address. It also names the host in commands and results.
	Address string `yaml:"address"`
	// Site may be empty if the host has no nodes.
	Site  core.SiteName `yaml:"site"`
	Roles []Role        `yaml:"roles"`
}

// Validate checks what does not depend on the topology.
func (l Layout) Validate() error {
	problems := []error{core.CheckFormatVersion(l.FormatVersion, layoutFormatVersion), core.CheckRange("first_port", l.FirstPort, 1, maxPort)}
	if !filepath.IsAbs(l.Directory) {
		problems = append(problems, fmt.Errorf("directory is %q, expected an absolute path", l.Directory))
	}
	addresses, roleCounts := map[string]bool{}, map[Role]int{}
	for index, host := range l.Hosts {
		if !filepath.IsLocal(host.Address) || filepath.Base(host.Address) != host.Address || addresses[host.Address] || len(host.Roles) == 0 {
			problems = append(problems, fmt.Errorf("hosts[%d] has the address %q and the roles %v, expected an address of its own and a role", index, host.Address, host.Roles))
		}
		if _, _, err := net.SplitHostPort(host.Address); err == nil {
			problems = append(problems, fmt.Errorf("hosts[%d] has the address %q, expected one without a port: first_port sets the ports", index, host.Address))
		}
		addresses[host.Address] = true
		for _, role := range host.Roles {
			roleCounts[role]++
		}
	}
	return errors.Join(append(problems,
		core.CheckRange("the number of hosts with the role operator", roleCounts[RoleOperator], 1, 1),
		core.CheckRange("the number of hosts with the role links", roleCounts[RoleLinks], 0, 1))...)
}

func (l Layout) findHost(matches func(Host) bool) (Host, bool) {
	index := slices.IndexFunc(l.Hosts, matches)
	if index < 0 {
		return Host{}, false
	}
	return l.Hosts[index], true
}

func (h Host) isOperator() bool { return slices.Contains(h.Roles, RoleOperator) }
func (h Host) hasLinks() bool   { return slices.Contains(h.Roles, RoleLinks) }

// getLoopbackIP is empty unless the host is a loopback address of a machine that it shares with other hosts.
func (h Host) getLoopbackIP() string {
	if ip, err := netip.ParseAddr(h.Address); err == nil && ip.IsLoopback() {
		return h.Address
	}
	return ""
}

// getListenAddress binds every interface, except on a loopback host.
func (h Host) getListenAddress(port int) string { return joinPort(h.getLoopbackIP(), port) }

func (h Host) describeRoles() string {
	var roles []string
	for _, role := range slices.Sorted(slices.Values(h.Roles)) {
		roles = append(roles, string(role))
	}
	return strings.Join(roles, "+")
}

func joinPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// The ports of a node, from placement.firstPort on.
const (
	peerPort = iota
	adminPort
	clientPort
	nodePortCount
)

// placement is a node with its host.
type placement struct {
	topology.Node
	host      Host
	firstPort int
	// linkPort is where the links host forwards to the node, or 0 if it does not.
	linkPort int
}

func (p placement) getPeerAddress() string { return joinPort(p.host.Address, p.firstPort+peerPort) }

// getLocalAddress is reachable only from the node's own host.
func (p placement) getLocalAddress(portIndex int) string {
	return joinPort(cmp.Or(p.host.getLoopbackIP(), "127.0.0.1"), p.firstPort+portIndex)
}

// placeNodes assigns each site's nodes of one role to its hosts with that role in turn. The leader
// drains in order of name, so the workers that reload together are then on different hosts.
func (l Layout) placeNodes(fleet topology.Topology) ([]placement, error) {
	type group struct {
		site core.SiteName
		role Role
	}
	candidates, nodeCounts, portCounts := map[group][]Host{}, map[group]int{}, map[string]int{}
	for _, host := range l.Hosts {
		for _, role := range host.Roles {
			candidates[group{host.Site, role}] = append(candidates[group{host.Site, role}], host)
		}
	}
	allocatePorts := func(host Host, count int) int {
		portCounts[host.Address] += count
		return l.FirstPort + portCounts[host.Address] - count
	}
	linksHost, hasLinks := l.findHost(Host.hasLinks)
	var placements []placement
	for _, node := range fleet.Nodes() {
		key := group{node.Site, Role(node.Role)}
		if len(candidates[key]) == 0 {
			return nil, fmt.Errorf("node %s has no host: none has the site %s and the role %s", node.Name, node.Site, node.Role)
		}
		placed := placement{Node: node, host: candidates[key][nodeCounts[key]%len(candidates[key])]}
		nodeCounts[key]++
		placed.firstPort = allocatePorts(placed.host, nodePortCount)
		if hasLinks && (node.Role == core.RoleWorker || node.Role == core.RoleOrigin) {
			placed.linkPort = allocatePorts(linksHost, 1)
		}
		placements = append(placements, placed)
	}
	for _, host := range l.Hosts {
		if count := portCounts[host.Address]; l.FirstPort+count-1 > maxPort {
			return nil, fmt.Errorf("host %s needs %d ports, which do not fit above first_port %d", host.Address, count, l.FirstPort)
		} else if count == 0 && !host.isOperator() {
			return nil, fmt.Errorf("host %s gets no node: site %q has too few with the roles %v", host.Address, host.Site, host.Roles)
		}
	}
	return placements, nil
}
