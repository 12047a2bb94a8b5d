package transport

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/resolver/resolvertest"
)

func TestRedialSucceedsAlthoughEachLookupExceedsItsTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	const lookupDelay, dialTimeout = time.Second, 300 * time.Millisecond
	addresses := []string{"127.0.0.1"}
	nameserver := resolvertest.StartNameserver(t, resolvertest.Behavior{Addresses: addresses, Delay: lookupDelay})
	nameserver.SetAsDefault(t)
	// Queries outlive their dials, and must end before the check for leaked goroutines.
	defer time.Sleep(2 * lookupDelay)
	defer nameserver.SetBehavior(resolvertest.Behavior{Addresses: addresses})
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
