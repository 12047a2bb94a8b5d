package transport

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxLowWaterBytes limits the data that accumulates in the kernel before a read.
	// That data occupies the receive window, which limits a long path.
	maxLowWaterBytes = 256 << 10
	// maxLowWaterDelay limits the time for which it accumulates.
	maxLowWaterDelay = 100 * time.Millisecond
	// maxCiphertextBytes is the size limit of a TLS 1.3 record with its header.
	maxCiphertextBytes = 5 + maxRecordBytes + 256
)

// ExpectBytes declares that the peer sends at least count more bytes without
// waiting for a response. Until the next call, a Read that finds the socket empty
// waits up to maxLowWaterDelay for most of them, instead of waking for each
// packet. It must not be called concurrently with Read.
func (c *Conn) ExpectBytes(count int) {
	if socket, isBatching := c.NetConn().(*batchingSocket); isBatching {
		// When crypto/tls reads the socket, it holds less than one record.
		socket.expectedBytes = count - maxCiphertextBytes
	}
}

func (s *batchingSocket) readSocket(destination []byte) (int, error) {
	if !hasLowWaterMark || s.expectedBytes <= 0 {
		return s.TCPConn.Read(destination)
	}
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	// The option fails only on a closed socket, which the read reports.
	setLowWaterMark := func(byteCount int) {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
		})
	}
	var count int
	var timer *time.Timer
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		count, err = unix.Read(int(descriptor), destination)
		isEmpty := errors.Is(err, unix.EAGAIN)
		if isEmpty && timer == nil {
			setLowWaterMark(min(s.expectedBytes, maxLowWaterBytes))
			timer = time.AfterFunc(maxLowWaterDelay, func() { setLowWaterMark(1) })
		}
		return !isEmpty
	})
	if timer != nil {
		timer.Stop()
		setLowWaterMark(1)
	}
	if count <= 0 {
		// An ordinary read reports the timeout or the end of the connection.
		return s.TCPConn.Read(destination)
	}
	return count, nil
}
