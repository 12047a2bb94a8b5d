package control

import (
	"context"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// RenewUpload implements controlv1connect.UploadServiceHandler.
func (s *server) RenewUpload(ctx context.Context, call *connect.Request[controlv1.RenewUploadRequest]) (*connect.Response[controlv1.RenewUploadResponse], error) {
	return leaderCall[controlv1.RenewUploadResponse]{
		handle: func(reply func(*controlv1.RenewUploadResponse, error)) {
			rollout, err := s.coordinator.RenewUpload(call.Msg.GetRolloutId())
			reply(&controlv1.RenewUploadResponse{Rollout: rollout}, err)
		},
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.RenewUploadResponse], error) {
			return controlv1connect.NewUploadServiceClient(httpClient, baseURL).RenewUpload(ctx, connect.NewRequest(call.Msg))
		},
	}.serve(ctx, s)
}
