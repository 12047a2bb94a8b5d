package dispatch

import (
	"cmp"
	"time"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/prefill"
)

// minIntervalCount intervals give a stream its own mean token interval.
const minIntervalCount = 8

// countPrefillBytes returns the size of the prompt and of the response so far.
func (s *Stream) countPrefillBytes() int {
	return openaiwire.GetPromptSize(s.request) + int(s.response.tokenCount)*openaiwire.BytesPerToken
}

// getMeanTokenInterval returns the site's mean for a young stream, or 0 if that is unknown too.
func (s *Stream) getMeanTokenInterval() time.Duration {
	if intervalCount := int(s.response.tokenCount) - int(s.firstTokenCount); intervalCount >= minIntervalCount {
		return s.lastProgressAt.Sub(s.firstTokenAt) / time.Duration(intervalCount)
	}
	return s.services.prefill.GetEstimate().TokenInterval
}

// endPrefill records the first token of started, which is the stream's attempt or its migration's target. It ignores later calls.
func (s *Stream) endPrefill(started *attempt, now time.Time) {
	byteCount := int(started.prefillByteCount)
	if byteCount == 0 {
		return
	}
	started.releasePrefill()
	if s.request.GetIsResumption() {
		promptTokenCount := cmp.Or(int(s.response.promptTokenCount), openaiwire.GetPromptSize(s.request)/openaiwire.BytesPerToken)
		s.services.metrics.repeatedPrefillTokens.Add(float64(promptTokenCount + int(s.request.GetResumeTokenCount())))
	} else if !isLowPriority(s.request) {
		s.services.prefill.RecordFirstToken(now, prefill.Sample{
			ByteCount: byteCount, CachedByteCount: s.cachedSize,
			Latency: now.Sub(s.lastProgressAt), Backlog: s.backlog, IsRouterSaturated: s.services.isSaturated(),
		})
	}
}

// recordDecoding adds a stream that is ending to the site's estimate.
func (s *Stream) recordDecoding(usage Usage) {
	if intervalCount := int(s.response.tokenCount) - int(s.firstTokenCount); !s.firstTokenAt.IsZero() && intervalCount > 0 {
		s.services.prefill.RecordDecoding(intervalCount, s.lastProgressAt.Sub(s.firstTokenAt))
		// vLLM reports cached tokens only with --enable-prompt-tokens-details.
		indexedCount := uint32(int64(usage.PromptTokenCount) * int64(s.cachedSize) / int64(max(openaiwire.GetPromptSize(s.request), 1)))
		s.services.prefill.RecordUsage(usage.PromptTokenCount, *cmp.Or(usage.CachedTokenCount, &indexedCount))
	}
}
