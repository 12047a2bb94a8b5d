package clientapi

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
)

// highestRequestSize keeps a request inside the largest frame that a node of any release reads.
const highestRequestSize = 48 * units.MiB

// Limits is the limits subsection of a router's configuration.
type Limits struct {
	// RequestSize bounds a request's body.
	RequestSize units.Bytes `yaml:"request_size"`
	// RequestMemory bounds the sum of the bodies of open requests, which are kept
	// for resumption, plus requestOverhead for each.
	RequestMemory units.Bytes `yaml:"request_memory"`
	// MaxTokens is the highest accepted max_tokens.
	MaxTokens int `yaml:"max_tokens"`
	// ConnectionCount bounds client connections. 0 derives it from the process's
	// limit on open files.
	ConnectionCount int `yaml:"connections"`
	// BacklogSize bounds a stream's bytes that the kernel has not accepted.
	BacklogSize units.Bytes `yaml:"backlog_size"`
	// ReadTimeout bounds the time to send a request, headers and body.
	ReadTimeout time.Duration `yaml:"read_timeout"`
	// WriteTimeout bounds the time for which a client may leave a write blocked.
	WriteTimeout time.Duration `yaml:"write_timeout"`
	// IdleTimeout bounds the time between a connection's requests.
	IdleTimeout time.Duration `yaml:"idle_timeout"`
}

// DefaultLimits returns the defaults.
func DefaultLimits() Limits {
	return Limits{
		RequestSize:   32 * units.MiB,
		RequestMemory: 2 * units.GiB,
		MaxTokens:     1 << 17,
		BacklogSize:   256 * units.KiB,
		ReadTimeout:   2 * time.Minute,
		WriteTimeout:  30 * time.Second,
		IdleTimeout:   2 * time.Minute,
	}
}

// FitMemory lowers RequestMemory to a third of memoryCap, and returns the budget for the process's heap.
func (l *Limits) FitMemory(memoryCap units.Bytes) (heapBudget units.Bytes) {
	// otherMemory holds about 10,000 connections, so that they cause no extra collections.
	const otherMemory = 512 * units.MiB
	l.RequestMemory = min(l.RequestMemory, max(memoryCap/3, l.RequestSize+requestOverhead))
	return min(l.RequestMemory+otherMemory, memoryCap/2)
}

func (l Limits) getHeaderTimeout() time.Duration { return min(headerTimeout, l.ReadTimeout) }

// Validate reports the first invalid key.
func (l Limits) Validate() error {
	switch {
	case l.RequestSize < 1 || l.RequestSize > highestRequestSize:
		return fmt.Errorf("request_size %v must be positive and at most %v", l.RequestSize, highestRequestSize)
	case l.RequestMemory < l.RequestSize+requestOverhead:
		return fmt.Errorf("request_memory %v must be at least request_size plus %v", l.RequestMemory, requestOverhead)
	case l.MaxTokens < 1 || l.MaxTokens != int(int32(l.MaxTokens)):
		return fmt.Errorf("max_tokens %d must be a positive 32-bit integer", l.MaxTokens)
	case l.ConnectionCount < 0:
		return fmt.Errorf("connections %d must not be negative", l.ConnectionCount)
	case l.BacklogSize < 1:
		return fmt.Errorf("backlog_size %v must be positive", l.BacklogSize)
	case min(l.ReadTimeout, l.WriteTimeout, l.IdleTimeout) <= 0:
		return fmt.Errorf("read_timeout %v, write_timeout %v and idle_timeout %v must be positive", l.ReadTimeout, l.WriteTimeout, l.IdleTimeout)
	}
	return nil
}
