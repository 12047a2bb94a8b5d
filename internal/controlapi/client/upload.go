package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// RenewUpload keeps the leader from aborting a rollout that awaits its upload, and returns that rollout.
func (c *Client) RenewUpload(ctx context.Context, rolloutID uint64) (*controlv1.Rollout, error) {
	response, err := callWithRetry(ctx, c, 0, func(ctx context.Context, httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.RenewUploadResponse], error) {
		return controlv1connect.NewUploadServiceClient(httpClient, baseURL).RenewUpload(ctx, connect.NewRequest(&controlv1.RenewUploadRequest{RolloutId: rolloutID}))
	})
	return response.GetRollout(), err
}
