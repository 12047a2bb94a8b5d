package control

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const maxStatusWait = 2 * time.Second

// Execute implements controlv1connect.OperatorServiceHandler.
func (s *server) Execute(ctx context.Context, call *connect.Request[controlv1.ExecuteRequest]) (*connect.Response[controlv1.ExecuteResponse], error) {
	request := call.Msg
	if !isForwarded(ctx) {
		request.Actor = string(transport.PeerFromContext(ctx).Name)
	}
	return leaderCall[controlv1.ExecuteResponse]{
		handle: func(reply func(*controlv1.ExecuteResponse, error)) { s.coordinator.Execute(request, reply) },
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.ExecuteResponse], error) {
			return controlv1connect.NewOperatorServiceClient(httpClient, baseURL).Execute(ctx, connect.NewRequest(request))
		},
	}.serve(ctx, s)
}

// GetStatus implements controlv1connect.OperatorServiceHandler.
func (s *server) GetStatus(ctx context.Context, call *connect.Request[controlv1.GetStatusRequest]) (*connect.Response[controlv1.GetStatusResponse], error) {
	request := call.Msg
	if wait := min(request.GetWait().AsDuration(), maxStatusWait); wait > 0 && s.group.GetStatus().IsLeader {
		s.waitForChange(ctx, request.GetAfterChangeIndex(), wait)
	}
	return leaderCall[controlv1.GetStatusResponse]{
		handle: func(reply func(*controlv1.GetStatusResponse, error)) {
			status, err := s.coordinator.GetStatus(request)
			reply(&controlv1.GetStatusResponse{Status: status}, err)
		},
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.GetStatusResponse], error) {
			return controlv1connect.NewOperatorServiceClient(httpClient, baseURL).GetStatus(ctx, connect.NewRequest(request))
		},
	}.serve(ctx, s)
}

// waitForChange returns once the desired state is newer than afterIndex, the leader changes or timeout passes.
func (s *server) waitForChange(ctx context.Context, afterIndex uint64, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var changeIndex uint64
	var changed <-chan struct{}
	err := s.group.Do(ctx, func() {
		changeIndex, changed = s.coordinator.GetState().GetDesiredState().GetLogIndex(), s.changes.subscribe()
	})
	if err != nil || changeIndex > afterIndex {
		return
	}
	select {
	case <-changed:
	case <-ctx.Done():
	}
}

// GetHistory implements controlv1connect.OperatorServiceHandler.
func (s *server) GetHistory(ctx context.Context, call *connect.Request[controlv1.GetHistoryRequest]) (*connect.Response[controlv1.GetHistoryResponse], error) {
	return leaderCall[controlv1.GetHistoryResponse]{
		handle: func(reply func(*controlv1.GetHistoryResponse, error)) {
			rollouts, err := s.coordinator.GetHistory()
			reply(&controlv1.GetHistoryResponse{Rollouts: rollouts}, err)
		},
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.GetHistoryResponse], error) {
			return controlv1connect.NewOperatorServiceClient(httpClient, baseURL).GetHistory(ctx, connect.NewRequest(call.Msg))
		},
	}.serve(ctx, s)
}
