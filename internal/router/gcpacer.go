package router

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/gulmora/gulmora/internal/backoff"
)

const (
	// heapHeadroom is the bytes by which a small heap may grow between collections.
	heapHeadroom       = 80 << 20
	defaultGCPercent   = 100
	maxGCPercent       = 500
	heapSampleInterval = time.Second
)

// paceGarbageCollector makes collections rare while the heap is small, until ctx
// ends. Each takes a quarter of the CPU for tens of milliseconds, which at Go's
// default pace is over 1% of the time, and so sets the p99 of token latency
// (journal/stream-writing.md). The GOGC environment variable overrides it.
func paceGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultGCPercent)
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := defaultGCPercent; backoff.Sleep(ctx, heapSampleInterval) == nil; {
		metrics.Read(liveHeap)
		if percent := computeGCPercent(liveHeap[0].Value.Uint64()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}

func computeGCPercent(liveByteCount uint64) int {
	return int(min(max(100*heapHeadroom/max(liveByteCount, 1), defaultGCPercent), maxGCPercent))
}
