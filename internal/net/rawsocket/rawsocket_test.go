package rawsocket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return Wrap(dialed), Wrap(accepted)
}

func TestTryWriteStopsAtFullBufferAndWriteContinues(t *testing.T) {
	client, server := connectPair(t)
	sent := make([]byte, 64<<20)
	_, _ = rand.Read(sent)
	unsent := sent
	for byteCount := -1; byteCount != 0; unsent = unsent[byteCount:] {
		var err error
		byteCount, err = client.TryWrite(unsent)
		require.NoError(t, err)
	}
	require.NotEmpty(t, unsent)
	go func() {
		_, _ = client.Write(unsent)
		_ = client.CloseWrite()
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
}

func TestDeadlineResetAndCloseAreErrors(t *testing.T) {
	client, server := connectPair(t)
	buffer := make([]byte, 1<<20)
	require.NoError(t, server.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := server.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, server.Close())
	_, err = server.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = server.TryWrite(buffer)
	require.ErrorIs(t, err, net.ErrClosed, "the descriptor may belong to another connection by now")
	require.Eventually(t, func() bool {
		_, err := client.Write(buffer)
		return err != nil
	}, 30*time.Second, time.Millisecond)
}

func TestTransferAllocatesNothing(t *testing.T) {
	client, server := connectPair(t)
	buffer := make([]byte, 1)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		_, _ = client.Write(buffer)
		_, _ = server.Read(buffer)
	}))
}
