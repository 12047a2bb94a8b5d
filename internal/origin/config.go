package origin

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/relay"
)

// Config is the `origin` section of a node's configuration file.
type Config struct {
	// DiskQuota limits the total size of the stored versions; 0 is no limit.
	DiskQuota units.Bytes `yaml:"disk_quota"`
	// ScrubInterval is the time between rehashes of all stored versions.
	ScrubInterval time.Duration `yaml:"scrub_interval"`
	// IncompletePushTimeout is how long an interrupted push stays resumable.
	IncompletePushTimeout time.Duration `yaml:"incomplete_push_timeout"`
	Relay                 relay.Config  `yaml:"relay"`
}

// DefaultConfig returns the defaults.
func DefaultConfig() Config {
	// The coded blocks of a push serve the rollout that follows it.
	relayConfig := relay.DefaultConfig()
	relayConfig.CodedCacheBytes, relayConfig.CodedCacheTimeout = 256*units.GiB, time.Hour
	return Config{ScrubInterval: 24 * time.Hour, IncompletePushTimeout: 24 * time.Hour, Relay: relayConfig}
}

// Validate checks the ranges of all values.
func (c Config) Validate() error {
	if c.ScrubInterval <= 0 {
		return fmt.Errorf("scrub_interval is %s, expected a positive duration", c.ScrubInterval)
	}
	if c.IncompletePushTimeout <= 0 {
		return fmt.Errorf("incomplete_push_timeout is %s, expected a positive duration", c.IncompletePushTimeout)
	}
	return c.Relay.Validate()
}

// Dependencies are replaced only by tests and the lab.
type Dependencies struct {
	FS disk.FS
}
