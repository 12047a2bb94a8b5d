package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/clock"
)

var start = clock.Reading{Boot: 1e12, Wall: time.Unix(1e9, 0)}

func advanceClocks(boot, wall time.Duration) clock.Reading {
	return clock.Reading{Boot: start.Boot.Add(boot), Wall: start.Wall.Add(wall)}
}

func TestDeadlineFollowsTheClockThatHasAdvancedMore(t *testing.T) {
	deadline := clock.Deadline{Start: start, Duration: 10 * time.Second}
	for name, test := range map[string]struct{ boot, wall, expected time.Duration }{
		"equal clocks":           {3 * time.Second, 3 * time.Second, 7 * time.Second},
		"last nanosecond":        {10*time.Second - 1, 10*time.Second - 1, 1},
		"at the deadline":        {10 * time.Second, 10 * time.Second, 0},
		"hypervisor pause":       {time.Second, time.Hour, 0},
		"backward step":          {4 * time.Second, -time.Hour, 6 * time.Second},
		"expiry after that step": {11 * time.Second, -time.Hour, 0},
	} {
		now := advanceClocks(test.boot, test.wall)
		require.Equal(t, test.expected, deadline.GetRemaining(now), name)
		require.Equal(t, test.expected == 0, deadline.HasPassed(now), name)
	}
}

func TestDeadlineWithoutDurationHasPassedEvenBeforeItsStart(t *testing.T) {
	require.True(t, clock.Deadline{}.HasPassed(clock.Reading{}))
	require.True(t, clock.Deadline{Start: start}.HasPassed(advanceClocks(-time.Second, -time.Second)))
}

func TestExtendNeverShortensADeadline(t *testing.T) {
	deadline, now := clock.Deadline{Start: start, Duration: 10 * time.Second}, advanceClocks(4*time.Second, 4*time.Second)
	deadline.Extend(now, clock.Deadline{Start: now, Duration: 5 * time.Second})
	require.Equal(t, 6*time.Second, deadline.GetRemaining(now))
	deadline.Extend(now, clock.Deadline{Start: now, Duration: 7 * time.Second})
	require.Equal(t, 7*time.Second, deadline.GetRemaining(now))
}

func TestSystemClockMeasuresElapsedTime(t *testing.T) {
	outerStart := time.Now()
	first := clock.System{}.Now()
	time.Sleep(20 * time.Millisecond)
	second := clock.System{}.Now()
	require.GreaterOrEqual(t, second.Boot.Sub(first.Boot), 19*time.Millisecond)
	require.LessOrEqual(t, second.Boot.Sub(first.Boot), time.Since(outerStart)+time.Millisecond)
	require.WithinDuration(t, time.Now(), second.Wall, time.Minute)
	require.NotContains(t, second.Wall.String(), "m=", "a monotonic component would hide steps of the wall clock")
}

func TestVirtualClockFollowsTheBubble(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		first := clock.Virtual{}.Now()
		time.Sleep(time.Hour)
		second := clock.Virtual{}.Now()
		require.Equal(t, time.Hour, second.Boot.Sub(first.Boot))
		require.Equal(t, time.Hour, second.Wall.Sub(first.Wall))
	})
}
