package progress

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vbauerster/mpb/v8"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestLinesShowRateAndRemainingTime(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var output bytes.Buffer
		display := New(&output)
		for second := range int64(30) {
			display.UpdateBar("east", min(second, 12)*1e6, 12e6, "")
			time.Sleep(time.Second)
		}
		display.UpdateBar("west", 5e6, 5e6, "5 of 5 workers")
		display.Printf("epoch %d", 2)
		display.Close()
		require.Equal(t, `east:  41%  5 MB of 12 MB, 1 MB/s, 7s remaining
east:  83%  10 MB of 12 MB, 1 MB/s, 2s remaining
east: 100%  12 MB of 12 MB
west: 100%  5 MB of 5 MB, 5 of 5 workers
epoch 2
`, output.String())
	})
}

func TestRateFallsToZeroDuringStall(t *testing.T) {
	var m meter
	start := time.Now()
	m.measureRate(start, 0)
	require.InDelta(t, 1000, m.measureRate(start.Add(time.Second), 1000), 0.01)
	require.Zero(t, m.measureRate(start.Add(time.Second+rateWindow), 1000))
	require.Zero(t, m.measureRate(start.Add(2*rateWindow), 500))
}

func TestBarCanDecreaseAndEndsWithoutRemainingTime(t *testing.T) {
	var output bytes.Buffer
	display := newDisplay(newBarRenderer(&output, mpb.WithAutoRefresh(), mpb.WithWidth(100)))
	display.UpdateBar("east", 0, 100, "")
	display.UpdateBar("east", 100, 100, "")
	time.Sleep(pointInterval)
	display.UpdateBar("east", 50, 100, "")
	display.Printf("stalled")
	display.Close()
	require.Regexp(t, `east \[=+>-+\] +50%  50 B of 100 B *\n$`, output.String())
	require.Contains(t, output.String(), "stalled\n")
}
