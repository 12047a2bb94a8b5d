// Package wakeup tells a goroutine that it has work.
package wakeup

import "context"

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

// SendUnlessDone sends value on channel. It blocks until the send completes or ctx ends.
func SendUnlessDone[Value any](ctx context.Context, channel chan<- Value, value Value) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}
