package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// BufferBytes is how much one end can write that its peer has not read. It stands
	// for a kernel's send buffer and receive buffer together.
	BufferBytes = 1 << 20
	// maxSegmentBytes makes a large write arrive gradually on a link with a bandwidth limit.
	maxSegmentBytes = 64 << 10
)

// segment is data, or the end of one direction.
type segment struct {
	data []byte
	// err is nil for data, io.EOF for a FIN, and syscall.ECONNRESET for an RST.
	err       error
	arrivesAt time.Time
}

func (s *segment) hasArrived() bool { return s != nil && !s.arrivesAt.After(time.Now()) }

func (s *segment) getArrivalTime() time.Time {
	if s == nil {
		return time.Time{}
	}
	return s.arrivesAt
}

// Conn is one end of a connection. As on Linux, closing it with unread data resets the
// connection, and so does sending data to a closed end.
type Conn struct {
	host *Host
	port uint16
	peer *Conn
	// changed is shared by both ends. Its lock is the network's mutex.
	changed *sync.Cond

	// unsent holds the segments that a partition blocks.
	unsent []*segment
	// incoming holds the unread segments, which are in flight or have arrived.
	incoming []*segment
	// incomingReset is the RST in incoming, or nil.
	incomingReset *segment
	// bufferedBytes counts the data in unsent and in the peer's incoming.
	bufferedBytes int

	readDeadline, writeDeadline time.Time
	// isWriting keeps the bytes of concurrent writes from interleaving.
	isWriting                bool
	isClosed, isAborted      bool
	hasSentFIN, hasSentReset bool
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.host.newTCPAddr(c.port) }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

func (c *Conn) wrapError(operation string, err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // io.Reader returns io.EOF unwrapped.
		return err
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// waitForChange returns after a broadcast, or at the earliest of times that is not zero.
func (c *Conn) waitForChange(times ...time.Time) {
	for _, wakeTime := range times {
		if !wakeTime.IsZero() {
			defer time.AfterFunc(time.Until(wakeTime), func() { c.update(func() {}) }).Stop()
		}
	}
	c.changed.Wait()
}

// update calls change under the lock, and wakes the blocked calls of both ends.
func (c *Conn) update(change func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	change()
	c.changed.Broadcast()
}

func (c *Conn) checkUsable(deadline time.Time) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case !deadline.IsZero() && !deadline.After(time.Now()):
		return os.ErrDeadlineExceeded
	case c.isAborted:
		return syscall.ECONNRESET
	}
	return nil
}

func (c *Conn) peekSegment() *segment {
	if len(c.incoming) == 0 {
		return nil
	}
	return c.incoming[0]
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (count int, err error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for count == 0 && err == nil && len(buffer) > 0 {
		switch next := c.peekSegment(); {
		case c.checkUsable(c.readDeadline) != nil:
			err = c.checkUsable(c.readDeadline)
		case !next.hasArrived():
			c.waitForChange(c.readDeadline, next.getArrivalTime())
		case next.err != nil:
			err = next.err
		default:
			count = c.consumeData(buffer)
		}
	}
	return count, c.wrapError("read", err)
}

func (c *Conn) consumeData(buffer []byte) (count int) {
	for next := c.peekSegment(); count < len(buffer) && next.hasArrived() && next.err == nil; next = c.peekSegment() {
		copiedCount := copy(buffer[count:], next.data)
		count += copiedCount
		next.data = next.data[copiedCount:]
		if len(next.data) == 0 {
			c.incoming[0], c.incoming = nil, c.incoming[1:]
		}
	}
	c.peer.bufferedBytes -= count
	c.changed.Broadcast()
	return count
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for c.isWriting {
		c.changed.Wait()
	}
	count, err := c.sendData(data, c.writeDeadline)
	for err == nil && count < len(data) {
		c.isWriting = true
		c.waitForChange(c.writeDeadline, c.incomingReset.getArrivalTime())
		c.isWriting = false
		var sentCount int
		sentCount, err = c.sendData(data[count:], c.writeDeadline)
		count += sentCount
	}
	c.changed.Broadcast()
	return count, err
}

// TryWrite writes as much of data as fits in the buffer, and ignores the deadline.
func (c *Conn) TryWrite(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return c.sendData(data, time.Time{})
}

func (c *Conn) sendData(data []byte, deadline time.Time) (int, error) {
	err := c.checkUsable(deadline)
	if err == nil && (c.hasSentFIN || c.incomingReset.hasArrived()) {
		err = syscall.EPIPE
	}
	if err != nil {
		return 0, c.wrapError("write", err)
	}
	count := min(len(data), BufferBytes-c.bufferedBytes)
	c.bufferedBytes += count
	for offset := 0; offset < count; offset += maxSegmentBytes {
		c.sendSegment(&segment{data: bytes.Clone(data[offset:min(offset+maxSegmentBytes, count)])})
	}
	return count, nil
}

func (c *Conn) sendSegment(sent *segment) {
	c.unsent = append(c.unsent, sent)
	c.transmitSegments()
}

func (c *Conn) sendFIN() {
	if !c.hasSentFIN {
		c.hasSentFIN = true
		c.sendSegment(&segment{err: io.EOF})
	}
}

func (c *Conn) sendReset() {
	if !c.hasSentReset {
		c.hasSentReset, c.unsent = true, nil
		c.sendSegment(&segment{err: syscall.ECONNRESET})
	}
}

// transmitSegments puts the unsent segments in flight, unless a partition blocks them.
func (c *Conn) transmitSegments() {
	defer c.changed.Broadcast()
	network := c.host.network
	if network.isBlocked(c.host, c.peer.host) {
		return
	}
	path, hasData := network.getLink(c.host.site, c.peer.host.site), false
	for _, sent := range c.unsent {
		sent.arrivesAt = path.scheduleArrival(len(sent.data))
		c.peer.incoming = append(c.peer.incoming, sent)
		hasData = hasData || sent.err == nil
		if c.hasSentReset {
			c.peer.incomingReset = sent
		}
	}
	c.unsent = nil
	if c.isClosed {
		delete(network.connections, c)
	}
	if hasData && c.peer.isClosed {
		network.connections[c.peer] = struct{}{}
		c.peer.sendReset()
	}
}

// CloseWrite shuts down the sending direction.
func (c *Conn) CloseWrite() error {
	c.update(c.sendFIN)
	return nil
}

// Close implements net.Conn.
func (c *Conn) Close() (err error) {
	c.update(func() {
		if c.isClosed {
			err = net.ErrClosed
			return
		}
		c.isClosed = true
		next := c.peekSegment()
		hasUnreadData := next != nil && next.err == nil
		if !c.hasSentReset && (!hasUnreadData || !next.hasArrived()) {
			c.sendFIN()
		}
		if hasUnreadData {
			c.sendReset()
		}
		c.incoming = nil
		c.transmitSegments()
	})
	return c.wrapError("close", err)
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline = deadline })
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.update(func() { c.writeDeadline = deadline })
	return nil
}
