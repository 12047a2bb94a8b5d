package launch

import (
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/origin"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/worker"
)

// Config is a node's configuration file. Only the section that Role names applies.
type Config struct {
	Role    core.Role      `yaml:"role"`
	Node    node.Config    `yaml:",inline"`
	Control control.Config `yaml:"control"`
	Router  router.Config  `yaml:"router"`
	Worker  worker.Config  `yaml:"worker"`
	Origin  origin.Config  `yaml:"origin"`
}

// DefaultConfig returns the defaults of every role.
func DefaultConfig() Config {
	return Config{
		Control: control.DefaultConfig(),
		Router:  router.DefaultConfig(),
		Worker:  worker.DefaultConfig(),
		Origin:  origin.DefaultConfig(),
	}
}

// LoadConfig reads the file at path. Relative paths in it start at the file's directory.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	if err := yamlfile.Load(path, &config); err != nil {
		return Config{}, err
	}
	common := &config.Node
	commonPaths := append(common.TLS.GetPaths(), &common.DataDir, &common.Network.AddressMapFile)
	err := errors.Join(core.ResolvePaths(path, commonPaths...), config.Router.ResolvePaths(path))
	return config, err
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	validateSection, ok := map[core.Role]func() error{
		core.RoleControl: c.Control.Validate,
		core.RoleRouter:  c.Router.Validate,
		core.RoleWorker:  c.Worker.Validate,
		core.RoleOrigin:  c.Origin.Validate,
	}[c.Role]
	if !ok {
		return fmt.Errorf("role is %q, expected control, router, worker or origin", c.Role)
	}
	if err := c.Node.Validate(); err != nil {
		return err
	}
	if c.Node.Region != "" && c.Role != core.RoleRouter {
		return fmt.Errorf("region is %q, but only a router has one: a %s is in the region of its site's routers", c.Node.Region, c.Role)
	}
	if err := validateSection(); err != nil {
		return fmt.Errorf("%s: %w", c.Role, err)
	}
	return nil
}

// GetMember returns the registry entry that matches the configuration.
func (c Config) GetMember() core.Member {
	member := core.Member{Name: c.Node.Name, Role: c.Role, Site: c.Node.Site, Address: c.Node.Address, Region: c.Node.Region}
	if c.Role == core.RoleWorker {
		member.SlotCount = c.Worker.SlotCount
	}
	return member
}
