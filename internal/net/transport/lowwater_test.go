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

	"github.com/gulmora/gulmora/internal/net/transport"
)

// dialDelayedEcho returns a connection that expects far more than its peer sends.
// The peer echoes byteCount bytes once the reader is waiting, and closes the
// connection when it receives another.
func dialDelayedEcho(t *testing.T, byteCount int64) *transport.Conn {
	connection := dialHandler(t, func(_ context.Context, peer *transport.Conn) {
		time.Sleep(50 * time.Millisecond)
		_, _ = io.CopyN(peer, peer, byteCount)
		_, _ = peer.Read(make([]byte, 1))
	})
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	connection.ExpectBytes(1 << 20)
	return connection
}

func TestReadDeliversPartOfExpectedBytesAndThenEOF(t *testing.T) {
	sent, received := make([]byte, 20_000), make([]byte, 20_000)
	rand.Read(sent)
	connection := dialDelayedEcho(t, int64(len(sent)))
	count, err := connection.WriteWithPrefix(sent[:21], sent[21:])
	require.NoError(t, err)
	require.Len(t, sent, count)
	_, err = io.ReadFull(connection, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))

	_, err = connection.Write([]byte{1})
	require.NoError(t, err)
	_, err = connection.Read(received)
	require.ErrorIs(t, err, io.EOF)
}

func TestDeadlineEndsWaitForExpectedBytes(t *testing.T) {
	connection := dialDelayedEcho(t, 1)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	// A low-water mark that remained set would hide this byte.
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	connection.ExpectBytes(0)
	_, err = connection.Write([]byte{1})
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
}
