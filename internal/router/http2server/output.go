package http2server

import (
	"bytes"
	"sync"
)

const (
	// dataOutputLimit is the size of the output at which DATA waits in its stream.
	dataOutputLimit = 32 << 10
	// outputLimit is the size at which the reader pauses. That bounds the frames that
	// flow control does not cover, because each of them answers a client's frame.
	outputLimit = 64 << 10
)

var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// outputBuffer holds encoded frames, and no memory while it is empty. Write never
// fails, so callers ignore the errors of the framer's write methods.
type outputBuffer struct{ frames *bytes.Buffer }

func (b *outputBuffer) Write(frame []byte) (int, error) {
	if b.frames == nil {
		b.frames = outputBuffers.Get().(*bytes.Buffer)
	}
	return b.frames.Write(frame)
}

func (b *outputBuffer) getSize() int {
	if b.frames == nil {
		return 0
	}
	return b.frames.Len()
}

// flushTo empties the buffer. It closes conn after a failure, which the reader sees.
func (b *outputBuffer) flushTo(conn Conn) {
	if b.frames == nil {
		return
	}
	if _, err := conn.Write(b.frames.Bytes()); err != nil {
		_ = conn.Close()
	}
	b.frames.Reset()
	outputBuffers.Put(b.frames)
	b.frames = nil
}

func (c *connection) flushAndUnlock() {
	c.flushOutput()
	c.mutex.Unlock()
}

// flushOutput requires c.mutex. With one stream it writes at once. With several it
// starts a goroutine, so that all frames added before that runs share one write:
// few on an idle process, and many on a busy one.
func (c *connection) flushOutput() {
	if c.isWriterRunning || c.output.getSize() == 0 {
		return
	}
	if len(c.streams) <= 1 {
		c.output.flushTo(c.conn)
		if c.sendQueue.Len() == 0 && c.conn.GetBacklogSize() == 0 {
			return
		}
	}
	c.isWriterRunning = true
	go c.runWriter()
}

// runWriter returns once the kernel has accepted all that may be sent.
func (c *connection) runWriter() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.isWriterRunning {
		output := c.output
		c.output = outputBuffer{}
		c.outputTaken.Signal()
		c.mutex.Unlock()
		output.flushTo(c.conn)
		c.conn.WaitForBacklog()
		c.mutex.Lock()
		c.sendQueuedData()
		c.isWriterRunning = c.output.getSize() > 0
	}
	if c.isDraining {
		c.resetIdleTimer()
	}
}

// waitForOutputSpace pauses the reader while the client does not read.
func (c *connection) waitForOutputSpace() {
	if c.conn.GetBacklogSize() > outputLimit {
		c.conn.WaitForBacklog() // TLS adds its own replies to the backlog.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.isWriterRunning && c.output.getSize() > outputLimit {
		c.outputTaken.Wait()
	}
}
