package health

import (
	"fmt"
	"time"
)

// Config limits the time for which an engine with requests may produce no output.
type Config struct {
	// StallTimeout is the time until routers avoid the engine. Its streams continue.
	StallTimeout time.Duration `yaml:"stall_timeout"`
	// HangTimeout is the time until the engine is restarted, if it uses no CPU.
	HangTimeout time.Duration `yaml:"hang_timeout"`
	// BusyTimeout is the time until it is restarted although it uses CPU. It does
	// not run while unstreamed responses can explain the silence.
	BusyTimeout time.Duration `yaml:"busy_timeout"`
}

// DefaultConfig returns the defaults.
func DefaultConfig() Config {
	return Config{StallTimeout: 5 * time.Second, HangTimeout: 90 * time.Second, BusyTimeout: 10 * time.Minute}
}

// Validate reports an invalid key.
func (c Config) Validate() error {
	if c.StallTimeout < minStallTimeout || min(c.HangTimeout, c.BusyTimeout) < c.StallTimeout {
		return fmt.Errorf("stall_timeout %v must be at least %v, and at most hang_timeout %v and busy_timeout %v",
			c.StallTimeout, minStallTimeout, c.HangTimeout, c.BusyTimeout)
	}
	return nil
}

const minStallTimeout = 100 * time.Millisecond

func (c Config) getSampleInterval() time.Duration { return c.StallTimeout / 10 }

// getProbeInterval is the silence that precedes a probe, and the least time between two.
func (c Config) getProbeInterval() time.Duration { return c.StallTimeout / 5 }
