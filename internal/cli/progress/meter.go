package progress

import (
	"fmt"
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
)

const (
	rateWindow    = 5 * time.Second
	pointInterval = 100 * time.Millisecond
)

// meter computes a counter's rate over the last rateWindow.
type meter struct{ points []point }

type point struct {
	time      time.Time
	doneBytes int64
}

// measureRate adds a reading, and returns bytes per second, or 0 if unknown.
func (m *meter) measureRate(now time.Time, doneBytes int64) float64 {
	if len(m.points) == 0 || now.Sub(m.points[len(m.points)-1].time) >= pointInterval {
		m.points = append(m.points, point{time: now, doneBytes: doneBytes})
	}
	for len(m.points) > 1 && now.Sub(m.points[1].time) >= rateWindow {
		m.points = m.points[1:]
	}
	elapsed := now.Sub(m.points[0].time)
	if elapsed < pointInterval {
		return 0
	}
	return float64(max(doneBytes-m.points[0].doneBytes, 0)) / elapsed.Seconds()
}

// sample is the state of one bar at one time.
type sample struct {
	time           time.Time
	doneBytes      int64
	totalBytes     int64
	bytesPerSecond float64
	note           string
}

func (s sample) isComplete() bool { return s.totalBytes > 0 && s.doneBytes >= s.totalBytes }

func (s sample) String() string {
	percent := min(100*s.doneBytes/max(s.totalBytes, 1), 100)
	text := fmt.Sprintf("%3d%%  %s of %s", percent, units.Bytes(s.doneBytes), units.Bytes(s.totalBytes))
	if !s.isComplete() && s.bytesPerSecond > 0 {
		remaining := time.Duration(math.Ceil(float64(s.totalBytes-s.doneBytes)/s.bytesPerSecond)) * time.Second
		text += fmt.Sprintf(", %s/s, %s remaining", units.Bytes(s.bytesPerSecond), remaining)
	}
	if s.note != "" {
		text += ", " + s.note
	}
	return text
}
