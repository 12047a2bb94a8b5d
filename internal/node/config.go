package node

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// Config holds the keys that the configuration file of every role has.
type Config struct {
	Name core.NodeName `yaml:"name"`
	Site core.SiteName `yaml:"site"`
	// Region is that of the site. Only a router has it.
	Region  core.RegionName `yaml:"region,omitempty"`
	DataDir string          `yaml:"data_dir"`
	// Address is the host:port at which other nodes reach Listen. If it is set,
	// the node updates its registry entry when it starts.
	Address string `yaml:"address,omitempty"`
	// Listen is the host:port of the mutual TLS listener.
	Listen string `yaml:"listen"`
	// AdminListen is the host:port for /healthz, /readyz and /metrics in plain
	// HTTP. If it is empty, they are served only on Listen.
	AdminListen string                  `yaml:"admin_listen,omitempty"`
	TLS         pki.Files               `yaml:"tls"`
	Network     transport.NetworkConfig `yaml:"network,omitempty"`
	LogLevel    slog.Level              `yaml:"log_level,omitempty"`
	// Controls are the control nodes to contact first.
	Controls []core.Member `yaml:"controls"`
	// Clock replaces the machine's clock, unless it is nil.
	Clock clock.Clock `yaml:"-"`
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	if err := core.ValidateName(c.Name); err != nil {
		return err
	}
	if err := core.ValidateName(c.Site); err != nil {
		return fmt.Errorf("site: %w", err)
	}
	if c.DataDir == "" {
		return errors.New("data_dir is required")
	}
	if err := core.ValidateAddress(c.Listen); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	if err := core.ValidateAddress(c.Address); err != nil && c.Address != "" {
		return err
	}
	if c.TLS.CA == "" || c.TLS.Certificate == "" || c.TLS.Key == "" {
		return errors.New("tls.ca, tls.certificate and tls.key are required")
	}
	if len(c.Controls) == 0 {
		return errors.New("controls must list at least one control node")
	}
	for index, control := range c.Controls {
		if err := control.Validate(); err != nil {
			return fmt.Errorf("controls[%d]: %w", index, err)
		}
		if control.Role != core.RoleControl {
			return fmt.Errorf("controls[%d]: role is %q, expected %q", index, control.Role, core.RoleControl)
		}
	}
	return nil
}
