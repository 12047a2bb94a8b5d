package http2server

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

var errStreamClosed = errors.New("the HTTP/2 stream is closed")

// requestBody is the receiving half of a stream, and its http.Request.Body.
type requestBody struct {
	stream *Stream
	window receiveWindow
	unread bytes.Buffer
	// contentLength is -1 if the request declares none.
	contentLength, receivedSize int64
	// isComplete means that the client has sent END_STREAM.
	isComplete bool
	// needsContinue means that the client waits for status 100.
	needsContinue bool
	// isWindowExtended means that extendWindow has sent its WINDOW_UPDATE.
	isWindowExtended bool
	startedAt        time.Time
	err              error
	changed          sync.Cond
}

// Read returns os.ErrDeadlineExceeded if it would have to wait past Server.ReadTimeout.
func (b *requestBody) Read(buffer []byte) (int, error) {
	c := b.stream.connection
	c.mutex.Lock()
	defer c.flushAndUnlock()
	b.extendWindow()
	if !b.isReadable() {
		b.waitForData()
	}
	if b.err != nil {
		return 0, b.err
	}
	byteCount, _ := b.unread.Read(buffer)
	b.releaseWindows(byteCount)
	if b.unread.Len() > 0 {
		return byteCount, nil
	}
	b.unread = bytes.Buffer{} // The stream outlives its request.
	if b.isComplete {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

// Close discards the rest of the body, so that it occupies none of the connection's window.
// Closing a large body early tells the connection that the server is refusing such bodies.
func (b *requestBody) Close() error {
	b.stream.connection.mutex.Lock()
	defer b.stream.connection.flushAndUnlock()
	if b.contentLength > reducedWindowSize && (!b.isComplete || b.unread.Len() > 0) {
		b.stream.connection.reduceInitialWindow()
	}
	b.discardData()
	return nil
}

func (b *requestBody) handleReadTimeout() {
	b.stream.connection.mutex.Lock()
	defer b.stream.connection.mutex.Unlock()
	if b.getRemainingTime() <= 0 {
		b.setError(os.ErrDeadlineExceeded)
	}
	b.changed.Broadcast()
}

func (b *requestBody) getRemainingTime() time.Duration {
	server := b.stream.connection.server
	return server.ReadTimeout - server.Clock.Since(b.startedAt)
}

// The remaining methods require the connection's mutex.

func (b *requestBody) isReadable() bool { return b.unread.Len() > 0 || b.isComplete || b.err != nil }

func (b *requestBody) waitForData() {
	if b.needsContinue {
		b.stream.sendHeader(http.StatusContinue, nil)
	}
	b.stream.connection.flushOutput()
	for !b.isReadable() {
		timer := time.AfterFunc(b.getRemainingTime(), b.handleReadTimeout)
		b.changed.Wait()
		timer.Stop()
	}
}

func (b *requestBody) setError(err error) {
	b.err = err
	b.changed.Broadcast()
}

// releaseWindows returns size bytes to the windows of the connection and the stream.
func (b *requestBody) releaseWindows(size int) {
	c := b.stream.connection
	c.releaseWindow(size)
	if !b.isComplete {
		b.window.releaseBytes(size, c.framer, b.stream.id)
	}
}

func (b *requestBody) discardData() {
	b.stream.connection.releaseWindow(b.unread.Len())
	b.unread = bytes.Buffer{}
	b.setError(errStreamClosed)
}

func (b *requestBody) receiveFrame(frame *http2.DataFrame) error {
	isWithinWindow := b.window.consumeBytes(int(frame.Length))
	if !isWithinWindow {
		return newStreamError(b.stream.id, http2.ErrCodeFlowControl)
	}
	return b.appendData(frame.Data(), frame.StreamEnded())
}

// appendData buffers nothing if it returns an error.
func (b *requestBody) appendData(data []byte, isEnd bool) error {
	if b.stream.isResponseSent {
		b.isComplete = isEnd
		b.releaseWindows(len(data))
		if isEnd {
			b.stream.close()
		}
		return nil
	}
	if errors.Is(b.err, errStreamClosed) { // The handler has closed the body.
		b.isComplete = isEnd
		b.releaseWindows(len(data))
		return nil
	}
	b.receivedSize += int64(len(data))
	if b.contentLength >= 0 && (b.receivedSize > b.contentLength || isEnd && b.receivedSize < b.contentLength) {
		return newStreamError(b.stream.id, http2.ErrCodeProtocol)
	}
	b.unread.Write(data)
	b.isComplete = isEnd
	b.changed.Broadcast()
	return nil
}

func (c *connection) releaseWindow(size int) { c.receiveWindow.releaseBytes(size, c.framer, 0) }

func (c *connection) handleData(frame *http2.DataFrame) error {
	stream, err := c.findStream(frame.StreamID)
	if err != nil {
		return err
	}
	paddedSize := int(frame.Length)
	isWithinWindow := c.receiveWindow.consumeBytes(paddedSize)
	switch {
	case !isWithinWindow:
		return errFlowControl
	case stream == nil || stream.body.isComplete:
		err = newStreamError(frame.StreamID, http2.ErrCodeStreamClosed)
	default:
		err = stream.body.receiveFrame(frame)
	}
	if err != nil {
		c.releaseWindow(paddedSize)
		return err
	}
	stream.body.releaseWindows(paddedSize - len(frame.Data()))
	return nil
}
