package streamlink

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// throttledConn reads 1 MiB a second. A heartbeat takes no time, so no read sleeps when the test ends.
type throttledConn struct{ net.Conn }

func (c throttledConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(size>>10) * time.Second >> 10)
	return size, err
}

func TestNoReceiptIsOverdueWhileALargeRequestArrives(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		clientConn, sessionConn := net.Pipe()
		client, session := NewClient(clientConn, DefaultSilenceTimeout), NewSession(throttledConn{sessionConn})
		client.EnableReceipts()
		go func() { _ = client.Run(t.Context(), &recorder{}) }()
		go func() { _ = session.Run(t.Context(), &recorder{}) }()
		require.NoError(t, client.Start(1, &workerv1.Request{}))
		time.Sleep(time.Second)
		require.NoError(t, client.Start(2, &workerv1.Request{Body: make([]byte, 8<<20)}))
		for range 7 {
			time.Sleep(time.Second)
			require.True(t, client.AwaitsReceipt(2))
			require.False(t, client.IsReceiptOverdue(time.Now(), time.Second))
		}
		time.Sleep(2 * time.Second)
		require.False(t, client.AwaitsReceipt(2))
	})
}

func TestFirstRequestAwaitsAReceiptThatIsNotOverdueWhileItArrives(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		clientConn, sessionConn := net.Pipe()
		client, session := NewClient(clientConn, DefaultSilenceTimeout), NewSession(throttledConn{sessionConn})
		client.EnableReceipts()
		go func() { _ = client.Run(t.Context(), &recorder{}) }()
		go func() { _ = session.Run(t.Context(), &recorder{}) }()
		time.Sleep(time.Second)
		require.NoError(t, client.Start(1, &workerv1.Request{Body: make([]byte, 8<<20)}))
		for range 7 {
			time.Sleep(time.Second)
			require.True(t, client.AwaitsReceipt(1))
			require.False(t, client.IsReceiptOverdue(time.Now(), time.Second))
		}
		time.Sleep(2 * time.Second)
		require.False(t, client.AwaitsReceipt(1))
	})
}

func TestNoReceiptIsOverdueWhileLargeResponsesArrive(t *testing.T) {
	for _, bodySize := range []int{8 << 20, 64 << 10, 1 << 10} {
		bubble.Run(t, func(t *testing.T) {
			clientConn, sessionConn := net.Pipe()
			client, session := NewClient(throttledConn{clientConn}, DefaultSilenceTimeout), NewSession(sessionConn)
			client.EnableReceipts()
			go func() { _ = client.Run(t.Context(), &recorder{}) }()
			go func() { _ = session.Run(t.Context(), &recorder{}) }()
			require.NoError(t, client.Start(1, &workerv1.Request{}))
			time.Sleep(time.Second)
			for range 8 << 20 / bodySize {
				session.SendEnd(1, &workerv1.End{Body: make([]byte, bodySize)})
			}
			session.Flush()
			require.NoError(t, client.Start(2, &workerv1.Request{}))
			for range 7 {
				time.Sleep(time.Second)
				require.True(t, client.AwaitsReceipt(2))
				require.False(t, client.IsReceiptOverdue(time.Now(), time.Second), "bodies of %d bytes", bodySize)
			}
			time.Sleep(5 * time.Second)
			require.False(t, client.AwaitsReceipt(2))
		})
	}
}
