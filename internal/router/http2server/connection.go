package http2server

import (
	"bytes"
	"container/list"
	"io"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/time/rate"
)

const (
	// These are the protocol's initial values, in bytes.
	maxFrameSize      = 16 << 10
	headerTableSize   = 4 << 10
	defaultWindowSize = 1<<16 - 1

	// maxDecodedHeaderSize bounds a header list that is decoded only to be refused.
	// A larger one ends the connection, which a proxy shares among clients, so this
	// exceeds what proxies forward.
	maxDecodedHeaderSize = 128 << 10

	// lingerTimeout is how long a client has to close the connection after the last
	// frame. Closing it first can cause a TCP reset, which discards unread responses.
	lingerTimeout = time.Second
)

// connection is the state of one client connection.
type connection struct {
	server *Server
	conn   Conn

	// Only the reading goroutine uses these.
	input           io.LimitedReader
	overheadLimiter *rate.Limiter
	// framer reads from input without mutex, and writes to output with it.
	framer *http2.Framer

	// mutex guards the remaining fields, and every Stream of the connection.
	mutex   sync.Mutex
	streams map[uint32]*Stream
	// highestStreamID includes refused streams, and lastAcceptedID does not.
	highestStreamID, lastAcceptedID uint32
	// handlerCount includes the running handlers of closed streams.
	handlerCount int
	// isDraining means that no further stream is accepted.
	isDraining bool
	// drainsWhenIdle means that draining starts once streams is empty.
	drainsWhenIdle bool
	// idleTimer runs while streams is empty.
	idleTimer *time.Timer

	receiveWindow receiveWindow
	// windowReducedAt is the time of the latest refusal while streams start with reducedWindowSize, and otherwise zero.
	windowReducedAt time.Time
	sendWindow      int
	// initialSendWindow is the client's SETTINGS_INITIAL_WINDOW_SIZE.
	initialSendWindow int
	// sendQueue holds the streams that wait for sendWindow or for space in output.
	sendQueue list.List
	// bufferedSize is the sum of Stream.bufferedSize.
	bufferedSize int

	headerEncoder   *hpack.Encoder
	headerBlock     bytes.Buffer
	output          outputBuffer
	outputTaken     sync.Cond
	isWriterRunning bool
}

// newConnection sends the server's preface.
func newConnection(server *Server, conn Conn) *connection {
	c := &connection{
		server:            server,
		conn:              conn,
		input:             io.LimitedReader{R: conn},
		overheadLimiter:   rate.NewLimiter(overheadFramesPerSecond, overheadFramesPerSecond),
		streams:           map[uint32]*Stream{},
		sendWindow:        defaultWindowSize,
		initialSendWindow: defaultWindowSize,
	}
	c.outputTaken.L = &c.mutex
	c.framer = http2.NewFramer(&c.output, &c.input)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(maxFrameSize)
	c.framer.MaxHeaderListSize = maxDecodedHeaderSize
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	// An encoder without a dynamic table satisfies any SETTINGS_HEADER_TABLE_SIZE.
	c.headerEncoder = hpack.NewEncoder(&c.headerBlock)
	c.headerEncoder.SetMaxDynamicTableSizeLimit(0)

	c.mutex.Lock()
	defer c.flushAndUnlock()
	c.idleTimer = time.AfterFunc(server.IdleTimeout, c.handleIdleTimeout)
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(server.MaxStreamCount)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(server.MaxHeaderSize)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowSize},
	)
	_ = c.framer.WriteWindowUpdate(0, receiveWindowSize-defaultWindowSize)
	return c
}

func (c *connection) shutDown() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	c.startDraining()
}

// retire is shutDown, but waits for the open streams of a client that would end them at a GOAWAY.
func (c *connection) retire() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	for _, stream := range c.streams {
		if stream.failsOnGoAway {
			c.drainsWhenIdle = true
			return
		}
	}
	c.startDraining()
}

// handleIdleTimeout sends GOAWAY after IdleTimeout, and closes the connection after lingerTimeout.
func (c *connection) handleIdleTimeout() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	switch {
	case len(c.streams) > 0:
	case !c.isDraining:
		c.startDraining()
	case !c.isWriterRunning: // Otherwise runWriter restarts the timer.
		_ = c.conn.Close()
	}
}

// abortStreams closes every stream after the last frame has been read.
func (c *connection) abortStreams(code http2.ErrCode, needsGoAway bool) {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if needsGoAway {
		_ = c.framer.WriteGoAway(c.lastAcceptedID, code, nil)
	}
	c.isDraining = true
	for _, stream := range c.streams {
		stream.close()
	}
	c.idleTimer.Stop()
}

// The remaining methods require c.mutex.

func (c *connection) startDraining() {
	if !c.isDraining {
		c.isDraining = true
		_ = c.framer.WriteGoAway(c.lastAcceptedID, http2.ErrCodeNo, nil)
		c.resetIdleTimer()
	}
}

func (c *connection) resetIdleTimer() {
	switch {
	case len(c.streams) > 0:
		c.idleTimer.Stop()
	case c.isDraining:
		c.idleTimer.Reset(lingerTimeout)
	default:
		c.idleTimer.Reset(c.server.IdleTimeout)
	}
}

// isIdleStream reports whether the client has not yet used or skipped streamID.
// Even IDs belong to the server, which opens no stream.
func (c *connection) isIdleStream(streamID uint32) bool {
	return streamID > c.highestStreamID || streamID%2 == 0
}
