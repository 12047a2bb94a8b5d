package clientapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// observeClient samples once a second for a minute. Only a probe reduces the window, and a read restores it.
func observeClient(window int, isReading bool) (fallingDuration time.Duration, probeCount int) {
	var monitor windowMonitor
	for second := range int64(60) {
		var needsProbe bool
		fallingDuration, needsProbe = monitor.observeWindow(window, time.Unix(second, 0))
		if needsProbe {
			probeCount++
		}
		if needsProbe && !isReading {
			window = max(window-len(windowProbe), 0)
		}
	}
	return fallingDuration, probeCount
}

func TestProbesRevealOnlyAClientThatDoesNotRead(t *testing.T) {
	fallingDuration, _ := observeClient(64<<10, false)
	require.Equal(t, (60-1-probePeriod)*time.Second, fallingDuration)

	fallingDuration, probeCount := observeClient(64<<10, true)
	require.Zero(t, fallingDuration)
	require.Equal(t, 60/probePeriod, probeCount)

	fallingDuration, probeCount = observeClient(0, false)
	require.Zero(t, fallingDuration, "a system that does not report the window")
	require.Zero(t, probeCount)
}

func TestWindowThatFallsButStaysOpenIsThatOfAReader(t *testing.T) {
	var monitor windowMonitor
	for second := range 200 {
		unreadDuration, _ := monitor.observeWindow(max(2<<20-second*windowSampleSize, 64<<10), time.Unix(int64(second), 0))
		require.Zero(t, unreadDuration)
	}
}

func TestWindowIsFirstReadOneSampleBeforeTheFirstProbe(t *testing.T) {
	var monitor windowMonitor
	for range probePeriod - 2 {
		require.False(t, monitor.needsWindow())
		unreadDuration, needsProbe := monitor.observeWindow(0, time.Now())
		require.Zero(t, unreadDuration)
		require.False(t, needsProbe)
	}
	for _, expectsProbe := range []bool{false, true} {
		require.True(t, monitor.needsWindow())
		_, needsProbe := monitor.observeWindow(64<<10, time.Now())
		require.Equal(t, expectsProbe, needsProbe)
	}
}
