package transport

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxHandshakeCount = 16
	// maxHandshakeHold keeps frozen peers, whose kernels still accept connections, from delaying the handshakes with others for long.
	maxHandshakeHold = time.Second
)

// handshakeLimiter runs a burst of handshakes in order. On a busy machine they would otherwise share the processor, and all time out together.
type handshakeLimiter struct{ slots *semaphore.Weighted }

func newHandshakeLimiter() handshakeLimiter {
	return handshakeLimiter{semaphore.NewWeighted(maxHandshakeCount)}
}

// acquireSlot waits for the caller's turn. The caller must call release after its handshake.
func (l handshakeLimiter) acquireSlot(ctx context.Context) (release func(), err error) {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseSlot := sync.OnceFunc(func() { l.slots.Release(1) })
	timer := time.AfterFunc(maxHandshakeHold, releaseSlot)
	return func() { timer.Stop(); releaseSlot() }, nil
}
