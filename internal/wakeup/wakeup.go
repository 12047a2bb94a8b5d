// Package wakeup tells a goroutine that it has work, without blocking the caller.
package wakeup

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
