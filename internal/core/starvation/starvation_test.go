package starvation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestClockStopsExactlyWhileATickIsLate(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const interval = 100 * time.Millisecond
		var clock Clock
		start := time.Now()
		for range 10 {
			clock.Tick(interval)
			time.Sleep(interval)
		}
		time.Sleep(time.Minute)
		duringStall := time.Now()
		time.Sleep(time.Minute)
		require.Equal(t, time.Second+tolerance, clock.Since(start), "before the late tick")
		require.Zero(t, clock.Since(duringStall))

		clock.Tick(interval)
		time.Sleep(interval)
		require.Equal(t, time.Second+tolerance+interval, clock.Since(start))
		require.Equal(t, clock.Since(start), clock.Now().Sub(start))
		require.Equal(t, interval, clock.Since(duringStall))
	})
}

func TestClockAdvancesUnderPermanentStarvation(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var clock Clock
		start := clock.Now()
		for range 2 * maxStallCount {
			clock.Tick(time.Second - tolerance)
			time.Sleep(5 * time.Second)
		}
		require.Equal(t, 2*maxStallCount*time.Second, clock.Now().Sub(start))
		require.Len(t, clock.stalls, maxStallCount)
	})
}
