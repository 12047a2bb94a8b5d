package rawsocket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func connectSockets(t *testing.T) (polled *net.TCPConn, peer net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	polled = dialed.(*net.TCPConn)
	peer, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = polled.Close(), peer.Close() })
	return polled, peer
}

func TestPollerDeliversEveryByteAndTheEnd(t *testing.T) {
	var poller Poller
	for _, size := range []int{1, 4096, 4 << 20} {
		polled, peer := connectSockets(t)
		sent := bytes.Repeat([]byte("abc"), size)[:size]
		go func() {
			defer peer.Close()
			_, _ = peer.Write(sent)
		}()
		var received []byte
		_, err := poller.ReadUntilDone(t.Context(), polled, func(data []byte) bool {
			received = append(received, data...)
			return false
		})
		require.ErrorIs(t, err, io.EOF)
		require.True(t, bytes.Equal(sent, received))
	}
}

func TestPollerReturnsTheSocketWhenDoneAndClosesItWhenCanceled(t *testing.T) {
	for _, isDone := range []bool{false, true} {
		polled, peer := connectSockets(t)
		_, err := peer.Write([]byte{1})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		restored, err := new(Poller).ReadUntilDone(ctx, polled, func([]byte) bool {
			if !isDone {
				cancel()
			}
			return isDone
		})
		require.Equal(t, ctx.Err(), err)
		cancel()
		var expected string
		if isDone {
			expected = "next request"
			_, err = io.WriteString(restored, expected)
			require.NoError(t, errors.Join(err, restored.Close()))
		}
		received, err := io.ReadAll(peer)
		require.NoError(t, err)
		require.Equal(t, expected, string(received))
	}
}
