package nodetest

import (
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

// ClientSite is the site of operators' and clients' machines.
const ClientSite core.SiteName = "clients"

const (
	nodePort = 7000
	// exitTimeout is how long a goroutine may outlive the test's cleanup.
	exitTimeout = 15 * time.Second
)

// RunInMemory runs test, in parallel with other tests, in a testing/synctest bubble with
// a Fleet on an in-memory network. Computation and disk access take no virtual time, so
// production timeouts hold however busy the machine is. A goroutine that remains fails the test.
//
// Virtual time stops while any goroutine waits for a sync.Mutex, a real socket or another
// process. test cannot call t.Run or t.Parallel: call RunInMemory inside each subtest.
func RunInMemory(t *testing.T, test func(*testing.T, *Fleet)) {
	t.Helper()
	t.Parallel()
	bubble.Run(t, func(t *testing.T) {
		network := memnet.New()
		fleet := &Fleet{Network: network, test: t, authority: createAuthority(t), clock: clock.Virtual{}}
		fleet.addMachine = func(site core.SiteName) (string, transport.NetworkConfig) {
			host := network.AddHost(site)
			return host.GetAddress(nodePort), transport.NetworkConfig{Override: host}
		}
		t.Cleanup(func() {
			network.Heal()
			time.Sleep(exitTimeout)
		})
		test(t, fleet)
	})
}

// GetHost returns the machine of a node that RunInMemory's Fleet has created.
func GetHost(self *node.Node) *memnet.Host { return self.Network.(*memnet.Host) }
