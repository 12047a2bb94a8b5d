package node

import (
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/transport"
)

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
func (n *Node) CallControl(call func(*client.Client) error) error {
	dialer, err := transport.NewDialer(n.Credentials, n.Config.Network)
	if err != nil {
		return err
	}
	defer dialer.Close()
	return call(client.New(dialer, n.ListControls()))
}
