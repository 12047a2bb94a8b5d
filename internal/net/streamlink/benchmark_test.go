package streamlink

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// BenchmarkTokenFrames times both ends over loopback TLS. With -cpu 1 the
// result is their CPU time.
func BenchmarkTokenFrames(b *testing.B) {
	for _, tokenCount := range []int{1, 600} {
		b.Run(fmt.Sprintf("tokens_per_frame=%d", tokenCount), func(b *testing.B) {
			receiver := &tokenCounter{batches: make(chan int)}
			session := startTLSPair(b, receiver)
			text := []byte("abcdef ")
			for b.Loop() {
				for streamID := range StreamID(tokenCount) {
					queueTokens(session, streamID, text, 1)
				}
				session.Flush()
				for remaining := tokenCount; remaining > 0; {
					remaining -= <-receiver.batches
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tokenCount), "ns/token")
		})
	}
}

func startTLSPair(b *testing.B, receiver Receiver) *Session {
	fleet := nodetest.NewFleet(b)
	router, _ := fleet.NewNode("router", core.RoleRouter, "site")
	worker, member := fleet.NewNode("worker", core.RoleWorker, "site")
	sessions := make(chan *Session)
	worker.Server.HandleProtocol(Protocol, []core.Role{core.RoleRouter}, func(ctx context.Context, conn *transport.Conn) {
		session := NewSession(conn)
		session.frameInterval = 0
		sessions <- session
		_ = session.Run(ctx, &recorder{})
	})
	nodetest.Start(b, worker.Serve)
	conn, err := router.Dialer.Dial(b.Context(), member, Protocol)
	require.NoError(b, err)
	nodetest.Start(b, func(ctx context.Context) error {
		_ = NewClient(conn, time.Minute).Run(ctx, receiver)
		return nil
	})
	return <-sessions
}
