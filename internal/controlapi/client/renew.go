package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// renewalTimeout is the default lease TTL: any faster grant still extends the lease.
const renewalTimeout = 10 * time.Second

// Renew sends one lease renewal. It does not retry.
func (c *Client) Renew(ctx context.Context, request *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	return callHedged(ctx, c, 0, renewalTimeout, func(ctx context.Context, httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.RenewResponse], error) {
		return controlv1connect.NewNodeServiceClient(httpClient, baseURL, controlapi.WithRequestCompression()).Renew(ctx, connect.NewRequest(request))
	})
}
