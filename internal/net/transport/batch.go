package transport

import (
	"net"
	"sync"
)

const (
	// maxRecordBytes is the plaintext limit of a TLS record.
	maxRecordBytes = 16 << 10
	// batchBytes holds eight full records with their headers and tags.
	batchBytes = 8 * (maxRecordBytes + 64)
)

var batchPool = sync.Pool{New: func() any { return new([batchBytes]byte) }}

// batchingSocket lies under a TLS connection, and moves several records with one
// system call: crypto/tls makes one for each. It holds buffers only during a
// large write or while it has unread bytes.
type batchingSocket struct {
	*net.TCPConn

	// crypto/tls serializes reads, so these fields need no mutex.
	readBuffer *[batchBytes]byte
	unread     []byte
	// hasBacklog is set if the last read suggests that more bytes are waiting.
	hasBacklog bool
	// expectedBytes is a lower bound on the bytes that are certain to arrive.
	expectedBytes int

	writeMutex sync.Mutex
	// unwritten is nil outside a batch.
	unwritten []byte
	// writeErr is permanent, because crypto/tls considers the lost records sent.
	writeErr error
}

// wrapSocket adds batching to a TCP socket.
func wrapSocket(socket net.Conn) net.Conn {
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		return &batchingSocket{TCPConn: tcp}
	}
	return socket
}

// Write sends data before it returns, as that of tls.Conn does.
func (c *Conn) Write(data []byte) (int, error) {
	if len(data) <= maxRecordBytes {
		return c.Conn.Write(data)
	}
	return c.WriteWithPrefix(nil, data)
}

// WriteWithPrefix is Write for prefix followed by data, which starts a new record.
func (c *Conn) WriteWithPrefix(prefix, data []byte) (int, error) {
	socket, canBatch := c.NetConn().(*batchingSocket)
	if !canBatch || len(data) == 0 {
		return c.writeRecords(prefix, data)
	}
	socket.beginBatch()
	count, err := c.writeRecords(prefix, data)
	if flushErr := socket.endBatch(); flushErr != nil {
		return 0, flushErr
	}
	return count, err
}

func (c *Conn) writeRecords(prefix, data []byte) (int, error) {
	if count, err := c.Conn.Write(prefix); err != nil {
		return count, err
	}
	count, err := c.Conn.Write(data)
	return len(prefix) + count, err
}

func (s *batchingSocket) beginBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.unwritten == nil {
		s.unwritten = batchPool.Get().(*[batchBytes]byte)[:0]
	}
}

// endBatch also ends any concurrent batch, whose other records then go unbatched.
func (s *batchingSocket) endBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.unwritten != nil {
		s.writeLocked(s.unwritten)
		batchPool.Put((*[batchBytes]byte)(s.unwritten[:batchBytes]))
		s.unwritten = nil
	}
	return s.writeErr
}

func (s *batchingSocket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(s.unwritten)+len(record) > batchBytes {
		s.writeLocked(s.unwritten)
		s.unwritten = s.unwritten[:0]
	}
	if len(record) <= cap(s.unwritten) {
		s.unwritten = append(s.unwritten, record...)
	} else {
		s.writeLocked(record)
	}
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	return len(record), nil
}

func (s *batchingSocket) writeLocked(data []byte) {
	if s.writeErr == nil && len(data) > 0 {
		_, s.writeErr = s.TCPConn.Write(data)
	}
}

func (s *batchingSocket) Read(destination []byte) (count int, err error) {
	if s.readBuffer == nil {
		if !s.hasBacklog {
			count, err = s.readSocket(destination)
			s.hasBacklog = count == len(destination) && count >= maxRecordBytes
			return count, err
		}
		s.readBuffer = batchPool.Get().(*[batchBytes]byte)
		count, err = s.readSocket(s.readBuffer[:])
		s.unread, s.hasBacklog = s.readBuffer[:count], count == batchBytes
	}
	count = copy(destination, s.unread)
	s.unread = s.unread[count:]
	if len(s.unread) == 0 {
		batchPool.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return count, err
}
