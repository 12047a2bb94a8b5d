package streamlink

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

type countingConn struct {
	net.Conn
	writtenByteCount atomic.Int64
}

func (c *countingConn) Write(buffer []byte) (int, error) {
	c.writtenByteCount.Add(int64(len(buffer)))
	return c.Conn.Write(buffer)
}

// sendCompressed queues all bodies before the link runs, requires that they arrive whole and in order, and returns the bytes on the wire.
func sendCompressed(t *testing.T, bodies ...[]byte) (byteCount int) {
	bubble.Run(t, func(t *testing.T) {
		clientConn, sessionConn := net.Pipe()
		counted := &countingConn{Conn: clientConn}
		client := NewClient(counted, DefaultSilenceTimeout)
		client.EnableCompression()
		var handler, expected recorder
		for index, body := range bodies {
			require.NoError(t, client.Start(StreamID(index), &workerv1.Request{Body: body}))
			client.Cancel(1000)
			expected.HandleStart(StreamID(index), &workerv1.Request{Body: body})
			expected.HandleCancel(1000)
		}
		go func() { _ = client.Run(t.Context(), &recorder{}) }()
		go func() { _ = NewSession(sessionConn).Run(t.Context(), &handler) }()
		synctest.Wait()
		require.Equal(t, expected.calls, handler.calls)
		byteCount = int(counted.writtenByteCount.Load())
	})
	return byteCount
}

func generateRandomBytes(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.Read(body)
	return body
}

func TestRequestsAreCompressedWithinBounds(t *testing.T) {
	const overhead = 100
	for _, size := range []int{4000, 2 * minAttachmentSize, 2 * retainedBufferLimit, maxCompressedSize - overhead} {
		require.Less(t, sendCompressed(t, bytes.Repeat([]byte("text"), size/4)), size/10, "%d bytes of text", size)
		require.InDelta(t, size, sendCompressed(t, generateRandomBytes(size)), overhead, "%d random bytes", size)
	}
	for _, size := range []int{0, minCompressedSize - overhead, maxCompressedSize + 4} {
		require.Greater(t, sendCompressed(t, bytes.Repeat([]byte("text"), size/4)), size)
	}
}

func TestCompressedRequestsShareNoDictionary(t *testing.T) {
	secret := generateRandomBytes(2000)
	require.Greater(t, sendCompressed(t, secret, secret, secret), 3*len(secret))
}

func TestOnlyABacklogOfCompressedRequestsIsReported(t *testing.T) {
	client := NewClient(nil, DefaultSilenceTimeout)
	client.EnableCompression()
	for streamID := range StreamID(3) {
		require.NoError(t, client.Start(streamID, &workerv1.Request{Body: make([]byte, minAttachmentSize/2)}))
		require.Equal(t, streamID == 2, client.IsBacklogged(streamID))
	}
}

func TestMalformedCompressedEventsAreRefused(t *testing.T) {
	valid := compressFrame(&sealedFrame{batch: make([]byte, batchHeaderSize+1000)})[batchHeaderSize:]
	for name, compressed := range map[string][]byte{
		"empty":     nil,
		"too large": binary.AppendUvarint(nil, maxCompressedSize+1),
		"truncated": valid[:4],
		"too short": append(binary.AppendUvarint(nil, 1001), valid[2:]...),
	} {
		_, err := decompressEvents(compressed)
		require.ErrorIs(t, err, errMalformedBatch, name)
	}
}
