package node

import (
	"context"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// ApplyRegistry must receive each registry that the role does. Calls must not be concurrent.
func (n *Node) ApplyRegistry(registry *controlv1.Registry) {
	if previous := n.registry.Swap(registry); previous.GetLogIndex() != registry.GetLogIndex() {
		n.Revocations.ApplyRegistry(registry)
		n.registryChanged.Notify()
		n.contact.record(len(registry.GetMembers()))
	}
}

// ListControls returns the registered control nodes, and then the stored and configured ones that differ. Each address can be out of date.
func (n *Node) ListControls() []core.Member {
	return n.addKnownControls(controlapi.ListMembers(n.registry.Load(), core.RoleControl))
}

// CallControl runs call with a client that has its own dialer, so that no idle connection to the control nodes remains.
func (n *Node) CallControl(call func(*client.Client) error) error {
	dialer := n.Dialer.Fork()
	defer dialer.Close()
	err := call(client.NewOccasional(dialer, n.ListControls(), func(ctx context.Context, attemptDuration, delay time.Duration) error {
		n.contact.recordFailure(attemptDuration)
		return n.contact.waitBeforeRetry(ctx, delay, dialer.Close)
	}))
	if err == nil {
		n.contact.record(0)
	}
	return err
}
