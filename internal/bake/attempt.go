package bake

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Attempt is one request on one engine. The methods of a nil Attempt do nothing.
type Attempt struct {
	recorder   *Recorder
	tokenCount atomic.Int64
	// isTiming is set until the token interval is known. Later tokens take no lock.
	isTiming atomic.Bool

	// bucket is nil unless bucket.attempt is this attempt.
	bucket *bucket
	// acceptedRate is set while an anonymous attempt is open.
	acceptedRate *rateMeter
	startedAt    clock.Instant
	isStreamed   bool
	// priorLatency is the bucket's output latency at the start.
	priorLatency time.Duration
	// firstBatchSize is the number of tokens that arrived at firstTokenAt, or 0.
	firstBatchSize  int64
	firstTokenAt    clock.Instant
	sweptTokenCount int64
	idleSweepCount  int
}

// NeedsTokens reports whether ObserveTokens has any effect. It is false for most
// attempts of a busy router, and never changes from false to true.
func (a *Attempt) NeedsTokens() bool {
	if a == nil {
		return false
	}
	a.recorder.mutex.Lock()
	defer a.recorder.mutex.Unlock()
	return a.bucket != nil
}

// ObserveTokens records the arrival of count tokens.
func (a *Attempt) ObserveTokens(count int) {
	if a == nil || count == 0 {
		return
	}
	totalCount := a.tokenCount.Add(int64(count))
	if !a.isTiming.Load() {
		return
	}
	a.recorder.mutex.Lock()
	defer a.recorder.mutex.Unlock()
	switch now := a.recorder.readClock(); {
	case a.bucket == nil:
		a.isTiming.Store(false)
	case a.firstBatchSize == 0:
		a.firstBatchSize, a.firstTokenAt = totalCount, now
		*a.getOutputLatency() = now.Sub(a.startedAt)
	case totalCount-a.firstBatchSize >= intervalTokenCount:
		a.recordTokenInterval(now)
	}
}

func (a *Attempt) recordTokenInterval(now clock.Instant) {
	if laterCount := a.tokenCount.Load() - a.firstBatchSize; a.isTiming.Load() && laterCount > 0 {
		a.bucket.tokenInterval = now.Sub(a.firstTokenAt) / time.Duration(laterCount)
		a.isTiming.Store(false)
	}
}

// ObserveResponse records the arrival of a complete response of tokenCount tokens, after a prefill of prefillCount. It must precede End.
func (a *Attempt) ObserveResponse(prefillCount, tokenCount int) {
	if a == nil || a.isStreamed || tokenCount <= intervalTokenCount {
		return
	}
	a.recorder.mutex.Lock()
	defer a.recorder.mutex.Unlock()
	if a.bucket != nil {
		latency := a.recorder.readClock().Sub(a.startedAt)
		a.bucket.responseToken, a.bucket.promptToken = latency/time.Duration(tokenCount), latency/time.Duration(max(prefillCount, 1))
	}
}

// Cancel ends an attempt whose client has left or whose response has timed out.
func (a *Attempt) Cancel() {
	if a == nil {
		return
	}
	a.recorder.mutex.Lock()
	defer a.recorder.mutex.Unlock()
	switch tokenCount := a.tokenCount.Load(); {
	case a.idleSweepCount > 0 && tokenCount == a.sweptTokenCount:
		// A client whose timeout is shorter than hangSweepCount sweeps leaves before the stream counts as hung.
		a.endLocked(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNANSWERED)
	case tokenCount > intervalTokenCount:
		a.endLocked(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED)
	case tokenCount == 0 && a.recorder.readClock().Sub(a.startedAt) >= minUnansweredTime:
		a.endLocked(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNANSWERED)
	default:
		a.endLocked(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED)
	}
}

// End records the outcome. It is ATTEMPT_OUTCOME_UNSPECIFIED if the engine did not
// end the attempt, as after a lost connection. Later calls, and Cancel, do nothing.
func (a *Attempt) End(outcome controlv1.AttemptOutcome) {
	if a == nil {
		return
	}
	a.recorder.mutex.Lock()
	defer a.recorder.mutex.Unlock()
	a.endLocked(outcome)
}

func (a *Attempt) endLocked(outcome controlv1.AttemptOutcome) {
	if a.acceptedRate != nil && outcome == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_REJECTED {
		a.acceptedRate.addEvents(a.startedAt, -1)
	}
	a.acceptedRate = nil
	if a.bucket == nil {
		return
	}
	now := a.recorder.readClock()
	switch {
	case a.firstBatchSize > 0:
		a.recordTokenInterval(now)
	case outcome == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED:
		*a.getOutputLatency() = now.Sub(a.startedAt)
	case outcome == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED || outcome == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNANSWERED:
		a.recordWait(now)
	default:
		// A failure has no output, so a sweep's lower bound on that output's latency is void.
		*a.getOutputLatency() = a.priorLatency
	}
	a.bucket.isAnswered = a.bucket.isAnswered || outcome == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED
	a.releaseBucket(cmp.Or(outcome, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED))
}

// getOutputLatency keeps unstreamed responses apart, because their first output follows the whole generation.
func (a *Attempt) getOutputLatency() *time.Duration {
	if a.isStreamed {
		return &a.bucket.firstToken
	}
	return &a.bucket.response
}

// recordWait takes the time so far as a lower bound on the first output's latency.
func (a *Attempt) recordWait(now clock.Instant) {
	latency := a.getOutputLatency()
	*latency = max(*latency, now.Sub(a.startedAt))
}

// measureWaits returns the age of an attempt without output as one of its results. The other is 0.
func (a *Attempt) measureWaits(now clock.Instant) (streamWait, responseWait time.Duration) {
	switch {
	case a == nil || a.firstBatchSize > 0:
		return 0, 0
	case a.isStreamed:
		return now.Sub(a.startedAt), 0
	default:
		return 0, now.Sub(a.startedAt)
	}
}

func (a *Attempt) checkProgress(now clock.Instant) {
	tokenCount := a.tokenCount.Load()
	switch {
	case a.firstBatchSize == 0:
		a.recordWait(now)
	case tokenCount != a.sweptTokenCount:
		a.sweptTokenCount, a.idleSweepCount = tokenCount, 0
	default:
		a.idleSweepCount++
		if a.idleSweepCount == hangSweepCount {
			a.releaseBucket(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_HUNG)
		}
	}
}

func (a *Attempt) releaseBucket(outcome controlv1.AttemptOutcome) {
	a.bucket.outcome, a.bucket.attempt = outcome, nil
	a.bucket.history.addOutcome(outcome)
	a.bucket = nil
}
