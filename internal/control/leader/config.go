package leader

import (
	"fmt"
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
)

const (
	minLeaseTTL       = 500 * time.Millisecond
	maxLeaseTTL       = 10 * time.Minute
	maxClockRateLimit = 0.05
	maxCapacitySlack  = 10
)

// Config holds the leader's timing and policy. All control nodes should have the same values.
type Config struct {
	// LeaseTTL is how long a router serves after it last reached the leader.
	LeaseTTL time.Duration `yaml:"lease_ttl"`
	// ExtensionLimit is how long witnesses extend leases after they last reached the leader. 0 disables witnesses.
	ExtensionLimit time.Duration `yaml:"extension_limit"`
	// MaxClockRateError bounds the relative error of any node's clock rate. Safety depends on it.
	MaxClockRateError float64 `yaml:"max_clock_rate_error"`
	// EarlyRelease ends a cutover before its fence if every holder is responsive.
	EarlyRelease bool `yaml:"early_release"`
	// EarlyReleaseTimeout is how long routers have to acknowledge: about two round trips of a saturated link.
	EarlyReleaseTimeout time.Duration `yaml:"early_release_timeout"`
	// StallTimeout is how long a rollout may lack progress before it is reported as stalled.
	StallTimeout time.Duration `yaml:"stall_timeout"`
	// RolloutDeadline applies to rollouts that set no deadline.
	RolloutDeadline time.Duration `yaml:"rollout_deadline"`
	// CapacitySlack is the share by which each version's loaded slots should exceed its open streams during a rollout.
	CapacitySlack float64 `yaml:"capacity_slack"`
	// MaxDelay applies to rollouts that do not set it: the longest wait of a request for which all clients move in one step.
	MaxDelay time.Duration `yaml:"max_delay"`
	// CapacityGrowthTimeout is how long a first wave that fits the fleet waits for one more worker to load.
	CapacityGrowthTimeout time.Duration `yaml:"capacity_growth_timeout"`
	// Canary and Bake apply to rollouts that do not set them.
	Canary units.Share   `yaml:"canary"`
	Bake   time.Duration `yaml:"bake"`
}

// DefaultConfig suits round trips of up to about 300 ms.
func DefaultConfig() Config {
	return Config{
		LeaseTTL:              10 * time.Second,
		ExtensionLimit:        6 * time.Hour,
		MaxClockRateError:     0.001,
		EarlyRelease:          true,
		EarlyReleaseTimeout:   time.Second,
		StallTimeout:          15 * time.Second,
		RolloutDeadline:       2 * time.Hour,
		CapacitySlack:         0.15,
		MaxDelay:              3 * time.Second,
		CapacityGrowthTimeout: 5 * time.Second,
	}
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	switch {
	case c.LeaseTTL < minLeaseTTL || c.LeaseTTL > maxLeaseTTL:
		return fmt.Errorf("lease_ttl %v must be between %v and %v", c.LeaseTTL, minLeaseTTL, maxLeaseTTL)
	case c.ExtensionLimit < 0:
		return fmt.Errorf("extension_limit %v must not be negative", c.ExtensionLimit)
	case !(c.MaxClockRateError > 0 && c.MaxClockRateError <= maxClockRateLimit):
		return fmt.Errorf("max_clock_rate_error %v must be above 0 and at most %v", c.MaxClockRateError, maxClockRateLimit)
	case !(c.CapacitySlack >= 0 && c.CapacitySlack <= maxCapacitySlack):
		return fmt.Errorf("capacity_slack %v must be between 0 and %v", c.CapacitySlack, maxCapacitySlack)
	case c.EarlyReleaseTimeout <= 0:
		return fmt.Errorf("early_release_timeout %v must be positive", c.EarlyReleaseTimeout)
	case c.StallTimeout <= 0:
		return fmt.Errorf("stall_timeout %v must be positive", c.StallTimeout)
	case c.RolloutDeadline <= 0:
		return fmt.Errorf("rollout_deadline %v must be positive", c.RolloutDeadline)
	case c.MaxDelay < 0:
		return fmt.Errorf("max_delay %v must not be negative", c.MaxDelay)
	case c.Bake < 0:
		return fmt.Errorf("bake %v must not be negative", c.Bake)
	case c.CapacityGrowthTimeout < 0:
		return fmt.Errorf("capacity_growth_timeout %v must not be negative", c.CapacityGrowthTimeout)
	}
	return nil
}

// getRateRatio returns the largest ratio between the rates of two nodes' clocks.
func (c Config) getRateRatio() float64 { return (1 + c.MaxClockRateError) / (1 - c.MaxClockRateError) }

// toLowerBound returns a duration that is, on any clock, no longer than duration on any other.
func (c Config) toLowerBound(duration time.Duration) time.Duration {
	return time.Duration(float64(max(duration, 0)) / c.getRateRatio())
}

// toUpperBound returns a duration that is, on any clock, no shorter than duration on any other.
func (c Config) toUpperBound(duration time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(max(duration, 0)) * c.getRateRatio()))
}
