package node

import (
	"context"
	"net/http"
	"net/url"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	announcementPath = "/leader"
	addressParameter = "address"
)

// NewControlClient returns a client that also learns of control nodes from AnnounceLeader, until the next call.
func (n *Node) NewControlClient() *client.Client {
	control := client.New(n.Dialer, n.addKnownControls(nil))
	control.OnRecovery = func() {
		n.Revocations.RequestReport() // The leader cannot ask a node that its registry lacks.
		n.NotifyRecovery()
	}
	n.control.Store(control)
	return control
}

// NotifyRecovery makes this node register again if the latest registry has its entry, which the control group may have lost. It does not block.
func (n *Node) NotifyRecovery() {
	n.contact.record(0)
	n.lostRegistry.Store(n.registry.Load())
	n.Recovering.Notify()
}

func (n *Node) serveAnnouncement(_ http.ResponseWriter, request *http.Request) {
	n.contact.record(0)
	if control := n.control.Load(); control != nil {
		leader := transport.PeerFromContext(request.Context())
		control.AddControl(core.Member{Name: leader.Name, Role: leader.Role, Site: leader.Site, Address: request.FormValue(addressParameter)})
	}
}

// AnnounceLeader tells recipient that this control node leads, and listens at address.
func (n *Node) AnnounceLeader(ctx context.Context, recipient core.Member, address string) error {
	_, err := n.fetchBody(ctx, recipient, announcementPath+"?"+url.Values{addressParameter: {address}}.Encode())
	return err
}
