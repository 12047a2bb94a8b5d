package wan

import (
	"context"
	"sync"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/wakeup"
)

// delayQueue passes values in order from one producer to one consumer, each no
// earlier than its arrival time.
type delayQueue[T any] struct {
	mutex   sync.Mutex
	entries []delayed[T]
	pushed  wakeup.Signal
}

type delayed[T any] struct {
	value     T
	arrivesAt clock.Instant
}

func newDelayQueue[T any]() *delayQueue[T] { return &delayQueue[T]{pushed: wakeup.NewSignal()} }

func (q *delayQueue[T]) push(value T, arrivesAt clock.Instant) {
	q.mutex.Lock()
	q.entries = append(q.entries, delayed[T]{value, arrivesAt})
	q.mutex.Unlock()
	q.pushed.Notify()
}

// pop waits for the first value to arrive.
func (q *delayQueue[T]) pop(ctx context.Context) (value T, err error) {
	for err == nil {
		q.mutex.Lock()
		if len(q.entries) > 0 {
			first := q.entries[0]
			clear(q.entries[:1])
			q.entries = q.entries[1:]
			q.mutex.Unlock()
			return first.value, sleepUntil(ctx, first.arrivesAt)
		}
		q.mutex.Unlock()
		select {
		case <-q.pushed:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return value, err
}

// hasArrival reports whether pop would return without waiting.
func (q *delayQueue[T]) hasArrival() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.entries) > 0 && q.entries[0].arrivesAt <= readClock()
}

// readClock returns a time that all processes of the machine agree on.
func readClock() clock.Instant { return clock.System{}.Now().Boot }

func sleepUntil(ctx context.Context, deadline clock.Instant) error {
	if remaining := deadline.Sub(readClock()); remaining > 0 {
		return backoff.Sleep(ctx, remaining)
	}
	return ctx.Err()
}
