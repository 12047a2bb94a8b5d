package transport

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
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
// The site with the fewest open handshakes has the next turn, so the routers of silent sites do not keep others waiting.
type handshakeLimiter struct {
	minWindow int

	mutex                sync.Mutex
	window, runningCount int
	// openCounts has, for each site, the handshakes that have begun and not ended, including those past maxHandshakeHold.
	openCounts map[core.SiteName]int
	// waiters is oldest first.
	waiters []handshakeWaiter
}

type handshakeWaiter struct {
	site core.SiteName
	// granted is closed when the waiter gets a slot.
	granted chan struct{}
}

func newHandshakeLimiter(minWindow int) *handshakeLimiter {
	return &handshakeLimiter{minWindow: minWindow, window: minWindow, openCounts: map[core.SiteName]int{}}
}

// acquireSlot waits for the turn of a handshake with a node of site. The caller must call release once, after its handshake.
func (l *handshakeLimiter) acquireSlot(ctx context.Context, site core.SiteName) (release func(), err error) {
	waiter := handshakeWaiter{site, make(chan struct{})}
	l.update(func() { l.waiters = append(l.waiters, waiter) })
	select {
	case <-waiter.granted:
	case <-ctx.Done():
		l.update(func() {
			if index := slices.Index(l.waiters, waiter); index >= 0 {
				l.waiters = slices.Delete(l.waiters, index, index+1)
			} else {
				l.runningCount--
				l.openCounts[site]--
			}
		})
		return nil, ctx.Err()
	}
	timer := time.AfterFunc(maxHandshakeHold, func() {
		l.update(func() { l.runningCount, l.window = l.runningCount-1, max(l.window/2, l.minWindow) })
	})
	return func() {
		l.update(func() {
			l.openCounts[site]--
			if timer.Stop() {
				l.runningCount, l.window = l.runningCount-1, min(l.window+1, maxHandshakeCount)
			}
		})
	}, nil
}

// update calls change with the mutex held, and then gives each free slot to the oldest waiter of the sites with the fewest open handshakes.
func (l *handshakeLimiter) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	for ; l.runningCount < l.window && len(l.waiters) > 0; l.runningCount++ {
		next := slices.MinFunc(l.waiters, func(a, b handshakeWaiter) int { return cmp.Compare(l.openCounts[a.site], l.openCounts[b.site]) })
		l.waiters = slices.DeleteFunc(l.waiters, func(waiter handshakeWaiter) bool { return waiter == next })
		l.openCounts[next.site]++
		close(next.granted)
	}
}

// hasWaitingSite reports whether a site has a waiter and no open handshake. The backlog of silent sites does not count, because it never ends.
func (l *handshakeLimiter) hasWaitingSite() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.waiters, func(waiter handshakeWaiter) bool { return l.openCounts[waiter.site] == 0 })
}
