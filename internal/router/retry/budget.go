// Package retry bounds the time and the attempts that a request may spend until
// an engine serves it. It has no I/O and reads no clock.
package retry

import "time"

const (
	// maxFailureCount bounds consecutive attempts that fail without a token.
	maxFailureCount = 4
	// When a rack or a site fails, a request can try each of its nodes before the router notices.
	// Losses within lossMergePeriod of a counted one say nothing about the request, and do not count.
	lossMergePeriod = 5 * time.Second
)

// Cause is the reason for a failed attempt.
type Cause uint8

const (
	// CauseRequest is a failure that the request may have caused.
	CauseRequest Cause = iota
	// CauseLoss is the loss of a connection, a node or an engine.
	CauseLoss
	// CauseEviction is the router's own choice to empty a draining worker. It never exhausts a budget.
	CauseEviction
)

// Budget is one request's limit on waiting, from its arrival or interruption until
// its next token. The caller enforces the deadline only while no engine has the
// request, because a prefill can take minutes. The zero value has not started.
type Budget struct {
	startedAt time.Time
	// The deadline is timeout after renewedAt. timeout falls only at a renewal.
	renewedAt time.Time
	timeout   time.Duration

	failureCount  int
	countedLossAt time.Time
}

// RaiseTimeout makes the timeout at least timeout. The first call starts the budget.
func (b *Budget) RaiseTimeout(now time.Time, timeout time.Duration) {
	if b.startedAt.IsZero() {
		b.startedAt, b.renewedAt = now, now
	}
	b.timeout = max(b.timeout, timeout)
}

// Renew ends a period that does not count as waiting. RaiseTimeout sets the next timeout.
func (b *Budget) Renew(now time.Time) {
	b.RaiseTimeout(now, 0)
	b.renewedAt, b.timeout = now, 0
}

// Postpone excludes duration from the wait. Unlike Renew, it keeps the time that was already spent.
func (b *Budget) Postpone(duration time.Duration) { b.renewedAt = b.renewedAt.Add(duration) }

// GetStartTime orders waiting requests. No renewal changes it.
func (b *Budget) GetStartTime() time.Time { return b.startedAt }

// GetDeadline returns the end of the wait.
func (b *Budget) GetDeadline() time.Time { return b.renewedAt.Add(b.timeout) }

// HasExpired reports whether the deadline has passed.
func (b *Budget) HasExpired(now time.Time) bool { return !now.Before(b.GetDeadline()) }

// GetWaitDuration returns the time since the start or the last renewal.
func (b *Budget) GetWaitDuration(now time.Time) time.Duration { return now.Sub(b.renewedAt) }

// RecordFailure counts an attempt that ended without a token.
func (b *Budget) RecordFailure(now time.Time, cause Cause) {
	switch {
	case cause == CauseRequest:
		b.failureCount++
	case cause == CauseEviction:
		b.failureCount = max(b.failureCount, 1)
	case now.Sub(b.countedLossAt) > lossMergePeriod:
		b.failureCount, b.countedLossAt = b.failureCount+1, now
	}
}

// HasFailed reports whether any failure was recorded.
func (b *Budget) HasFailed() bool { return b.failureCount > 0 }

// IsHalfSpent reports whether the remaining attempts must be kept for failures, and not be spent to leave a slow queue.
func (b *Budget) IsHalfSpent() bool { return b.failureCount >= maxFailureCount/2 }

// IsExhausted reports whether the request may have no further attempt.
func (b *Budget) IsExhausted() bool { return b.failureCount >= maxFailureCount }
