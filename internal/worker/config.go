package worker

import (
	"fmt"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/node/heapbudget"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
	"github.com/gulmora/gulmora/internal/worker/engine/openai"
)

// EngineType selects an engine adapter.
type EngineType string

// The engine adapters.
const (
	EngineFake   EngineType = "fake"
	EngineOpenAI EngineType = "openai"
)

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (t *EngineType) UnmarshalText(text []byte) error {
	*t = EngineType(strings.ToLower(string(text)))
	return nil
}

// minRequestMemory holds the largest body that a router accepts, with its checkpoint.
const minRequestMemory = 64 * units.MiB

// Config is the worker section of a node's configuration file.
type Config struct {
	// SlotCount limits concurrent streams, over all versions.
	SlotCount int `yaml:"slots"`
	// RequestMemory bounds the sum of the bodies of open streams.
	RequestMemory units.Bytes `yaml:"request_memory"`
	// ResidentVersionLimit is the number of versions that may be loaded at once.
	ResidentVersionLimit int `yaml:"resident_version_limit"`
	// MemoryLimit bounds the total file size of the loaded versions. 0 is unlimited.
	MemoryLimit units.Bytes `yaml:"memory_limit"`
	// HostMemoryLimit bounds the total file size of the versions that are locked in host
	// memory for swaps. Nil is half of the memory that the worker can use.
	HostMemoryLimit *units.Bytes `yaml:"host_memory_limit,omitempty"`
	// RetainedVersionCount is the number of versions kept on disk. The current,
	// previous and target versions are kept even if they exceed it.
	RetainedVersionCount int `yaml:"retained_versions"`
	// DiskQuota bounds the total file size of the versions on disk. 0 is unlimited.
	DiskQuota units.Bytes `yaml:"disk_quota"`
	// ScrubInterval is the time between rehashes of all stored versions.
	ScrubInterval time.Duration `yaml:"scrub_interval"`
	// ShutdownTimeout bounds the wait for open streams at a graceful shutdown.
	ShutdownTimeout time.Duration `yaml:"shutdown_timeout"`
	// LogsRequests logs the ID of each request that arrives, so that residency can be audited without trusting the routers. It is off
	// because it costs a log line for each request. The lab turns it on in a fleet with regions (journal/regions.md).
	LogsRequests bool         `yaml:"log_requests"`
	Engine       EngineConfig `yaml:"engine"`
	Relay        relay.Config `yaml:"relay"`
}

// EngineConfig selects and configures the engine.
type EngineConfig struct {
	Type EngineType `yaml:"type"`
	// ProbePrompt must yield a token within ProbeTimeout before a version serves.
	ProbePrompt  string        `yaml:"probe_prompt"`
	ProbeTimeout time.Duration `yaml:"probe_timeout"`
	// SwapTimeout bounds a swap of weights, a reference's load or a fingerprint, after which the engine restarts.
	SwapTimeout time.Duration `yaml:"swap_timeout"`
	// Health applies to engines that run as processes.
	Health health.Config `yaml:"health"`
	Fake   fake.Config   `yaml:"fake"`
	OpenAI openai.Config `yaml:"openai"`
}

// Dependencies are the seams for fault injection. The zero value is production.
type Dependencies struct {
	// FS holds the staged versions.
	FS disk.FS
	// EngineSlowdown returns the multiplier of the fake engine's prefill and
	// decode times. It is read at each step.
	EngineSlowdown func() float64
}

// DefaultConfig returns the defaults. Engine.Type has none, so that no worker
// serves fake tokens by omission.
func DefaultConfig() Config {
	return Config{
		SlotCount:            256,
		RequestMemory:        512 * units.MiB,
		ResidentVersionLimit: 2,
		RetainedVersionCount: 3,
		ScrubInterval:        24 * time.Hour,
		ShutdownTimeout:      90 * time.Second,
		Engine: EngineConfig{
			ProbePrompt:  "One, two, three,",
			ProbeTimeout: time.Minute,
			SwapTimeout:  5 * time.Minute,
			Health:       health.DefaultConfig(),
			Fake:         fake.DefaultConfig(),
			OpenAI:       openai.DefaultConfig(),
		},
		Relay: relay.DefaultConfig(),
	}
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	switch {
	case c.RequestMemory < minRequestMemory:
		return fmt.Errorf("request_memory %v must be at least %v", c.RequestMemory, minRequestMemory)
	case c.SlotCount < 1:
		return fmt.Errorf("slots %d must be positive", c.SlotCount)
	case c.ResidentVersionLimit < 1:
		return fmt.Errorf("resident_version_limit %d must be positive", c.ResidentVersionLimit)
	case c.RetainedVersionCount < 0:
		return fmt.Errorf("retained_versions %d must not be negative", c.RetainedVersionCount)
	case c.ScrubInterval <= 0:
		return fmt.Errorf("scrub_interval %v must be positive", c.ScrubInterval)
	case c.ShutdownTimeout < 0:
		return fmt.Errorf("shutdown_timeout %v must not be negative", c.ShutdownTimeout)
	}
	if err := c.Engine.Validate(); err != nil {
		return fmt.Errorf("engine: %w", err)
	}
	return c.Relay.Validate()
}

// Validate reports the first invalid key.
func (c EngineConfig) Validate() error {
	if min(c.ProbeTimeout, c.SwapTimeout) <= 0 {
		return fmt.Errorf("probe_timeout %v and swap_timeout %v must be positive", c.ProbeTimeout, c.SwapTimeout)
	}
	if err := c.Health.Validate(); err != nil {
		return fmt.Errorf("health: %w", err)
	}
	var err error
	switch c.Type {
	case "":
		return fmt.Errorf("type is required: %q for a model server, or %q for synthetic tokens", EngineOpenAI, EngineFake)
	case EngineFake:
		if len(c.OpenAI.Command) > 0 {
			return fmt.Errorf("openai.command is set, but type is %q, expected %q", c.Type, EngineOpenAI)
		}
		err = c.Fake.Validate()
	case EngineOpenAI:
		err = c.OpenAI.Validate()
	default:
		return fmt.Errorf("type %q must be %q or %q", c.Type, EngineFake, EngineOpenAI)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.Type, err)
	}
	return nil
}

func (c Config) getHostMemoryLimit() units.Bytes {
	if c.HostMemoryLimit != nil {
		return *c.HostMemoryLimit
	}
	return heapbudget.ReadMemoryCap() / 2
}
