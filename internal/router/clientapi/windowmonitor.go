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
)

// windowProbe is about 3 KiB of comments, which is more than Linux's usual window scale of at most 1 KiB.
var windowProbe = strings.Repeat(openaiwire.KeepAlive, 3<<10/len(openaiwire.KeepAlive))

// windowMonitor detects an HTTP/1.1 client that does not read although no write blocks. Linux rounds
// its window up to the window scale, so it accepts writes as small as a token into a buffer that grows
// to many megabytes. A larger write does reduce the window, which only a read opens again.
type windowMonitor struct {
	sampleCount, previousWindow int
	// fallingSince is zero unless the window has fallen at each sample since, or has stayed closed after that.
	fallingSince time.Time
}

// needsWindow is false until the sample that precedes the first probe. Most responses end before
// that, and make no system call for it.
func (m *windowMonitor) needsWindow() bool { return m.sampleCount >= probePeriod-2 }

// observeWindow reports whether windowProbe must follow. window is 0 if it is unknown. unreadDuration is 0 unless the window
// has closed: that of a client which reads can also fall for a long time, from a size that an earlier burst gave it.
func (m *windowMonitor) observeWindow(window int, now time.Time) (unreadDuration time.Duration, needsProbe bool) {
	isClosed := window < len(windowProbe)
	isFalling := window < m.previousWindow || isClosed && window == m.previousWindow && !m.fallingSince.IsZero()
	m.sampleCount, m.previousWindow = m.sampleCount+1, window
	switch {
	case !isFalling:
		m.fallingSince = time.Time{}
		return 0, window > 0 && m.sampleCount%probePeriod == 0
	case m.fallingSince.IsZero():
		m.fallingSince = now
	}
	if isClosed {
		unreadDuration = now.Sub(m.fallingSince)
	}
	return unreadDuration, m.sampleCount >= probePeriod
}
