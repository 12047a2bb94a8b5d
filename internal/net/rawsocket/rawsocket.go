// Package rawsocket reads and writes a TCP connection without telling Go's
// scheduler that a system call may block, which on a non-blocking socket it
// cannot. An ordinary call wakes the runtime's monitor thread, which matters when
// messages are small and frequent (journal/stream-writing.md).
package rawsocket

import (
	"io"
	"net"
	"sync"
	"syscall"
)

// nonblockingWriter is what a wrapped connection without a descriptor must implement.
type nonblockingWriter interface {
	TryWrite(data []byte) (int, error)
}

// Conn is a net.Conn. Deadlines apply as usual. It passes each call to a connection
// that has no descriptor, such as one of package memnet.
type Conn struct {
	// closeMutex keeps descriptor open during TryWrite.
	closeMutex    sync.Mutex
	isClosed      bool
	hasDescriptor bool
	descriptor    uintptr

	net.Conn
	raw            syscall.RawConn
	reader, writer operation
}

// operation is one direction's state, which is kept here so that a call does not allocate.
type operation struct {
	mutex sync.Mutex
	name  string
	// attempt is the callback for syscall.RawConn.
	attempt func(descriptor uintptr) (isDone bool)

	buffer    []byte
	byteCount int
	errno     syscall.Errno
}

// Wrap takes ownership of conn.
func Wrap(conn net.Conn) *Conn {
	wrapped := &Conn{}
	wrapped.Init(conn)
	return wrapped
}

// Init is Wrap for a Conn that is embedded in another struct.
func (c *Conn) Init(conn net.Conn) {
	c.Conn = conn
	systemConn, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	c.hasDescriptor = true
	c.raw, _ = systemConn.SyscallConn() // Fails only for a nil conn.
	c.isClosed = c.raw.Control(func(descriptor uintptr) { c.descriptor = descriptor }) != nil
	c.reader.bindSystemCall("read", receiveBytes)
	c.writer.bindSystemCall("write", sendBytes)
}

func (o *operation) bindSystemCall(name string, call func(descriptor uintptr, buffer []byte) (int, syscall.Errno)) {
	o.name = name
	o.attempt = func(descriptor uintptr) bool {
		for o.errno = syscall.EINTR; o.errno == syscall.EINTR; {
			o.byteCount, o.errno = call(descriptor, o.buffer)
		}
		return o.errno != syscall.EAGAIN
	}
}

// transferBytes makes one successful system call through poll, which is
// syscall.RawConn's Read or Write.
func (o *operation) transferBytes(poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	o.buffer = buffer
	err := poll(o.attempt)
	o.buffer = nil
	if err != nil {
		return 0, err
	}
	return convertResult(o.name, o.byteCount, o.errno)
}

func convertResult(operationName string, byteCount int, errno syscall.Errno) (int, error) {
	switch errno {
	case 0:
		return byteCount, nil
	case syscall.EAGAIN, syscall.EINTR:
		return 0, nil
	}
	return 0, &net.OpError{Op: operationName, Net: "tcp", Err: errno}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if !c.hasDescriptor || len(buffer) == 0 {
		return c.Conn.Read(buffer)
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	byteCount, err := c.reader.transferBytes(c.raw.Read, buffer)
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (writtenCount int, err error) {
	if !c.hasDescriptor {
		return c.Conn.Write(data)
	}
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	for writtenCount < len(data) && err == nil {
		var byteCount int
		byteCount, err = c.writer.transferBytes(c.raw.Write, data[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}

// TryWrite writes as much of data as the kernel accepts at once, which may be
// nothing. It ignores deadlines, and must not overlap a Write. It bypasses
// syscall.RawConn, whose objects cost several cache misses on a seldom used Conn.
func (c *Conn) TryWrite(data []byte) (int, error) {
	if !c.hasDescriptor {
		return c.Conn.(nonblockingWriter).TryWrite(data)
	}
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	byteCount, errno := sendBytes(c.descriptor, data)
	return convertResult("write", byteCount, errno)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.closeMutex.Lock()
	c.isClosed = true
	c.closeMutex.Unlock()
	return c.Conn.Close()
}

// SetResetOnClose selects whether Close, or the death of the process, resets a TCP connection and discards what is unsent.
func (c *Conn) SetResetOnClose(isReset bool) {
	lingerSeconds := -1
	if isReset {
		lingerSeconds = 0
	}
	if socket, isTCP := c.Conn.(interface{ SetLinger(seconds int) error }); isTCP {
		_ = socket.SetLinger(lingerSeconds) // It fails only for a closed connection.
	}
}

// CloseWrite shuts down the sending direction.
func (c *Conn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }
