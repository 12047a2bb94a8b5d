package relay

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

const maxPipelineDuration = 5 * time.Second

// Config is the relay section of a worker's or an origin's configuration.
type Config struct {
	// PipelineDuration is how far requests to another site run ahead of the round
	// trip. The default keeps TCP busy through packet loss. 50ms shortens the queue on a
	// link with a deep FIFO buffer, but left a shaped link 25% idle. Lower
	// it if transfers delay other traffic. See journal/relay-distribution.md.
	PipelineDuration time.Duration `yaml:"pipeline_duration"`
	// MaxConnectionCount is the number of outgoing connections above which no
	// peer gets a second one. One connection carries about 9 MB/s over a 250 ms
	// round trip at default kernel settings.
	MaxConnectionCount int `yaml:"max_connections"`
	// MaxBufferBytes lowers that number for large blocks: each connection
	// buffers the block that it is receiving.
	MaxBufferBytes units.Bytes `yaml:"max_buffer_size"`
}

// DefaultConfig returns the default configuration.
func DefaultConfig() Config {
	return Config{PipelineDuration: scheduler.DefaultPipelineDuration, MaxConnectionCount: 96, MaxBufferBytes: 96 * units.MiB}
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	if c.PipelineDuration < 0 || c.PipelineDuration > maxPipelineDuration {
		return fmt.Errorf("relay.pipeline_duration is %s, expected 0 to %s", c.PipelineDuration, maxPipelineDuration)
	}
	if c.MaxConnectionCount < 1 {
		return fmt.Errorf("relay.max_connections is %d, expected at least 1", c.MaxConnectionCount)
	}
	if c.MaxBufferBytes < 1 {
		return fmt.Errorf("relay.max_buffer_size is %s, expected a positive size", c.MaxBufferBytes)
	}
	return nil
}
