// Package backoff spaces out retries.
package backoff

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff is a retry delay that doubles from Min to Max, with jitter. It is
// not safe for concurrent use.
type Backoff struct {
	Min, Max time.Duration
	current  time.Duration
}

// Next returns the next delay.
func (b *Backoff) Next() time.Duration {
	b.current = min(max(2*b.current, b.Min), b.Max)
	return Jitter(b.current)
}

// Wait sleeps for the next delay. It returns ctx's error if ctx ends first.
func (b *Backoff) Wait(ctx context.Context) error { return Sleep(ctx, b.Next()) }

// Reset returns the delay to Min.
func (b *Backoff) Reset() { b.current = 0 }

// Jitter returns a random duration within 25% of duration.
func Jitter(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (0.75 + rand.Float64()/2))
}

// Sleep waits for duration. It returns ctx's error if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
