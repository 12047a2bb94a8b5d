package relay

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	// A transfer has ended when idleCheckInterval passes with less than
	// idleTrafficBytes, which leaves room for keepalives.
	idleCheckInterval = 5 * time.Second
	idleTrafficBytes  = 64 << 10
)

// releaseIdleMemory returns the buffers of each finished transfer to the
// operating system, until ctx ends. An idle process collects garbage only every
// two minutes.
func (s *Service) releaseIdleMemory(ctx context.Context) {
	var previousBytes int64
	wasActive := false
	for backoff.Sleep(ctx, idleCheckInterval) == nil {
		var totalBytes int64
		for _, traffic := range s.GetTraffic() {
			totalBytes += traffic.SentBytes + traffic.ReceivedBytes
		}
		isActive := totalBytes-previousBytes >= idleTrafficBytes
		if wasActive && !isActive {
			buffers.Clear()
			runtime.GC() // A sync.Pool keeps its content for two collections.
			debug.FreeOSMemory()
		}
		previousBytes, wasActive = totalBytes, isActive
	}
}
