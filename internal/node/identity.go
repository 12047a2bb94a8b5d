package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	incarnationPath = "/incarnation"
	// processProbeTimeout covers a TLS handshake and a request between any two sites.
	processProbeTimeout = 2 * time.Second
)

func (n *Node) serveIncarnation(writer http.ResponseWriter, _ *http.Request) {
	fmt.Fprint(writer, uint64(n.Incarnation))
}

// HasOtherProcess reports whether a process with member's identity, other than incarnation, answers at member's address.
func (n *Node) HasOtherProcess(ctx context.Context, member core.Member, incarnation core.Incarnation) bool {
	ctx, cancel := context.WithTimeout(ctx, processProbeTimeout)
	defer cancel()
	body, err := n.fetchBody(ctx, member, incarnationPath)
	return err == nil && string(body) != fmt.Sprint(uint64(incarnation))
}

// IsRegisteredAs reports whether the latest registry has member unchanged.
func (n *Node) IsRegisteredAs(member core.Member) bool { return hasMember(n.registry.Load(), member) }

// IsLeaving reports whether the latest registry says that this node is shutting down.
func (n *Node) IsLeaving() bool {
	return controlapi.FindMember(n.registry.Load(), string(n.Config.Name)).GetLeaving()
}

// WasRegisteredAs is IsRegisteredAs for the last registry before the loss that notified Recovering.
func (n *Node) WasRegisteredAs(member core.Member) bool {
	return hasMember(n.lostRegistry.Load(), member)
}

func hasMember(registry *controlv1.Registry, member core.Member) bool {
	return controlapi.DecodeMember(controlapi.FindMember(registry, string(member.Name))) == member
}
