package clientapi

import (
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

const (
	// windowSampleSize is the bytes of a response between two samples of the client's receive window.
	windowSampleSize = 16 << 10
	// A probe follows every probePeriod samples, which is about the size of a client's receive buffer.
	probePeriod = 8
	// A window counts as closed at 1/closedWindowDivisor of the largest one.
	closedWindowDivisor = 16
)

// windowProbe is about 3 KiB of comments, which is more than Linux's usual window scale of at most 1 KiB.
var windowProbe = strings.Repeat(openaiwire.KeepAlive, 3<<10/len(openaiwire.KeepAlive))

// windowMonitor detects an HTTP/1.1 client that does not read although no write blocks. Linux rounds
// its window up to the window scale, so it accepts writes as small as a token into a buffer that grows
// to many megabytes. A larger write does reduce the window, which only a read opens again.
type windowMonitor struct {
	sampleCount, previousWindow, largestWindow int
	// fallingSince is zero unless the window has fallen or been closed at each sample since.
	fallingSince time.Time
}

// observeWindow returns the time for which the window has only fallen, and whether windowProbe must follow.
func (m *windowMonitor) observeWindow(window int, now time.Time) (fallingDuration time.Duration, needsProbe bool) {
	isFalling := window < m.previousWindow || window*closedWindowDivisor < m.largestWindow
	m.sampleCount, m.previousWindow, m.largestWindow = m.sampleCount+1, window, max(m.largestWindow, window)
	switch {
	case !isFalling:
		m.fallingSince = time.Time{}
		return 0, window > 0 && m.sampleCount%probePeriod == 0
	case m.fallingSince.IsZero():
		m.fallingSince = now
	}
	return now.Sub(m.fallingSince), m.sampleCount >= probePeriod
}
