package http2server

import (
	"errors"
	"io"
	"time"

	"golang.org/x/net/http2"
)

const (
	// overheadFramesPerSecond bounds resets, PING, SETTINGS and other frames that
	// advance no request. Past it the connection is read more slowly. Closing it
	// would let one user of a load balancer end the streams of the others.
	overheadFramesPerSecond = 4000
	// settingsFrameCost is how many such frames SETTINGS counts as, because it visits every stream.
	settingsFrameCost = 100

	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

func newStreamError(streamID uint32, code http2.ErrCode) error {
	return http2.StreamError{StreamID: streamID, Code: code}
}

func getConnectionErrorCode(err error) (code http2.ErrCode, isProtocolError bool) {
	if errors.Is(err, http2.ErrFrameTooLarge) {
		return http2.ErrCodeFrameSize, true
	}
	connectionErr, isProtocolError := errors.AsType[http2.ConnectionError](err)
	return http2.ErrCode(connectionErr), isProtocolError
}

// readFrames returns the error that ends the connection.
func (c *connection) readFrames() error {
	header, err := c.readPreface()
	for ; err == nil; header, err = c.readFrameHeader() {
		if err := c.processFrame(header); err != nil {
			return err
		}
		c.waitForOutputSpace()
	}
	return err
}

// readPreface returns the header of the SETTINGS frame that ends the preface.
func (c *connection) readPreface() (header http2.FrameHeader, err error) {
	defer c.startHeaderTimeout()()
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.conn, preface); err != nil {
		return header, err
	}
	if string(preface) != http2.ClientPreface {
		return header, errProtocol
	}
	if header, err = c.readFrameHeader(); err == nil && header.Type != http2.FrameSettings {
		err = errProtocol
	}
	return header, err
}

func (c *connection) startHeaderTimeout() (stopTimeout func()) {
	_ = c.conn.SetReadDeadline(time.Now().Add(c.server.HeaderTimeout))
	return func() { _ = c.conn.SetReadDeadline(time.Time{}) }
}

// readFrameHeader also bounds the bytes of the frame with its CONTINUATION frames,
// because the framer accepts any number of empty ones.
func (c *connection) readFrameHeader() (http2.FrameHeader, error) {
	c.input.N = maxDecodedHeaderSize + maxFrameSize
	return c.framer.ReadFrameHeader()
}

// processFrame reads and applies one frame. It answers a stream error with
// RST_STREAM, and returns any other error.
func (c *connection) processFrame(header http2.FrameHeader) error {
	frame, err := c.readPayload(header)
	c.mutex.Lock()
	if err == nil {
		err = c.handleFrame(frame)
	}
	if header.Type == http2.FrameHeaders {
		c.highestStreamID = max(c.highestStreamID, header.StreamID)
	}
	streamErr, isStreamError := errors.AsType[http2.StreamError](err)
	if isStreamError {
		err = c.handleStreamError(streamErr)
	}
	c.flushAndUnlock()
	// STREAM_CLOSED is normal for the body of a request that was refused or reset.
	if isOverhead(header) || isStreamError && streamErr.Code != http2.ErrCodeStreamClosed {
		c.waitForOverheadLimit(header.Type)
	}
	return err
}

func (c *connection) waitForOverheadLimit(frameType http2.FrameType) {
	cost := 1
	if frameType == http2.FrameSettings {
		cost = settingsFrameCost
	}
	time.Sleep(c.overheadLimiter.ReserveN(time.Now(), cost).Delay())
}

func isOverhead(header http2.FrameHeader) bool {
	switch header.Type {
	case http2.FrameHeaders, http2.FrameWindowUpdate:
		return false
	case http2.FrameData:
		return header.Length == 0 && !header.Flags.Has(http2.FlagDataEndStream)
	default:
		return true
	}
}

func (c *connection) readPayload(header http2.FrameHeader) (http2.Frame, error) {
	if header.Type == http2.FrameHeaders || header.Type == http2.FrameSettings {
		defer c.startHeaderTimeout()()
	}
	frame, err := c.framer.ReadFrameForHeader(header)
	switch streamErr, isStreamError := errors.AsType[http2.StreamError](err); {
	case err != nil && c.input.N == 0:
		return nil, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	case isStreamError && header.Type == http2.FrameHeaders && streamErr.Cause == nil:
		// The padding is invalid. The block was not decoded, so the HPACK state is lost.
		return nil, errProtocol
	}
	return frame, err
}

// The remaining methods require c.mutex.

func (c *connection) handleStreamError(err http2.StreamError) error {
	if c.isIdleStream(err.StreamID) {
		return http2.ConnectionError(err.Code) // RST_STREAM must not name an idle stream.
	}
	if stream := c.streams[err.StreamID]; stream != nil {
		stream.close()
	}
	return c.framer.WriteRSTStream(err.StreamID, err.Code)
}

// handleFrame ignores unknown frames, and GOAWAY, which limits only server push.
func (c *connection) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.RSTStreamFrame:
		stream, err := c.findStream(frame.StreamID)
		if stream != nil {
			stream.close()
		}
		return err
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return newStreamError(frame.StreamID, http2.ErrCodeProtocol)
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// findStream returns nil for a closed stream, and an error for an idle one.
func (c *connection) findStream(streamID uint32) (*Stream, error) {
	if c.isIdleStream(streamID) {
		return nil, errProtocol
	}
	return c.streams[streamID], nil
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	windowSize := c.initialSendWindow
	if err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			windowSize = int(setting.Val)
		}
		return setting.Valid()
	}); err != nil {
		return err
	}
	_ = c.framer.WriteSettingsAck()
	return c.setInitialSendWindow(windowSize)
}
