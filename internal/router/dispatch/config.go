package dispatch

import (
	"fmt"
	"time"
)

// Config is the routing subsection of a router's configuration.
type Config struct {
	// QueueLimit bounds the requests that wait for a free slot.
	QueueLimit int `yaml:"queue_limit"`
	// QueueTimeout bounds a request's wait for a free slot.
	QueueTimeout time.Duration `yaml:"queue_timeout"`
	// RolloutQueueTimeout raises QueueTimeout and ResumeTimeout while a rollout takes workers
	// out of service. The control leader plans cutovers whose delay fits it.
	RolloutQueueTimeout time.Duration `yaml:"rollout_queue_timeout"`
	// ResumeTimeout bounds an interrupted stream's wait for another worker.
	ResumeTimeout time.Duration `yaml:"resume_timeout"`
	// FirstTokenTimeout bounds a streamed request's wait for an engine's first output.
	FirstTokenTimeout time.Duration `yaml:"first_token_timeout"`
	// TokenTimeout is how long a resumable stream may wait for a token after its
	// first, before it moves to another worker.
	TokenTimeout time.Duration `yaml:"token_timeout"`
	// StreamTimeout bounds the duration of a response.
	StreamTimeout time.Duration `yaml:"stream_timeout"`
	// SilenceMargin is added to each timeout after which a silent worker or peer is avoided or disconnected.
	SilenceMargin time.Duration `yaml:"silence_margin"`
	// AffinityLoadFactor has no effect. It is in the configuration files of earlier releases.
	AffinityLoadFactor float64 `yaml:"affinity_load_factor,omitempty"`
	// EjectionFactor is the multiple of the site's median latency above which a
	// worker is ejected.
	EjectionFactor float64 `yaml:"ejection_factor"`
}

// DefaultConfig returns the defaults.
func DefaultConfig() Config {
	return Config{
		QueueLimit:          2048,
		QueueTimeout:        750 * time.Millisecond,
		RolloutQueueTimeout: 20 * time.Second,
		ResumeTimeout:       5 * time.Second,
		FirstTokenTimeout:   10 * time.Minute,
		TokenTimeout:        time.Minute,
		StreamTimeout:       time.Hour,
		EjectionFactor:      2.5,
	}
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	switch {
	case c.QueueLimit < 1:
		return fmt.Errorf("queue_limit %d must be positive", c.QueueLimit)
	case c.QueueTimeout <= 0:
		return fmt.Errorf("queue_timeout %v must be positive", c.QueueTimeout)
	case c.RolloutQueueTimeout < 0:
		return fmt.Errorf("rollout_queue_timeout %v must not be negative", c.RolloutQueueTimeout)
	case c.ResumeTimeout <= 0:
		return fmt.Errorf("resume_timeout %v must be positive", c.ResumeTimeout)
	case c.FirstTokenTimeout <= 0:
		return fmt.Errorf("first_token_timeout %v must be positive", c.FirstTokenTimeout)
	case c.TokenTimeout <= 0:
		return fmt.Errorf("token_timeout %v must be positive", c.TokenTimeout)
	case c.StreamTimeout <= 0:
		return fmt.Errorf("stream_timeout %v must be positive", c.StreamTimeout)
	case c.SilenceMargin < 0:
		return fmt.Errorf("silence_margin %v must not be negative", c.SilenceMargin)
	case !(c.EjectionFactor > 1):
		return fmt.Errorf("ejection_factor %v must be above 1", c.EjectionFactor)
	}
	return nil
}
