package lifecycle

import "time"

const (
	minRetryDelay = 250 * time.Millisecond
	// An engine that has served for maxRetryDelay resets the delay.
	maxRetryDelay = 30 * time.Second
)

// Attempt is the worker's effort to load one planned version, or to run a reference. It ends with that goal.
type Attempt struct {
	// Failure is the latest error of a start, a check or a running engine, until a load succeeds.
	Failure error
	// IsWrongAnswer means that Failure had FaultRelease.
	IsWrongAnswer bool
	// RestartCause is why the next load must be a start although an engine could swap, or nil.
	RestartCause error

	// hasFailedToStart means that a start has failed since the latest successful load.
	hasFailedToStart bool
	retryDelay       time.Duration
	retryAt          time.Time
}

func (a *Attempt) recordFailure(now time.Time, failure error, fault Fault) {
	a.retryDelay = min(max(2*a.retryDelay, minRetryDelay), maxRetryDelay)
	a.Failure, a.IsWrongAnswer, a.retryAt = failure, fault == FaultRelease, now.Add(a.retryDelay)
}

func (a *Attempt) recordSuccess() { *a = Attempt{retryDelay: a.retryDelay} }
