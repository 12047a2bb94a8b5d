package relay

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// runConnection writes queue to conn and calls readMessages, until either fails
// or ctx ends. It closes conn.
func (s *Service) runConnection(ctx context.Context, conn *transport.Conn, queue *outbox, readMessages func(*messageReader) error) error {
	s.metrics.connections.Inc()
	defer s.metrics.connections.Dec()
	counted := countingStream{stream: conn, counters: s.metrics.getSiteCounters(conn.Peer.Site)}
	coding := s.newCodingSession(conn)
	group, ctx := errgroup.WithContext(ctx)
	// Closing the socket, not the TLS session, never waits for a frozen peer.
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	group.Go(func() error { return s.writeMessages(ctx, counted, queue, coding) })
	group.Go(func() error { return readMessages(newMessageReader(counted, coding)) })
	return group.Wait()
}

// buffers is shared by all connections, so that idle ones hold no memory.
var buffers bufferpool.Pool
