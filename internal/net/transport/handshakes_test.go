package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestHandshakesTakeTurnsAndFrozenPeersYield(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		limiter, startedAt := newHandshakeLimiter(), time.Now()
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
