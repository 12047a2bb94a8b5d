package transport

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/net/resolver/resolvertest"
)

func TestRedialSucceedsAlthoughEachLookupExceedsItsTimeout(t *testing.T) {
	const lookupDelay, dialTimeout = time.Second, 300 * time.Millisecond
	resolvertest.StartNameserver(t, resolvertest.Behavior{Addresses: []string{"127.0.0.1"}, Delay: lookupDelay}).SetAsDefault(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	network, err := NewNetwork(NetworkConfig{})
	require.NoError(t, err)
	for deadline := time.Now().Add(15 * lookupDelay); ; {
		ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
		conn, err := network.Dial(ctx, strings.Replace(listener.Addr().String(), "127.0.0.1", "node.fleet.test.", 1))
		cancel()
		if err == nil {
			require.NoError(t, conn.Close())
			return
		}
		require.True(t, time.Now().Before(deadline), err)
	}
}
