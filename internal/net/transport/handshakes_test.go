package transport

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestHandshakesTakeTurnsAndFrozenPeersYield(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		limiter, startedAt := newHandshakeLimiter(maxHandshakeCount), time.Now()
		acquireSlots := func(count int) (release func()) {
			for range count {
				var err error
				release, err = limiter.acquireSlot(t.Context())
				require.NoError(t, err)
			}
			return release
		}
		acquireSlots(maxHandshakeCount)()
		lateRelease := acquireSlots(1)
		require.Zero(t, time.Since(startedAt))
		acquireSlots(maxHandshakeCount)
		require.Equal(t, maxHandshakeHold, time.Since(startedAt))
		lateRelease()
		acquireSlots(1)
		require.Equal(t, 2*maxHandshakeHold, time.Since(startedAt), "a slot was released twice")
	})
}

// runHandshakes returns the time until the last of count simultaneous handshakes has begun.
func runHandshakes(t *testing.T, limiter *handshakeLimiter, count int, duration time.Duration) time.Duration {
	var handshakes sync.WaitGroup
	startedAt := time.Now()
	for range count {
		handshakes.Go(func() {
			if release, err := limiter.acquireSlot(t.Context()); err == nil {
				time.Sleep(duration)
				release()
			}
		})
	}
	handshakes.Wait()
	return time.Since(startedAt) - duration
}

func TestHandshakeWindowFollowsTheirDuration(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const roundTrip, linkCount = 250 * time.Millisecond, 58
		limiter := newHandshakeLimiter(minRemoteHandshakeCount)
		require.Equal(t, 5*roundTrip, runHandshakes(t, limiter, linkCount, roundTrip), "2, 4, 8, 16, 16 and 12 handshakes")
		slowDuration := runHandshakes(t, limiter, linkCount, 2*maxHandshakeHold)
		require.Equal(t, (linkCount-maxHandshakeCount)/minRemoteHandshakeCount*maxHandshakeHold, slowDuration)
		require.Equal(t, 5*roundTrip, runHandshakes(t, limiter, linkCount, roundTrip), "the window did not recover")
	})
}

func TestCanceledHandshakeLeavesTheQueue(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		limiter := newHandshakeLimiter(1)
		release, err := limiter.acquireSlot(t.Context())
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err = limiter.acquireSlot(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, limiter.hasWaiters())
		release()
		require.Zero(t, runHandshakes(t, limiter, 2, time.Millisecond))
	})
}
