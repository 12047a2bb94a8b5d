package clientapi

import (
	"crypto/tls"
	"errors"
	"math"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/largecopy"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
	"github.com/gulmora/gulmora/internal/router/admission"
)

// socket is a client's TCP connection. Write never blocks:
// what the kernel does not accept goes to a backlog, which a goroutine sends.
// It is beneath TLS, so it makes tls.Conn.Write non-blocking too.
type socket struct {
	// tlsConn is the TLS layer above the socket, or nil.
	tlsConn  *tls.Conn
	isClosed atomic.Bool
	// backlogSize is len(backlog) plus the bytes that sendBacklog has yet to write.
	// sendBacklog runs exactly while it is positive.
	backlogSize atomic.Int64
	// mutex guards backlog. It and the fields around it are those that each write
	// touches, and share a cache line.
	mutex sync.Mutex
	rawsocket.Conn

	set     *socketSet
	backlog []byte
	// backlogSent is closed when the latest sendBacklog returns.
	backlogSent chan struct{}

	// hasTimedOut means that the socket closed because the client did not read.
	hasTimedOut atomic.Bool
	// hasWriteFailed means that part of a backlog was lost.
	hasWriteFailed atomic.Bool

	// deadlineMutex guards the read deadline, which was readTimeout after deadlineSetAt. That is zero without one.
	deadlineMutex sync.Mutex
	deadlineSetAt time.Time
	readTimeout   time.Duration

	// address is the client's.
	address    netip.Addr
	acceptedAt time.Time
	// requestOffset is the time from acceptedAt to the latest request, or 0 before the first.
	requestOffset atomic.Int64
	// hasCredit means that the socket counts as established, whatever its age.
	hasCredit atomic.Bool
	// isExcess means that the connection limit was reached at acceptedAt.
	isExcess bool
	// The reading goroutine owns the remaining fields.
	// rank is that of the handshake, and then of the latest HTTP/1.1 request.
	rank          admission.Rank
	handshakeTurn admission.Turn
	// readGate is nil unless large reads wait for a turn. Those of HTTP/2 must not, because other streams share them.
	readGate *admission.Gate
	// unyieldedSize is the bytes read since the last yield.
	unyieldedSize int
	// bodySize is the bytes read since rank was set.
	bodySize units.Bytes
}

func (s *socket) recordRequest(receivedAt time.Time) {
	s.requestOffset.Store(int64(receivedAt.Sub(s.acceptedAt)))
}

// isIdleSince reports whether the socket's latest request precedes start.
func (s *socket) isIdleSince(start time.Time) bool {
	offset := time.Duration(s.requestOffset.Load())
	return offset > 0 && s.acceptedAt.Add(offset).Before(start)
}

// yieldSize is about 0.2 ms of reading. Each large upload would otherwise keep its processor for 10 ms.
const yieldSize = 256 << 10

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	s.handshakeTurn.End()
	if s.unyieldedSize >= yieldSize {
		s.unyieldedSize = 0
		s.yield()
	}
	buffer = buffer[:min(len(buffer), yieldSize)]
	byteCount, err := s.Conn.Read(buffer)
	for byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) && s.extendReadDeadline() {
		byteCount, err = s.Conn.Read(buffer)
	}
	s.unyieldedSize, s.bodySize = s.unyieldedSize+byteCount, s.bodySize+units.Bytes(byteCount)
	return byteCount, err
}

// SetReadDeadline implements net.Conn. The time for which the router does not run postpones deadline.
func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.deadlineMutex.Lock()
	defer s.deadlineMutex.Unlock()
	s.deadlineSetAt = time.Time{}
	if !deadline.IsZero() {
		s.deadlineSetAt = time.Now()
		s.readTimeout = deadline.Sub(s.deadlineSetAt)
	}
	return s.Conn.SetReadDeadline(deadline)
}

// extendReadDeadline reports whether any of the timeout is left.
func (s *socket) extendReadDeadline() bool {
	s.deadlineMutex.Lock()
	defer s.deadlineMutex.Unlock()
	remaining := s.readTimeout - s.set.clock.Since(s.deadlineSetAt)
	return !s.deadlineSetAt.IsZero() && remaining > 0 && s.Conn.SetReadDeadline(time.Now().Add(remaining)) == nil
}

// yield takes no turn within maxDiscardedSize of a body, which would wait in the queue twice.
// It continues even without a turn, because the body has a timeout of its own.
func (s *socket) yield() {
	if s.readGate == nil || s.bodySize <= maxDiscardedSize {
		runtime.Gosched()
		return
	}
	turn, _ := s.readGate.TakeTurn(s.rank)
	turn.End()
}

// Write reports no error. A failure closes the socket,
// which the connection's reader sees.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenCount, isSenderRunning := 0, s.backlogSize.Load() > 0
	if !isSenderRunning {
		writtenCount, _ = s.TryWrite(data) // sendBacklog retries, and gets any lasting error.
	}
	if unsent := data[writtenCount:]; len(unsent) > 0 {
		s.backlogSize.Add(int64(len(unsent)))
		s.backlog = largecopy.Append(s.backlog, unsent)
		if !isSenderRunning {
			s.backlogSent = make(chan struct{})
			go s.sendBacklog()
		}
	}
	return len(data), nil
}

func (s *socket) sendBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer close(s.backlogSent)
	for len(s.backlog) > 0 {
		data := s.backlog
		s.backlog = nil
		s.mutex.Unlock()
		unsentSize := len(data)
		// Each piece has its own timeout, so that a slow client still gets a large response.
		for piece := range slices.Chunk(data, maxUnsentSize) {
			if err := s.writeWithTimeout(piece); err != nil {
				s.hasWriteFailed.Store(true)
				s.hasTimedOut.CompareAndSwap(false, errors.Is(err, os.ErrDeadlineExceeded))
				_ = s.Close()
				break
			}
			if len(piece) < unsentSize { // Only the holder of mutex may empty the backlog.
				unsentSize -= len(piece)
				s.backlogSize.Add(-int64(len(piece)))
			}
		}
		_ = s.SetWriteDeadline(time.Time{})
		s.mutex.Lock()
		s.backlogSize.Add(-int64(unsentSize))
	}
}

// writeWithTimeout does not count the time for which the router does not run.
func (s *socket) writeWithTimeout(data []byte) error {
	for startedAt, remaining := time.Now(), s.set.writeTimeout; ; {
		_ = s.SetWriteDeadline(time.Now().Add(remaining))
		writtenCount, err := s.Conn.Write(data)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if data, remaining = data[writtenCount:], s.set.writeTimeout-s.set.clock.Since(startedAt); remaining <= 0 {
			return err
		}
	}
}

// WaitForBacklog returns once the current backlog is sent or has failed.
func (s *socket) WaitForBacklog() {
	if s.backlogSize.Load() > 0 {
		s.mutex.Lock()
		sent := s.backlogSent
		s.mutex.Unlock()
		<-sent
	}
}

// GetBacklogSize is unbounded after a failure, because no byte will be accepted again.
func (s *socket) GetBacklogSize() int {
	if s.isClosed.Load() {
		return math.MaxInt
	}
	return int(s.backlogSize.Load())
}

func (s *socket) Close() error {
	s.isClosed.Store(true)
	s.set.removeSocket(s)
	return s.Conn.Close()
}
