package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/resolver/resolvertest"
)

const (
	testHost = "node.fleet.test."
	// dialTimeout is the longest of a node's, and below the system resolver's 5 s.
	dialTimeout = 4 * time.Second
)

var loopbackAddresses = []string{"127.0.0.1"}

func resolveWithin(t *testing.T, resolver *Resolver, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	addresses, err := resolver.resolveHost(ctx, testHost)
	if err != nil {
		return "", err
	}
	return addresses[0].Unmap().String(), nil
}

func requireAddress(t *testing.T, resolver *Resolver, expected string) {
	t.Helper()
	address, err := resolveWithin(t, resolver, dialTimeout)
	require.NoError(t, err)
	require.Equal(t, expected, address)
}

func TestLookupDoesNotWaitForAnUnansweredQuery(t *testing.T) {
	server := resolvertest.StartNameserver(t, resolvertest.Behavior{IsSilent: true})
	server.SetAsDefault(t)
	time.AfterFunc(hedgeDelay/2, func() { server.SetBehavior(resolvertest.Behavior{Addresses: loopbackAddresses}) })
	requireAddress(t, &Resolver{}, "127.0.0.1")

	server.SetBehavior(resolvertest.Behavior{Addresses: loopbackAddresses, DropsAAAA: true})
	requireAddress(t, &Resolver{}, "127.0.0.1")
}

func TestEachHedgeAsksOneNameserver(t *testing.T) {
	var dialed []string
	system := &net.Resolver{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		dialed = append(dialed, address)
		return nil, net.ErrClosed
	}}
	var nameservers nameserverList
	// With `options rotate`, each query starts at another nameserver.
	for index, order := range [][]string{{"a", "b", "c"}, {"b", "c", "a"}, {"c", "a", "b"}} {
		for _, address := range order {
			_, err := nameservers.newResolver(system, (index+1)%maxNameserverCount).Dial(t.Context(), "udp", address)
			require.Error(t, err)
		}
	}
	require.Equal(t, []string{"b", "c", "a"}, dialed)
}

func TestLatestAddressAppliesUntilANameserverContradictsIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	server := resolvertest.StartNameserver(t, resolvertest.Behavior{})
	server.SetAsDefault(t)
	var resolver Resolver
	for _, step := range []struct {
		behavior resolvertest.Behavior
		expected string
	}{
		{resolvertest.Behavior{Addresses: loopbackAddresses}, "127.0.0.1"},
		{resolvertest.Behavior{Addresses: []string{"127.0.0.2"}}, "127.0.0.2"},
		{resolvertest.Behavior{IsFailing: true}, "127.0.0.2"},
		{resolvertest.Behavior{Addresses: []string{"127.0.0.3"}, Delay: 3 * staleDelay}, "127.0.0.2"},
		{resolvertest.Behavior{IsFailing: true}, "127.0.0.3"},
	} {
		server.SetBehavior(step.behavior)
		requireAddress(t, &resolver, step.expected)
		<-resolver.lookups[testHost].done
	}
	server.SetBehavior(resolvertest.Behavior{})
	_, err := resolveWithin(t, &resolver, dialTimeout)
	require.True(t, isNotFound(err), err)
}

func TestPrefetchWaitsForASlowLookup(t *testing.T) {
	slowtest.SkipIfShort(t)
	server := resolvertest.StartNameserver(t, resolvertest.Behavior{Addresses: loopbackAddresses, Delay: staleDelay})
	server.SetAsDefault(t)
	var resolver Resolver
	<-resolver.Prefetch("127.0.0.1:1")
	<-resolver.Prefetch(testHost + ":1")
	server.SetBehavior(resolvertest.Behavior{IsSilent: true})
	requireAddress(t, &resolver, "127.0.0.1")
}

func TestDialTriesEveryAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	resolvertest.StartNameserver(t, resolvertest.Behavior{Addresses: []string{"127.0.0.2", "127.0.0.1"}}).SetAsDefault(t)
	_, port, _ := splitHostName(listener.Addr().String())
	conn, err := new(Resolver).Dial(t.Context(), &net.Dialer{}, net.JoinHostPort(testHost, port))
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, netip.MustParseAddrPort(listener.Addr().String()), conn.RemoteAddr().(*net.TCPAddr).AddrPort())
}

func TestRaceReturnsTheFirstSuccessAndDiscardsTheOthers(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		startedAt, discarded := time.Now(), make(chan int)
		result, err := raceAttempts(t.Context(), 4, time.Second, func(ctx context.Context, index int) (int, error) {
			switch index {
			case 0:
				_ = backoff.Sleep(ctx, time.Hour)
			case 1:
				return 0, net.ErrClosed
			}
			return index, nil
		}, func(result int) { discarded <- result })
		require.NoError(t, err)
		require.Equal(t, []any{2, time.Second, 0}, []any{result, time.Since(startedAt), <-discarded})

		failures := []error{errors.New("first"), errors.New("second")}
		_, err = raceAttempts(t.Context(), len(failures), time.Second, func(_ context.Context, index int) (int, error) { return 0, failures[index] }, nil)
		require.Equal(t, failures[0], err)
	})
}
