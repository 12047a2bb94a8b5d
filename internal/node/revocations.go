package node

import (
	"context"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const revocationsPath = "/revocations"

func (n *Node) reportRevocations(ctx context.Context, revocations *controlv1.Access) error {
	return n.CallControl(func(control *client.Client) error { return control.ReportRevocations(ctx, revocations) })
}

func (n *Node) serveRevocations(writer http.ResponseWriter, _ *http.Request) {
	encoded, _ := proto.Marshal(n.Revocations.GetKnown()) // Only invalid UTF-8 fails, and the names were decoded before.
	_, _ = writer.Write(encoded)
}

// FetchRevocations returns the revocations that member knows. It leaves no idle connection. Only a control node may call it.
func (n *Node) FetchRevocations(ctx context.Context, member core.Member) (*controlv1.Access, error) {
	if member.Name == n.Config.Name {
		return n.Revocations.GetKnown(), nil
	}
	body, err := n.fetchBody(ctx, member, revocationsPath)
	revocations := &controlv1.Access{}
	if err != nil {
		return nil, err
	}
	return revocations, proto.Unmarshal(body, revocations)
}
