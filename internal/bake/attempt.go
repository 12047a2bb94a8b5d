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
		a.bucket.firstToken = now.Sub(a.startedAt)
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

// End records the outcome. It is ATTEMPT_OUTCOME_UNSPECIFIED if the engine did not
// end the attempt, as after a cancellation or a lost connection. Later calls do nothing.
func (a *Attempt) End(outcome controlv1.AttemptOutcome) {
	if a == nil {
		return
	}
	a.recorder.mutex.Lock()
	defer a.recorder.mutex.Unlock()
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
		// An unstreamed response arrives as a whole.
		a.bucket.firstToken = now.Sub(a.startedAt)
	case outcome == controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED:
		// A client may have canceled its request to a hung engine.
		a.recordWait(now)
	}
	a.releaseBucket(cmp.Or(outcome, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED))
}

// recordWait takes the time so far as a lower bound on the first token's latency.
func (a *Attempt) recordWait(now clock.Instant) {
	a.bucket.firstToken = max(a.bucket.firstToken, now.Sub(a.startedAt))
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
	a.bucket = nil
}
