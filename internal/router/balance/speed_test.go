package balance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTokenIntervalIgnoresAPauseAndExpires(t *testing.T) {
	now := time.Now()
	health := NewHealth(now)
	addWindows := func(windowCount int, interval time.Duration) time.Duration {
		for range windowCount {
			health.SetPace(Pace{Interval: interval})
			EjectOutliers(now, [][]*Health{{&health}}, 3)
		}
		return health.GetTokenInterval(now)
	}
	require.Zero(t, addWindows(4, 25*time.Millisecond))
	require.Equal(t, 25*time.Millisecond, addWindows(2, time.Second))
	require.Equal(t, 25*time.Millisecond, addWindows(100, 25*time.Millisecond))
	require.Equal(t, 50*time.Millisecond, addWindows(8, 50*time.Millisecond))
	now = now.Add(2 * speedLifetime)
	require.Zero(t, addWindows(0, 0))
	require.Zero(t, addWindows(1, time.Second))
}

func TestTokenIntervalOmitsWhatTheLoadExplains(t *testing.T) {
	now := time.Now()
	workers := newHealths(4, now)
	idle := Pace{Interval: 20 * time.Millisecond, StreamCount: 10}
	observePaces(now, workers, minSpeedWindowCount, idle, idle, Pace{Interval: 40 * time.Millisecond, StreamCount: 20}, Pace{Interval: 30 * time.Millisecond, StreamCount: 100})
	require.Equal(t, 40*time.Millisecond, workers[2].GetTokenInterval(now))
	require.Equal(t, 20*time.Millisecond, workers[3].GetTokenInterval(now))
}
