package fake

import (
	"errors"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/worker/engine/fake/batching"
)

// Config sets the fake engine's timing.
type Config struct {
	// LoadDelay follows the last staged block of a version.
	LoadDelay time.Duration `yaml:"load_delay"`
	// SwapDelay replaces LoadDelay when a running engine changes to a version of its profile. Nil means no swaps.
	SwapDelay *time.Duration `yaml:"swap_delay,omitempty"`
	// ReferenceLoadDelay is a reference engine's load of a version. Nil means defaultReferenceLoadDelay, or LoadDelay if that is less.
	ReferenceLoadDelay *time.Duration `yaml:"reference_load_delay,omitempty"`
	// SleepDelay and WakeDelay are set together. Nil means that the engine cannot sleep. Otherwise only one process can be awake.
	SleepDelay *time.Duration `yaml:"sleep_delay,omitempty"`
	WakeDelay  *time.Duration `yaml:"wake_delay,omitempty"`
	// LoadsAfterStaging delays reading a version until it is complete, as for a real engine.
	LoadsAfterStaging bool `yaml:"load_after_staging"`
	// IsResumable is false to model an engine that cannot continue another's response.
	IsResumable bool `yaml:"resumable"`
	// ResumableFraction is the share of streams that can resume or migrate. It is drawn for each stream.
	ResumableFraction float64 `yaml:"resumable_fraction"`
	// Timing is TimingFixed by default, so that latency does not depend on other requests. TimingBatched behaves as
	// real engines do, and replaces FirstTokenDelay, TokenInterval and the prefill and cache keys with Batched.
	// Use it to measure routing. See journal/ejection.md.
	Timing  Timing          `yaml:"timing"`
	Batched batching.Config `yaml:"batched"`
	// FirstTokenDelay is the part of prefill that does not depend on the prompt.
	FirstTokenDelay time.Duration `yaml:"first_token_delay"`
	// PrefillRate is in uncached prompt tokens per second. 0 is unlimited.
	PrefillRate float64 `yaml:"prefill_rate"`
	// PrefillConcurrency is the number of prompts that are prefilled at once, each
	// at PrefillRate. The others queue in order of arrival. 0 is unlimited.
	PrefillConcurrency int `yaml:"prefill_concurrency"`
	// TokenInterval is the duration of a decode step.
	TokenInterval time.Duration `yaml:"token_interval"`
	// DefaultMaxTokens is the response length of a request without max_tokens.
	DefaultMaxTokens uint32 `yaml:"default_max_tokens"`
	// PrefixCacheTokens is the capacity of each version's prefix cache. A cached
	// prefix costs no prefill time. It is 0 (off) by default so that latency does
	// not depend on earlier requests; set it, with PrefillRate, to measure cache
	// hits. See journal/worker-engine.md.
	PrefixCacheTokens uint32 `yaml:"prefix_cache_tokens"`
}

// DefaultConfig returns 50 ms to the first token and 40 tokens per second.
func DefaultConfig() Config {
	return Config{
		IsResumable: true, ResumableFraction: 1, Timing: TimingFixed, Batched: batching.DefaultConfig(),
		FirstTokenDelay: 50 * time.Millisecond, TokenInterval: 25 * time.Millisecond, DefaultMaxTokens: 32,
	}
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	switch {
	case c.LoadDelay < 0:
		return fmt.Errorf("load_delay %v must not be negative", c.LoadDelay)
	case c.SwapDelay != nil && *c.SwapDelay < 0:
		return fmt.Errorf("swap_delay %v must not be negative", *c.SwapDelay)
	case c.ReferenceLoadDelay != nil && *c.ReferenceLoadDelay < 0:
		return fmt.Errorf("reference_load_delay %v must not be negative", *c.ReferenceLoadDelay)
	case c.FirstTokenDelay < 0:
		return fmt.Errorf("first_token_delay %v must not be negative", c.FirstTokenDelay)
	case !(c.PrefillRate >= 0):
		return fmt.Errorf("prefill_rate %v must not be negative", c.PrefillRate)
	case c.PrefillConcurrency < 0:
		return fmt.Errorf("prefill_concurrency %d must not be negative", c.PrefillConcurrency)
	case !(c.ResumableFraction >= 0 && c.ResumableFraction <= 1):
		return fmt.Errorf("resumable_fraction %v must be from 0 to 1", c.ResumableFraction)
	case c.TokenInterval <= 0:
		return fmt.Errorf("token_interval %v must be positive", c.TokenInterval)
	case c.DefaultMaxTokens == 0:
		return fmt.Errorf("default_max_tokens %d must be positive", c.DefaultMaxTokens)
	}
	if err := ValidateSleepDelays(c.SleepDelay, c.WakeDelay); err != nil {
		return err
	}
	if err := c.Batched.Validate(); err != nil {
		return fmt.Errorf("batched: %w", err)
	}
	return nil
}

// ValidateSleepDelays checks the values of Config.SleepDelay and Config.WakeDelay.
func ValidateSleepDelays(sleepDelay, wakeDelay *time.Duration) error {
	switch {
	case (sleepDelay == nil) != (wakeDelay == nil):
		return errors.New("sleep_delay and wake_delay must be set together")
	case sleepDelay != nil && min(*sleepDelay, *wakeDelay) < 0:
		return fmt.Errorf("sleep_delay %v and wake_delay %v must not be negative", *sleepDelay, *wakeDelay)
	default:
		return nil
	}
}

// CanSleep reports whether the engine's processes can sleep.
func (c Config) CanSleep() bool { return c.SleepDelay != nil }

func (c Config) getResumableFraction() float64 {
	if !c.IsResumable {
		return 0
	}
	return c.ResumableFraction
}
