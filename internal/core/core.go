// Package core holds the vocabulary that every role shares. It imports no
// other package of this module.
package core

import (
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Epoch numbers a committed version. Epochs start at 1 and only increase; 0
// means that nothing is committed.
type Epoch uint64

// NodeName identifies a node within the fleet.
type NodeName string

// NodeCredentialPrefix starts the credential name of each node. No valid name has it, so a node and an operator can share a name.
const NodeCredentialPrefix = "node/"

// GetCredentialName returns the name under which the node's certificates are revoked.
func (n NodeName) GetCredentialName() string { return NodeCredentialPrefix + string(n) }

// SiteName identifies a site within the fleet.
type SiteName string

// RegionName identifies the sites that may process the requests of some API keys. The empty name is no region.
type RegionName string

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (r *RegionName) UnmarshalText(text []byte) error {
	*r = RegionName(strings.ToLower(string(text)))
	return r.Validate()
}

// MarshalText implements encoding.TextMarshaler.
func (r RegionName) MarshalText() ([]byte, error) { return []byte(r), nil }

// Validate accepts the empty name.
func (r RegionName) Validate() error {
	if err := ValidateName(r); err != nil && r != "" {
		return fmt.Errorf("region: %w", err)
	}
	return nil
}

// Permits reports whether a request that is restricted to r may reach a site of siteRegion.
func (r RegionName) Permits(siteRegion RegionName) bool { return r == "" || r == siteRegion }

// VersionName is the operator's immutable name for a manifest digest.
type VersionName string

// Incarnation identifies one run of a process. It is never 0 and has no order.
type Incarnation uint64

// NewIncarnation returns a random Incarnation.
func NewIncarnation() Incarnation {
	return Incarnation(rand.Uint64() | 1)
}

// Role is the job of a certificate's holder.
type Role string

// The four node roles, the three roles of operator credentials, and the roles of join tokens for workers and for routers.
const (
	RoleControl Role = "control"
	RoleRouter  Role = "router"
	RoleWorker  Role = "worker"
	RoleOrigin  Role = "origin"
	// RoleOperator may make every operator call. The command line calls it admin.
	RoleOperator     Role = "operator"
	RoleReleaser     Role = "releaser"
	RoleViewer       Role = "viewer"
	RoleJoiner       Role = "joiner"
	RoleRouterJoiner Role = "router-joiner"
)

// GetJoiningRole returns the role of the nodes that a join token of role r creates, or "" if r is no token's role.
func (r Role) GetJoiningRole() Role {
	return map[Role]Role{RoleJoiner: RoleWorker, RoleRouterJoiner: RoleRouter}[r]
}

// ListViewerRoles returns the roles that may read the fleet's state, followed by others.
func ListViewerRoles(others ...Role) []Role { return append(ListReleaserRoles(RoleViewer), others...) }

// ListReleaserRoles returns the roles that may push and roll out versions, followed by others.
func ListReleaserRoles(others ...Role) []Role {
	return append([]Role{RoleOperator, RoleReleaser}, others...)
}

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (r *Role) UnmarshalText(text []byte) error {
	*r = Role(strings.ToLower(string(text)))
	return nil
}

// GetDisplayName returns the name that operators know the role by.
func (r Role) GetDisplayName() string {
	if r == RoleOperator {
		return "admin"
	}
	return string(r)
}

// IsNode reports whether r is one of the four node roles.
func (r Role) IsNode() bool {
	return r == RoleControl || r == RoleRouter || r == RoleWorker || r == RoleOrigin
}

// Member is a node's entry in the fleet registry.
type Member struct {
	Name NodeName `json:"name" yaml:"name"`
	Role Role     `json:"role" yaml:"role"`
	Site SiteName `json:"site" yaml:"site"`
	// Address is the advertised host:port of the node's mutual TLS listener.
	Address string `json:"address" yaml:"address"`
	// SlotCount is a worker's registered stream slots, and 0 for other roles.
	SlotCount int `json:"slots,omitempty" yaml:"slots,omitempty"`
	// Region is that of a router's site. Other roles pass no request between sites, and have none.
	Region RegionName `json:"region,omitempty" yaml:"-"`
}

// Validate reports the first invalid field.
func (m Member) Validate() error {
	if err := ValidateName(m.Name); err != nil {
		return err
	}
	if !m.Role.IsNode() {
		return fmt.Errorf("node %s: role is %q, expected control, router, worker or origin", m.Name, m.Role)
	}
	if err := ValidateName(m.Site); err != nil {
		return fmt.Errorf("node %s: site: %w", m.Name, err)
	}
	if err := ValidateAddress(m.Address); err != nil {
		return fmt.Errorf("node %s: %w", m.Name, err)
	}
	if m.SlotCount < 0 || (m.SlotCount > 0) != (m.Role == RoleWorker) {
		return fmt.Errorf("node %s: slots is %d, expected a positive value for a worker and 0 for other roles", m.Name, m.SlotCount)
	}
	if m.Region != "" && m.Role != RoleRouter {
		return fmt.Errorf("node %s: region is %q, but only a router has one", m.Name, m.Region)
	}
	if err := m.Region.Validate(); err != nil {
		return fmt.Errorf("node %s: %w", m.Name, err)
	}
	return nil
}

// ValidateAddress checks that address has the form host:port.
func ValidateAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("address %q must be host:port, with a port up to 65535", address)
	}
	return nil
}

// IsPrintable reports whether a terminal shows text as it is, on one line.
func IsPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) })
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateName checks that a node, site or version name is safe in a path, a
// header and a certificate.
func ValidateName[Name ~string](name Name) error {
	if !namePattern.MatchString(string(name)) {
		return fmt.Errorf("name %q must be 1-63 letters, digits, '.', '_' or '-', and start with a letter or digit", string(name))
	}
	return nil
}
