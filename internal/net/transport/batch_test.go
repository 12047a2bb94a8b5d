package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func dialHandler(t *testing.T, handle func(context.Context, *transport.Conn)) *transport.Conn {
	fleet := nodetest.NewFleet(t)
	server, member := fleet.NewNode("server", core.RoleWorker, "east")
	server.Server.HandleProtocol("test", []core.Role{core.RoleOperator}, handle)
	nodetest.Start(t, server.Serve)
	connection, err := fleet.NewOperatorDialer().Dial(t.Context(), member, "test")
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.NetConn().Close() })
	return connection
}

func TestBatchedWritesArriveWithoutFurtherWrites(t *testing.T) {
	connection := dialHandler(t, func(_ context.Context, peer *transport.Conn) { _, _ = io.Copy(peer, peer) })
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	for _, size := range []int{1, 16 << 10, 16<<10 + 1, 128 << 10, 128<<10 + 1, 8<<20 + 3, 2} {
		sent, received := make([]byte, size), make([]byte, size)
		rand.Read(sent)
		var reader errgroup.Group
		reader.Go(func() error {
			_, err := io.ReadFull(connection, received)
			return err
		})
		count, err := connection.Write(sent)
		require.NoError(t, err)
		require.Equal(t, size, count)
		require.NoError(t, reader.Wait())
		require.True(t, bytes.Equal(sent, received), "size %d", size)
	}
}

func TestNoWriteFollowsLostBatch(t *testing.T) {
	connection := dialHandler(t, func(ctx context.Context, _ *transport.Conn) { <-ctx.Done() })
	err := connection.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	for err == nil {
		_, err = connection.Write(make([]byte, 64<<10))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, connection.SetWriteDeadline(time.Time{}))
	_, err = connection.Write([]byte{1})
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
