package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

const (
	maxPipelineDuration = 5 * time.Second
	// defaultBufferedBlockCount connections carry 10 Gb/s at a round trip of 200 ms, whatever the size of a block.
	// A block counts as at least startupBlockBytes.
	defaultBufferedBlockCount = 128
)

// Config is the relay section of a worker's or an origin's configuration.
type Config struct {
	// PipelineDuration is how far requests to another site run ahead of the round
	// trip. The default keeps TCP busy through packet loss. 50ms shortens the queue on a
	// link with a deep FIFO buffer, but left a shaped link 25% idle. Lower
	// it if transfers delay other traffic. See journal/relay-distribution.md.
	PipelineDuration time.Duration `yaml:"pipeline_duration"`
	// MaxConnectionCount limits the connections that download at once, although each
	// peer gets at least one. Over a 250 ms round trip, one carries about 9 MB/s at
	// default kernel settings, and 0.4 MB/s at 0.1% packet loss without BBR.
	MaxConnectionCount int `yaml:"max_connections"`
	// MaxBufferBytes lowers that number, because each connection buffers the block
	// that it is receiving. 0 is defaultBufferedBlockCount blocks.
	MaxBufferBytes units.Bytes `yaml:"max_buffer_size"`
	Coding         CodingScope `yaml:"coding"`
	// CodedCacheBytes limits the disk space for coded blocks that await forwarding.
	CodedCacheBytes units.Bytes `yaml:"coded_cache_size"`
	// CodedCacheTimeout is how long that space is kept after its last use.
	CodedCacheTimeout time.Duration `yaml:"coded_cache_timeout"`
}

// DefaultConfig returns the default configuration.
func DefaultConfig() Config {
	return Config{
		PipelineDuration: scheduler.DefaultPipelineDuration, MaxConnectionCount: 256,
		Coding: CodingEverywhere, CodedCacheBytes: 8 * units.GiB, CodedCacheTimeout: time.Minute,
	}
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	if c.PipelineDuration < 0 || c.PipelineDuration > maxPipelineDuration {
		return fmt.Errorf("relay.pipeline_duration is %s, expected 0 to %s", c.PipelineDuration, maxPipelineDuration)
	}
	if c.MaxConnectionCount < 1 {
		return fmt.Errorf("relay.max_connections is %d, expected at least 1", c.MaxConnectionCount)
	}
	if scopes := []CodingScope{CodingEverywhere, CodingBetweenSites, CodingOff}; !slices.Contains(scopes, c.Coding) {
		return fmt.Errorf("relay.coding is %q, expected one of %v", c.Coding, scopes)
	}
	if c.CodedCacheTimeout <= 0 {
		return fmt.Errorf("relay.coded_cache_timeout is %s, expected a positive duration", c.CodedCacheTimeout)
	}
	if c.MaxBufferBytes < 0 {
		return fmt.Errorf("relay.max_buffer_size is %s, expected a positive size or 0", c.MaxBufferBytes)
	}
	return nil
}
