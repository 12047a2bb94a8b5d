package memnet_test

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/net/memnet"
)

// connectedPair is a client in the site east that is connected to a server in the site west.
type connectedPair struct {
	network                *memnet.Network
	clientHost, serverHost *memnet.Host
	listener               net.Listener
	client, server         net.Conn
}

func connectPair(t *testing.T) (pair connectedPair) {
	pair.network = memnet.New()
	pair.clientHost, pair.serverHost = pair.network.AddHost("east"), pair.network.AddHost("west")
	var err error
	pair.listener, err = pair.serverHost.Listen(pair.serverHost.GetAddress(0))
	require.NoError(t, err)
	pair.client, err = pair.dialServer(t.Context())
	require.NoError(t, err)
	pair.server, err = pair.listener.Accept()
	require.NoError(t, err)
	return pair
}

func (p connectedPair) dialServer(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return p.clientHost.Dial(ctx, p.listener.Addr().String())
}

func runWithPair(t *testing.T, test func(*testing.T, connectedPair)) {
	bubble.Run(t, func(t *testing.T) { test(t, connectPair(t)) })
}

func writeText(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

// requireInput reads until an error or for a minute. A nil expectedErr is io.EOF.
func requireInput(t *testing.T, conn net.Conn, expectedText string, expectedErr error) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	text, err := io.ReadAll(conn)
	require.Equal(t, expectedText, string(text))
	require.ErrorIs(t, err, expectedErr)
}

func TestConnConformsToNetConn(t *testing.T) {
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		pair := connectPair(t)
		return pair.client, pair.server, func() { _, _ = pair.client.Close(), pair.server.Close() }, nil
	})
}

func TestWriteBlocksWhenTheBufferIsFull(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		require.NoError(t, pair.client.SetWriteDeadline(time.Now().Add(time.Second)))
		count, err := pair.client.Write(make([]byte, 2*memnet.BufferBytes))
		require.Equal(t, memnet.BufferBytes, count)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		_, err = io.ReadFull(pair.server, make([]byte, 10))
		require.NoError(t, err)
		count, err = pair.client.(*memnet.Conn).TryWrite(make([]byte, 100))
		require.NoError(t, err)
		require.Equal(t, 10, count)
	})
}

func TestHalfClosedConnectionCarriesTheResponse(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		writeText(t, pair.client, "request")
		require.NoError(t, pair.client.(*memnet.Conn).CloseWrite())
		requireInput(t, pair.server, "request", nil)
		writeText(t, pair.server, "response")
		require.NoError(t, pair.server.Close())
		requireInput(t, pair.client, "response", nil)
	})
}

func TestCloseWithUnreadDataResetsTheConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		writeText(t, pair.server, "refusal")
		time.AfterFunc(time.Second, func() { _ = pair.server.Close() })
		_, err := pair.client.Write(make([]byte, 2*memnet.BufferBytes))
		require.ErrorIs(t, err, syscall.EPIPE)
		requireInput(t, pair.client, "refusal", syscall.ECONNRESET)
	})
}

func TestSecondWriteToAClosedPeerFails(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		require.NoError(t, pair.server.Close())
		writeText(t, pair.client, "first")
		_, err := io.WriteString(pair.client, "second")
		require.ErrorIs(t, err, syscall.EPIPE)
	})
}

func TestPartitionDelaysDataAndCloseUntilHeal(t *testing.T) {
	for name, partition := range map[string]func(connectedPair){
		"host":      func(pair connectedPair) { pair.network.Partition(pair.serverHost) },
		"site":      func(pair connectedPair) { pair.network.PartitionSite("east") },
		"direction": func(pair connectedPair) { pair.network.Block(pair.clientHost, pair.serverHost) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, func(t *testing.T, pair connectedPair) {
				partition(pair)
				writeText(t, pair.client, "delayed")
				require.NoError(t, pair.client.Close())
				requireInput(t, pair.server, "", os.ErrDeadlineExceeded)
				_, err := pair.dialServer(t.Context())
				require.ErrorIs(t, err, context.DeadlineExceeded)

				time.AfterFunc(time.Second, pair.network.Heal)
				_, err = pair.dialServer(t.Context())
				require.NoError(t, err)
				requireInput(t, pair.server, "delayed", nil)
			})
		})
	}
}

func TestBlockLeavesTheReverseDirectionOpen(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.network.Block(pair.clientHost, pair.serverHost)
		writeText(t, pair.server, "heartbeat")
		requireInput(t, pair.client, "heartbeat", os.ErrDeadlineExceeded)
	})
}

func TestResetReachesThePeerAfterAPartition(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.network.Partition(pair.serverHost)
		writeText(t, pair.server, "lost")
		pair.serverHost.ResetConnections()
		requireInput(t, pair.server, "", syscall.ECONNRESET)
		requireInput(t, pair.client, "", os.ErrDeadlineExceeded)
		pair.network.Heal()
		requireInput(t, pair.client, "", syscall.ECONNRESET)
	})
}

func TestLinkAddsLatencyAndTransmissionTime(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.network.SetLink("west", "east", memnet.Link{Latency: 50 * time.Millisecond, BytesPerSecond: 1000})
		startTime := time.Now()
		second, err := pair.dialServer(t.Context())
		require.NoError(t, err)
		require.Equal(t, 100*time.Millisecond, time.Since(startTime))

		writeText(t, second, string(make([]byte, 1000)))
		writeText(t, pair.client, string(make([]byte, 500)))
		_, err = io.ReadFull(pair.server, make([]byte, 500))
		require.NoError(t, err)
		require.Equal(t, 1650*time.Millisecond, time.Since(startTime))
	})
}

func TestClosedListenerResetsItsBacklogAndFreesItsPort(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		address := pair.listener.Addr().String()
		_, err := pair.serverHost.Listen(address)
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		_, err = pair.clientHost.Listen(address)
		require.ErrorIs(t, err, syscall.EADDRNOTAVAIL)
		unaccepted, err := pair.dialServer(t.Context())
		require.NoError(t, err)

		require.NoError(t, pair.listener.Close())
		requireInput(t, unaccepted, "", syscall.ECONNRESET)
		_, err = pair.dialServer(t.Context())
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		_, err = pair.serverHost.Listen(address)
		require.NoError(t, err)
	})
}
