package transport

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestHandshakesTakeTurnsAndFrozenPeersYield(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		limiter, startedAt := newHandshakeLimiter(maxHandshakeCount), time.Now()
		acquireSlots := func(count int) (release func()) {
			for range count {
				var err error
				release, err = limiter.acquireSlot(t.Context(), "remote")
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
			if release, err := limiter.acquireSlot(t.Context(), "remote"); err == nil {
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
		release, err := limiter.acquireSlot(t.Context(), "remote")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err = limiter.acquireSlot(ctx, "other")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, limiter.hasWaitingSite())
		release()
		require.Zero(t, runHandshakes(t, limiter, 2, time.Millisecond))
	})
}

func TestSilentSitesDoNotDelayHandshakesWithOthers(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const silentSiteCount, routerCount = 6, 10
		limiter := newHandshakeLimiter(minRemoteHandshakeCount)
		var redials sync.WaitGroup
		defer redials.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range silentSiteCount * routerCount {
			redials.Go(func() {
				for ctx.Err() == nil {
					if release, err := limiter.acquireSlot(ctx, core.SiteName(fmt.Sprint("silent", index%silentSiteCount))); err == nil {
						_ = backoff.Sleep(ctx, handshakeTimeout)
						release()
					}
				}
			})
		}
		for range 10 {
			time.Sleep(7300 * time.Millisecond)
			require.False(t, limiter.hasWaitingSite(), "the backlog of silent sites postpones the replacement of frozen peers")
			require.LessOrEqual(t, runHandshakes(t, limiter, 1, 250*time.Millisecond), maxHandshakeHold)
		}
	})
}
