package batching

import (
	"errors"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// Config describes the hardware and the model.
type Config struct {
	// KVTokenCount is the capacity of the pool that open sequences and the prefix cache share.
	KVTokenCount int `yaml:"kv_tokens"`
	// StepTokenCount is the most tokens that one step computes. A longer prompt takes several steps.
	StepTokenCount int `yaml:"step_tokens"`
	// StepDelay is the part of a step that does not depend on its sequences.
	StepDelay time.Duration `yaml:"step_delay"`
	// ComputeRate is in tokens per second, for the start of a prompt and for output.
	ComputeRate float64 `yaml:"compute_rate"`
	// AttentionTokenCount is the position in a prompt at which attention doubles a token's cost.
	AttentionTokenCount int `yaml:"attention_tokens"`
	// KVReadRate is in tokens per second. Each output token reads its sequence's whole context.
	KVReadRate float64 `yaml:"kv_read_rate"`
}

// DefaultConfig is calculated, not measured, for a dense BF16 model of 70B parameters on eight H100s.
func DefaultConfig() Config {
	return Config{KVTokenCount: 1_250_000, StepTokenCount: 8192, StepDelay: 12 * time.Millisecond, ComputeRate: 25_000, AttentionTokenCount: 54_000, KVReadRate: 57e6}
}

// Validate reports every key that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		core.CheckRange("kv_tokens", c.KVTokenCount, BlockTokenCount, 1<<30),
		core.CheckRange("step_tokens", c.StepTokenCount, 1, 1<<30),
		core.CheckRange("step_delay", c.StepDelay, time.Microsecond, time.Minute),
		core.CheckRange("compute_rate", c.ComputeRate, 1, 1e12),
		core.CheckRange("attention_tokens", c.AttentionTokenCount, 1, 1<<30),
		core.CheckRange("kv_read_rate", c.KVReadRate, 1, 1e15))
}

// getComputeSeconds returns the time for tokenCount tokens that follow contextCount computed ones.
func (c Config) getComputeSeconds(contextCount, tokenCount int) float64 {
	if tokenCount == 1 {
		return 1/c.ComputeRate + float64(contextCount)/c.KVReadRate
	}
	meanPosition := float64(contextCount) + float64(tokenCount)/2
	return float64(tokenCount) / c.ComputeRate * (1 + meanPosition/float64(c.AttentionTokenCount))
}
