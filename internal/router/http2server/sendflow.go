package http2server

import (
	"math"
	"time"

	"golang.org/x/net/http2"

	"github.com/gulmora/gulmora/internal/core/largecopy"
)

// This file is the flow control of responses. Every method requires the connection's mutex.

const maxWindowSize = math.MaxInt32

// getSendWindow is negative if the client has reduced its initial window far enough.
func (s *Stream) getSendWindow() int { return s.connection.initialSendWindow + s.windowOffset }

// getSendableSize returns the largest DATA payload that the connection may send now.
func (c *connection) getSendableSize() int {
	if c.output.getSize() >= dataOutputLimit {
		return 0
	}
	return min(c.sendWindow, maxFrameSize)
}

func (s *Stream) getSendableSize() int {
	return max(0, min(s.getSendWindow(), s.connection.getSendableSize()))
}

func (s *Stream) sendBody(body []byte, isEnd bool) {
	if s.isClosed {
		return
	}
	if len(s.unsent) == 0 && len(body) <= s.getSendableSize() {
		s.sendDataFrame(body, isEnd)
		return
	}
	wasBlocked := len(s.unsent) > 0
	s.setUnsent(largecopy.Append(s.unsent, body))
	s.isResponseComplete = isEnd
	if isEnd || !wasBlocked {
		s.scheduleReset(s.connection.server.WriteTimeout, http2.ErrCodeCancel)
	}
	s.updateSendQueue()
	s.connection.sendQueuedData()
}

func (s *Stream) sendDataFrame(data []byte, isEnd bool) {
	s.windowOffset -= len(data)
	s.connection.sendWindow -= len(data)
	_ = s.connection.framer.WriteData(s.id, isEnd, data)
	if isEnd {
		s.hasSentEnd = true
		s.finishResponse()
	}
}

// recordProgress restarts the timeout of a response that the client has blocked. A complete
// one has no other limit, so its client must read a full frame in that time.
func (s *Stream) recordProgress(size int) {
	s.progressSize += size
	switch {
	case s.unsent == nil:
		s.stopResetTimer()
	case !s.isResponseComplete || s.progressSize >= maxFrameSize:
		s.progressSize, s.resetScheduledAt = 0, time.Now()
	}
}

// updateSendQueue keeps the stream in the queue exactly while it has unsent bytes
// and an open window, so that a stream whose own window is closed delays no other.
func (s *Stream) updateSendQueue() {
	switch isReady := len(s.unsent) > 0 && s.getSendWindow() > 0; {
	case isReady && s.queueElement == nil:
		s.queueElement = s.connection.sendQueue.PushBack(s)
	case !isReady && s.queueElement != nil:
		s.connection.sendQueue.Remove(s.queueElement)
		s.queueElement = nil
	}
}

// sendQueuedData serves the queued streams round-robin, one frame at a time.
func (c *connection) sendQueuedData() {
	for c.sendQueue.Len() > 0 && c.getSendableSize() > 0 {
		stream := c.sendQueue.Front().Value.(*Stream)
		c.sendQueue.MoveToBack(stream.queueElement)
		data := stream.unsent[:min(len(stream.unsent), stream.getSendableSize())]
		stream.setUnsent(stream.unsent[len(data):])
		if len(stream.unsent) == 0 {
			stream.setUnsent(nil)
		}
		stream.recordProgress(len(data))
		stream.sendDataFrame(data, stream.isResponseComplete && stream.unsent == nil)
		stream.updateSendQueue()
	}
}

func (c *connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		c.sendWindow += int(frame.Increment)
		if c.sendWindow > maxWindowSize {
			return errFlowControl
		}
	} else {
		stream, err := c.findStream(frame.StreamID)
		if stream == nil {
			return err
		}
		stream.windowOffset += int(frame.Increment)
		if stream.getSendWindow() > maxWindowSize {
			return newStreamError(stream.id, http2.ErrCodeFlowControl)
		}
		stream.updateSendQueue()
	}
	c.sendQueuedData()
	return nil
}

func (c *connection) setInitialSendWindow(size int) error {
	c.initialSendWindow = size
	for _, stream := range c.streams {
		if stream.getSendWindow() > maxWindowSize {
			return errFlowControl
		}
		stream.updateSendQueue()
	}
	c.sendQueuedData()
	return nil
}
