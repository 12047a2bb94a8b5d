package node

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	revocationsPath = "/revocations"
	// newRevocationPath takes the parameters name and generation of a credential.
	newRevocationPath = "/revoke"
)

func (n *Node) reportRevocations(ctx context.Context, revocations *controlv1.Access) error {
	return n.CallControl(func(control *client.Client) error { return control.ReportRevocations(ctx, revocations) })
}

func (n *Node) serveRevocations(writer http.ResponseWriter, _ *http.Request) {
	n.contact.record(0)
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

func (n *Node) serveNewRevocation(writer http.ResponseWriter, request *http.Request) {
	generation, err := strconv.ParseUint(request.FormValue("generation"), 10, 64)
	if err != nil {
		http.Error(writer, "generation: "+err.Error(), http.StatusBadRequest)
		return
	}
	n.Revocations.Add(&controlv1.Access{Credentials: []*controlv1.Credential{{Name: request.FormValue("name"), Generation: generation}}})
}

// SendRevocation gives recipient a committed revocation ahead of the registry. Only a control node may call it.
func (n *Node) SendRevocation(ctx context.Context, recipient core.Member, revoked *controlv1.Credential) error {
	parameters := url.Values{"name": {revoked.GetName()}, "generation": {strconv.FormatUint(revoked.GetGeneration(), 10)}}
	_, err := n.fetchBody(ctx, recipient, newRevocationPath+"?"+parameters.Encode())
	return err
}
