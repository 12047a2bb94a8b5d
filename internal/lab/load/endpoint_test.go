package load

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkAcquireConnection dials a server to which many connections are already open.
func BenchmarkAcquireConnection(b *testing.B) {
	for _, openCount := range []int{1_000, 16_000} {
		b.Run(fmt.Sprintf("open=%d", openCount), func(b *testing.B) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(b, err)
			defer listener.Close()
			// The server closes its side, so that the process stays within its limit on open files.
			go func() {
				for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
					_ = accepted.Close()
				}
			}()
			router, err := newEndpoint("http://"+listener.Addr().String(), nil, false)
			require.NoError(b, err)
			dial := func() *connection {
				dialed, err := router.getPool(clientPopulation{}).openExchange(b.Context(), time.Minute)
				require.NoError(b, err)
				return dialed.(*connection)
			}
			for range openCount {
				b.Cleanup(dial().abort)
			}
			for b.Loop() {
				dialed := dial()
				// A reset frees the port at once.
				require.NoError(b, dialed.socket.SetLinger(0))
				dialed.abort()
			}
		})
	}
}
