package nodetest

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/net/loopback"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

const maxNodeCount = 250

// Fleet creates nodes and dialers that share one certificate authority.
type Fleet struct {
	// Network is nil for a fleet on loopback sockets.
	Network *memnet.Network

	test      testing.TB
	authority *pki.Authority
	// clock is nil for the machine's clock.
	clock clock.Clock
	// addMachine returns a free address, and the network that can listen on it.
	addMachine func(core.SiteName) (address string, network transport.NetworkConfig)
}

// NewFleet returns a Fleet on loopback sockets, whose resources are released when the test ends.
// It is for benchmarks, and for tests that need a kernel's socket or another process.
func NewFleet(test testing.TB) *Fleet {
	test.Helper()
	addresses := reserveAddresses(test, maxNodeCount, !loopback.HasSubnets())
	var usedCount atomic.Int32
	return &Fleet{test: test, authority: createAuthority(test), addMachine: func(core.SiteName) (string, transport.NetworkConfig) {
		return addresses[usedCount.Add(1)-1], transport.NetworkConfig{}
	}}
}

func createAuthority(test testing.TB) *pki.Authority {
	authority, err := pki.CreateAuthority(test.TempDir())
	require.NoError(test, err)
	return authority
}

// ReserveAddresses returns count addresses on 127.0.0.1. Unlike an ephemeral port, none
// is assigned to another socket while it is unbound, until the test ends.
func ReserveAddresses(test testing.TB, count int) []string {
	test.Helper()
	return reserveAddresses(test, count, true)
}

func reserveAddresses(test testing.TB, count int, shareIP bool) []string {
	test.Helper()
	reservation, err := loopback.Reserve(count, 1, shareIP)
	require.NoError(test, err)
	test.Cleanup(reservation.Release)
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = reservation.Address(index, 0).String()
	}
	return addresses
}

// Issue writes credentials for identity to a temporary directory.
func (f *Fleet) Issue(identity pki.Identity) pki.Files {
	f.test.Helper()
	files, err := f.authority.Issue(f.test.TempDir(), identity)
	require.NoError(f.test, err)
	return files
}

// NewNode returns a node that is bound to a reserved address, and its registry entry.
// To restart it, pass its Config to node.New.
func (f *Fleet) NewNode(name core.NodeName, role core.Role, site core.SiteName) (*node.Node, core.Member) {
	f.test.Helper()
	address, network := f.addMachine(site)
	member := core.Member{Name: name, Role: role, Site: site, Address: address}
	config := node.Config{Name: name, Site: site, DataDir: f.test.TempDir(), Listen: address, TLS: f.Issue(pki.IdentityOf(member)), Network: network, Clock: f.clock}
	created, err := node.New(config, role, f.test.Output())
	require.NoError(f.test, err)
	f.test.Cleanup(created.Close)
	return created, member
}

// NewOperatorDialer returns a dialer that has the operator credential.
func (f *Fleet) NewOperatorDialer() *transport.Dialer {
	f.test.Helper()
	return f.NewDialer(pki.Identity{Name: "operator", Role: core.RoleOperator})
}

// NewDialer returns a dialer with the credential of identity, on a new machine in ClientSite.
func (f *Fleet) NewDialer(identity pki.Identity) *transport.Dialer {
	f.test.Helper()
	credentials, err := pki.Load(f.Issue(identity))
	require.NoError(f.test, err)
	_, network := f.addMachine(ClientSite)
	dialer, err := transport.NewDialer(credentials, network)
	require.NoError(f.test, err)
	f.test.Cleanup(dialer.Close)
	return dialer
}

// NewClientNetwork returns the network of a new machine in ClientSite.
func (f *Fleet) NewClientNetwork() transport.Network {
	f.test.Helper()
	_, config := f.addMachine(ClientSite)
	network, err := transport.NewNetwork(config)
	require.NoError(f.test, err)
	return network
}

// Start calls run in a goroutine, and fails the test if run returns an error.
// The returned function, which also runs when the test ends, cancels run's
// context and waits for run to return.
func Start(test testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); err != nil {
			test.Errorf("background function failed: %v", err)
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	test.Cleanup(stop)
	return stop
}
