// Package wakeup tells a goroutine that it has work.
package wakeup

import (
	"context"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

// Signal wakes the one goroutine that receives from it. Notifications that it has
// not yet received are merged.
type Signal chan struct{}

// NewSignal returns a Signal with no pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify makes the next receive from s succeed.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Serve calls task after each notification until ctx ends, and once more if one is then pending.
// It repeats a task that fails, at most maxRetryDelay later, and calls onError for the first failure in a row.
func (s Signal) Serve(ctx context.Context, maxRetryDelay time.Duration, task func() error, onError func(error)) {
	for ctx.Err() == nil || len(s) > 0 {
		select {
		case <-ctx.Done():
		case <-s:
			err := task()
			if err != nil {
				onError(err)
			}
			retry := backoff.Backoff{Min: 100 * time.Millisecond, Max: maxRetryDelay}
			for err != nil && retry.Wait(ctx) == nil {
				err = task()
			}
		}
	}
}

// SendUnlessDone sends value on channel. It blocks until the send completes or ctx ends.
func SendUnlessDone[Value any](ctx context.Context, channel chan<- Value, value Value) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}
