package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// renewalTimeout is the default lease TTL: any faster grant still extends the lease.
const renewalTimeout = 10 * time.Second

// Renew sends one lease renewal. It does not retry. Renewals overlap, but only the preferred control node gets one while it has not answered another, so an
// overloaded group gets fewer.
func (c *Client) Renew(ctx context.Context, request *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	return callHedged(ctx, c, 0, renewalTimeout, func(ctx context.Context, httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.RenewResponse], error) {
		endRenewal, err := c.beginRenewal(baseURL)
		if err != nil {
			return nil, err
		}
		defer endRenewal()
		return controlv1connect.NewNodeServiceClient(httpClient, baseURL, controlapi.WithRequestCompression()).Renew(ctx, connect.NewRequest(request))
	})
}

// beginRenewal returns an error if the control node at baseURL must not get a further renewal.
func (c *Client) beginRenewal(baseURL string) (end func(), err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isPreferred := slices.ContainsFunc(c.controls, func(control core.Member) bool {
		return control.Name == c.preferred && strings.HasSuffix(baseURL, "/"+control.Address)
	})
	if c.pendingRenewalCounts[baseURL] > 0 && !isPreferred {
		return nil, errors.New("an earlier renewal has no response yet")
	}
	c.pendingRenewalCounts[baseURL]++
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.pendingRenewalCounts[baseURL]--
	}, nil
}
