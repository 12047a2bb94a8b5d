// Package nodetest creates in-process nodes on loopback for tests.
package nodetest

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/loopback"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

const maxNodeCount = 250

// Fleet creates nodes and dialers that share one certificate authority.
type Fleet struct {
	test      testing.TB
	authority *pki.Authority
	addresses []string
	nodeCount atomic.Int32
}

// NewFleet returns a Fleet whose resources are released when the test ends.
func NewFleet(test testing.TB) *Fleet {
	test.Helper()
	authority, err := pki.CreateAuthority(test.TempDir())
	require.NoError(test, err)
	return &Fleet{test: test, authority: authority, addresses: reserveAddresses(test, maxNodeCount, !loopback.HasSubnets())}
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
	member := core.Member{Name: name, Role: role, Site: site, Address: f.addresses[f.nodeCount.Add(1)-1]}
	config := node.Config{Name: name, Site: site, DataDir: f.test.TempDir(), Listen: member.Address, TLS: f.Issue(pki.IdentityOf(member))}
	created, err := node.New(config, role, f.test.Output())
	require.NoError(f.test, err)
	f.test.Cleanup(created.Close)
	return created, member
}

// NewOperatorDialer returns a dialer that has the operator credential.
func (f *Fleet) NewOperatorDialer() *transport.Dialer {
	f.test.Helper()
	credentials, err := pki.Load(f.Issue(pki.Identity{Name: "operator", Role: core.RoleOperator}))
	require.NoError(f.test, err)
	dialer, err := transport.NewDialer(credentials, transport.NetworkConfig{})
	require.NoError(f.test, err)
	f.test.Cleanup(dialer.Close)
	return dialer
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
