package load

import (
	"net"
	"time"

	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

// pacedSocket can pause between reads, so that one read returns several tokens.
type pacedSocket struct {
	*net.TCPConn
	// reader wraps TCPConn.
	reader *rawsocket.Conn
	// readInterval is the pause after a read that emptied the socket; 0 is none.
	readInterval time.Duration
	// pausedDuration accumulates the pauses until the caller resets it.
	pausedDuration time.Duration
	wasEmptied     bool
}

func newPacedSocket(conn *net.TCPConn) *pacedSocket {
	return &pacedSocket{TCPConn: conn, reader: rawsocket.Wrap(conn)}
}

// Read implements io.Reader.
func (s *pacedSocket) Read(buffer []byte) (int, error) {
	if s.wasEmptied && s.readInterval > 0 {
		pausedAt := time.Now()
		time.Sleep(s.readInterval)
		s.pausedDuration += time.Since(pausedAt)
	}
	byteCount, err := s.reader.Read(buffer)
	s.wasEmptied = byteCount < len(buffer)
	return byteCount, err
}
