package node

import (
	"math/rand/v2"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// coldHedgeDelay exceeds the nine wide-area round trips of a registration: two handshakes, the call, the probe of the address, the forwarding and a commit.
const coldHedgeDelay = 3 * time.Second

// ApplyRegistry must receive each registry that the role does. Calls must not be concurrent.
func (n *Node) ApplyRegistry(registry *controlv1.Registry) {
	if previous := n.registry.Swap(registry); previous.GetLogIndex() != registry.GetLogIndex() {
		n.Revocations.ApplyRegistry(registry)
		n.registryChanged.Notify()
	}
}

// ListControls returns the registered control nodes, and then the stored and configured ones that differ. Each address can be out of date.
func (n *Node) ListControls() []core.Member {
	return n.addKnownControls(controlapi.ListMembers(n.registry.Load(), core.RoleControl))
}

// CallControl runs call with a client that has its own dialer, so that no idle connection to the control nodes remains.
// Thousands of nodes call at once when a fleet starts, so the client first asks one random control node, and retries slowly.
func (n *Node) CallControl(call func(*client.Client) error) error {
	dialer := n.Dialer.Fork()
	defer dialer.Close()
	controls := n.ListControls()
	control := client.New(dialer, controls)
	control.Retry, control.HedgeDelay = backoff.Backoff{Min: time.Second, Max: 2 * time.Second}, coldHedgeDelay
	if len(controls) > 0 {
		control.SetPreferred(controls[rand.IntN(len(controls))].Name)
	}
	return call(control)
}
