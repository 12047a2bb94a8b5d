package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/traffic"
)

// evictIfStuck ends the attempt of a stream that would keep a draining version loaded without progress.
// The stream restarts or resumes on another worker, in the queue if need be, or fails if it cannot resume.
func evictIfStuck(stream *Stream, drainAge time.Duration, isRolledBack bool) {
	idleDuration := stream.getIdleDuration()
	// A request in a long prefill would repeat that prefill in order to migrate, so a restart costs nothing more.
	awaitsFirstToken := stream.state == stateStarting && stream.request.GetIsStreamed()
	isHung := awaitsFirstToken && idleDuration > traffic.StallThreshold || isRolledBack && stream.isOverdue(true)
	if isHung || min(idleDuration, drainAge) > stream.services.config.TokenTimeout {
		evict(stream)
	}
}

func evict(stream *Stream) {
	stream.retry.avoidsDraining = true
	stream.abandonAttempt(retryEvicted)
}
