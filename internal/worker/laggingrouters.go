package worker

import (
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// A router lags if it has not read a probe after maxUnansweredCount further ones, which are at least lagProbeInterval apart.
// Its clients then already have longer pauses than a migration causes. Counting probes excludes the worker's own pauses.
const (
	lagProbeInterval   = 100 * time.Millisecond
	maxUnansweredCount = 4
)

// recordResumability follows the rule by which a router decides whether a stream can resume.
func (s *stream) recordResumability(kind openaiwire.OutputKind) {
	if !s.hasOutput || kind == openaiwire.OutputPrelude || kind == openaiwire.OutputLiteral {
		s.hasOutput = true
		s.isUnresumable.Store(kind != openaiwire.OutputPrelude)
	}
}

// expediteDrainLocked ends the streams of lagging routers, if only those delay the drain and all of them can resume elsewhere.
func (t *streamTable) expediteDrainLocked(now time.Time) {
	if now.Sub(t.lagProbedAt) < lagProbeInterval {
		return
	}
	t.lagProbedAt = now
	isLagging, canEvictAll := map[*streamlink.Session]bool{}, true
	for _, open := range t.open {
		if _, isProbed := isLagging[open.session]; !isProbed {
			isLagging[open.session] = open.session.HasReceivedClaim() && open.session.ProbeLag() >= maxUnansweredCount
		}
		canEvictAll = canEvictAll && isLagging[open.session] && open.isStreamed && !open.isUnresumable.Load()
	}
	if !canEvictAll || len(t.open) == 0 {
		return
	}
	t.logger.Warn("returning streams to lagging routers, because a rollout waits for this worker", "stream_count", len(t.open), "router_count", len(isLagging))
	for _, open := range t.open {
		t.releaseLocked(open, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the router did not move the stream off a draining worker in time"))
		open.Flush()
	}
}
