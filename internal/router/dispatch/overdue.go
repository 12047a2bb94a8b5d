package dispatch

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/traffic"
)

const (
	// answerHistoryPeriod is the least time for which a wait counts.
	answerHistoryPeriod = 5 * time.Minute
	// An answer is overdue after overdueFactor times the longest recent wait.
	overdueFactor = 2
	// assumedTokenInterval applies until a stream has shown the engines' speed.
	assumedTokenInterval = 50 * time.Millisecond
	// Without a rollback, nothing else suggests a hang. A request then gets at least
	// minForwardTimeout, and is not overdue before the router has seen minForwardAnswerCount answers.
	minForwardTimeout     = 15 * time.Second
	minForwardAnswerCount = 8
)

// answerHistory has the longest recent wait for an engine's first output, of any version. It is safe for
// concurrent use, except that one goroutine calls forgetOldWaits. Most calls of recordWait write nothing.
type answerHistory struct {
	// longest covers the time since periodStartedAt, and earlierLongest the last period with an answer before it.
	longest, earlierLongest atomic.Int64
	periodStartedAt         time.Time
	// answerCount stops at about minForwardAnswerCount.
	answerCount atomic.Int64
}

func (h *answerHistory) recordWait(duration time.Duration) {
	if h.answerCount.Load() < minForwardAnswerCount {
		h.answerCount.Add(1)
	}
	for longest := h.longest.Load(); int64(duration) > longest && !h.longest.CompareAndSwap(longest, int64(duration)); {
		longest = h.longest.Load()
	}
}

func (h *answerHistory) forgetOldWaits(now time.Time) {
	if longest := h.longest.Load(); longest > 0 && now.Sub(h.periodStartedAt) > answerHistoryPeriod {
		h.periodStartedAt = now
		h.earlierLongest.Store(longest)
		h.longest.CompareAndSwap(longest, 0)
	}
}

// isOverdue reports whether the attempt has been silent for longer than one on a healthy version would be.
// An unstreamed request is silent until its end, so only other requests and its own max_tokens tell how long that takes.
func (s *Stream) isOverdue(isRolledBack bool) bool {
	idleDuration, history := s.getIdleDuration(), &s.services.responses
	if s.request.GetIsStreamed() {
		history = &s.services.firstTokens
	}
	switch {
	case idleDuration <= traffic.StallThreshold:
		return false
	case isRolledBack && s.request.GetIsStreamed():
		return true
	case !isRolledBack && (idleDuration <= minForwardTimeout || history.answerCount.Load() < minForwardAnswerCount):
		return false
	}
	expected := time.Duration(max(history.longest.Load(), history.earlierLongest.Load()))
	estimate := s.services.prefill.GetEstimate()
	ownDuration := estimate.GetDuration(s.countPrefillBytes())
	if !s.request.GetIsStreamed() {
		ownDuration += time.Duration(s.request.GetMaxTokens()) * cmp.Or(estimate.TokenInterval, assumedTokenInterval)
	}
	if isRolledBack { // Many clients ask for far more tokens than they get.
		ownDuration = min(ownDuration, s.services.config.TokenTimeout/overdueFactor)
	}
	return idleDuration > overdueFactor*max(expected, ownDuration)
}
