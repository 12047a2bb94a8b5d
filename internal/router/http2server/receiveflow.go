package http2server

import (
	"time"

	"golang.org/x/net/http2"
)

const (
	// receiveWindowSize is the window of a connection and of each stream. It bounds
	// the bytes of a connection's request bodies that handlers have not read.
	receiveWindowSize = 1 << 20
	// reducedWindowSize is the initial window of streams for reductionDuration after a handler has refused
	// a larger body. Further refusals then cost one frame each, and an accepted body costs a round trip more.
	reducedWindowSize = maxFrameSize
	reductionDuration = 2 * time.Second
)

// receiveWindow is the flow control of what a client sends. The zero value is a full window.
type receiveWindow struct {
	// usedSize counts the received bytes that no WINDOW_UPDATE has returned.
	// releasedSize is the part of them that is no longer buffered.
	usedSize, releasedSize int
}

func (w *receiveWindow) consumeBytes(size int) (isWithinWindow bool) {
	w.usedSize += size
	return w.usedSize <= receiveWindowSize
}

// releaseBytes sends one WINDOW_UPDATE for each quarter of the window.
func (w *receiveWindow) releaseBytes(size int, framer *http2.Framer, streamID uint32) {
	w.releasedSize += size
	if w.releasedSize >= receiveWindowSize/4 {
		_ = framer.WriteWindowUpdate(streamID, uint32(w.releasedSize))
		w.usedSize, w.releasedSize = w.usedSize-w.releasedSize, 0
	}
}

// The remaining methods require the connection's mutex.

// reduceInitialWindow first extends the open streams' windows, which SETTINGS would make negative.
// The server still accepts receiveWindowSize, so it need not wait for the client's acknowledgment.
func (c *connection) reduceInitialWindow() {
	wasReduced := !c.windowReducedAt.IsZero()
	c.windowReducedAt = time.Now()
	if wasReduced {
		return
	}
	for _, stream := range c.streams {
		stream.body.extendWindow()
	}
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: reducedWindowSize})
}

// restoreInitialWindow ends a reduction that has lasted for reductionDuration.
func (c *connection) restoreInitialWindow() {
	if !c.windowReducedAt.IsZero() && time.Since(c.windowReducedAt) >= reductionDuration {
		c.windowReducedAt = time.Time{}
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowSize})
	}
}

// extendWindow compensates the stream once for a reduced initial window.
func (b *requestBody) extendWindow() {
	const increment = receiveWindowSize - reducedWindowSize
	c := b.stream.connection
	if c.windowReducedAt.IsZero() || b.isWindowExtended || b.isComplete || b.stream.isClosed {
		return
	}
	b.isWindowExtended = true
	b.window.usedSize -= increment
	_ = c.framer.WriteWindowUpdate(b.stream.id, increment)
}
