package inject

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/clock"
)

type manualClock struct{ elapsed time.Duration }

func (c *manualClock) Now() clock.Reading {
	return clock.Reading{Boot: clock.Instant(c.elapsed), Wall: time.Unix(0, 0).Add(c.elapsed)}
}

func TestSkewedClock(t *testing.T) {
	base := &manualClock{elapsed: 100 * time.Second}
	skewed := newSkewedClock(base)
	requireSkew := func(expectedBoot, expectedWall time.Duration) {
		t.Helper()
		require.Equal(t, expectedBoot, skewed.Now().Boot.Sub(base.Now().Boot))
		require.Equal(t, expectedWall, skewed.Now().Wall.Sub(base.Now().Wall))
	}

	skewed.setSkew(0, 0.001)
	requireSkew(0, 0)
	base.elapsed += 10 * time.Second
	requireSkew(10*time.Millisecond, 10*time.Millisecond)

	skewed.setSkew(-time.Hour, 0)
	base.elapsed += 10 * time.Second
	requireSkew(10*time.Millisecond, 10*time.Millisecond-time.Hour)
}
