package transport

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	maxHandshakeCount = 16
	// minRemoteHandshakeCount is how many handshakes with other sites a node begins each second, however slow they are.
	minRemoteHandshakeCount = 2
	// maxHandshakeHold keeps frozen peers, whose kernels still accept connections, from delaying the handshakes with others for long.
	// It is several wide-area round trips, and shorter than the silence after which an open link fails.
	maxHandshakeHold = time.Second
)

// handshakeLimiter runs a burst of handshakes in order. On busy machines they would otherwise share the processors, time out
// together, and starve the open links, which then need handshakes too (journal/mesh-and-start.md).
//
// Its window is a congestion window: a handshake that ends within maxHandshakeHold adds one, and a slower one halves it.
type handshakeLimiter struct {
	minWindow int

	mutex                sync.Mutex
	window, runningCount int
	// waiters is oldest first. Each channel is closed when its caller gets a slot.
	waiters []chan struct{}
}

func newHandshakeLimiter(minWindow int) *handshakeLimiter {
	return &handshakeLimiter{minWindow: minWindow, window: minWindow}
}

// acquireSlot waits for the caller's turn. The caller must call release after its handshake.
func (l *handshakeLimiter) acquireSlot(ctx context.Context) (release func(), err error) {
	granted := make(chan struct{})
	l.update(func() { l.waiters = append(l.waiters, granted) })
	select {
	case <-granted:
	case <-ctx.Done():
		l.update(func() {
			if index := slices.Index(l.waiters, granted); index >= 0 {
				l.waiters = slices.Delete(l.waiters, index, index+1)
			} else {
				l.runningCount--
			}
		})
		return nil, ctx.Err()
	}
	timer := time.AfterFunc(maxHandshakeHold, func() {
		l.update(func() { l.runningCount, l.window = l.runningCount-1, max(l.window/2, l.minWindow) })
	})
	return func() {
		if timer.Stop() {
			l.update(func() { l.runningCount, l.window = l.runningCount-1, min(l.window+1, maxHandshakeCount) })
		}
	}, nil
}

// update calls change with the mutex held, and then gives the free slots to the oldest waiters.
func (l *handshakeLimiter) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	for ; l.runningCount < l.window && len(l.waiters) > 0; l.runningCount++ {
		close(l.waiters[0])
		l.waiters = l.waiters[1:]
	}
}

func (l *handshakeLimiter) hasWaiters() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.waiters) > 0
}
