package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	grantAgePath = "/grant-age"
	// recentGrantAge is the time without a grant after which a router no longer proves that a control group runs.
	recentGrantAge = 3 * lease.RenewalInterval
)

// RecordGrant notes that a control group has just granted this node a lease.
func (n *Node) RecordGrant() { n.grantedAt.Store(new(n.Clock.Now().Boot)) }

func (n *Node) serveGrantAge(writer http.ResponseWriter, request *http.Request) {
	if grantedAt := n.grantedAt.Load(); grantedAt != nil {
		fmt.Fprint(writer, n.Clock.Now().Boot.Sub(*grantedAt))
	} else {
		http.NotFound(writer, request)
	}
}

// CheckGrantsEnded fails if one of routers answers, and keeps getting leases. It asks twice, because the
// control majority may have been lost only just now. dialer must have the certificate of a control node or an admin.
func CheckGrantsEnded(ctx context.Context, dialer *transport.Dialer, routers []core.Member) error {
	checks, ctx := errgroup.WithContext(ctx)
	for _, router := range routers {
		checks.Go(func() error {
			if !hasRecentGrant(ctx, dialer, router) || backoff.Sleep(ctx, recentGrantAge+lease.RenewalInterval) != nil || !hasRecentGrant(ctx, dialer, router) {
				return nil
			}
			return fmt.Errorf("router %s still gets leases, so the quorum is not lost: repair the network between the control nodes", router.Name)
		})
	}
	return checks.Wait()
}

func hasRecentGrant(ctx context.Context, dialer *transport.Dialer, router core.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, processProbeTimeout)
	defer cancel()
	httpClient, baseURL := dialer.HTTPClient(router)
	body, err := transport.FetchBody(ctx, httpClient, baseURL+grantAgePath)
	if err != nil {
		return false
	}
	age, err := time.ParseDuration(string(body))
	return err == nil && age < recentGrantAge
}

// fetchBody gets path from member, and leaves no idle connection.
func (n *Node) fetchBody(ctx context.Context, member core.Member, path string) ([]byte, error) {
	dialer := n.Dialer.Fork()
	defer dialer.Close()
	httpClient, baseURL := dialer.HTTPClient(member)
	return transport.FetchBody(ctx, httpClient, baseURL+path)
}
