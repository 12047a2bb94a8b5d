package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const grantAgePath = "/grant-age"

// RecordGrant notes that a control group has just granted this node a lease.
func (n *Node) RecordGrant() { n.grantedAt.Store(new(n.Clock.Now().Boot)) }

func (n *Node) serveGrantAge(writer http.ResponseWriter, request *http.Request) {
	if grantedAt := n.grantedAt.Load(); grantedAt != nil {
		fmt.Fprint(writer, n.Clock.Now().Boot.Sub(*grantedAt))
	} else {
		http.NotFound(writer, request)
	}
}

// FetchGrantAge returns the time since router's latest RecordGrant, and fails if it had none. Only a control node may call it.
func (n *Node) FetchGrantAge(ctx context.Context, router core.Member) (time.Duration, error) {
	body, err := n.fetchBody(ctx, router, grantAgePath)
	if err != nil {
		return 0, err
	}
	return time.ParseDuration(string(body))
}

// fetchBody gets path from member, and leaves no idle connection.
func (n *Node) fetchBody(ctx context.Context, member core.Member, path string) ([]byte, error) {
	dialer, err := transport.NewDialer(n.Credentials, n.Config.Network)
	if err != nil {
		return nil, err
	}
	defer dialer.Close()
	httpClient, baseURL := dialer.HTTPClient(member)
	return transport.FetchBody(ctx, httpClient, baseURL+path)
}
