package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/health"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const maxStatusWait = 2 * time.Second

// Execute implements controlv1connect.OperatorServiceHandler.
func (s *server) Execute(ctx context.Context, call *connect.Request[controlv1.ExecuteRequest]) (*connect.Response[controlv1.ExecuteResponse], error) {
	request := call.Msg
	if !isForwarded(ctx) {
		caller := transport.PeerFromContext(ctx)
		if err := authorizeCommand(caller, request.GetCommand()); err != nil {
			return nil, err
		}
		request.Actor = string(caller.Name)
	}
	command, hasProbed := request.GetCommand(), s.group.GetStatus().IsLeader
	var readyOrigins []core.Member
	if hasProbed {
		readyOrigins = s.prober.listReady(ctx, leader.ListRemainingOrigins(s.prober.registry.Load(), command))
	}
	return leaderCall[controlv1.ExecuteResponse]{
		handle: func(reply func(*controlv1.ExecuteResponse, error)) {
			originErr := s.coordinator.CheckOriginRemoval(command, readyOrigins)
			if originErr != nil && !hasProbed {
				originErr = consensus.ErrNotLeader // The node was elected during this call, which the client repeats.
			}
			if err := cmp.Or(s.coordinator.CheckHistory(command), originErr, s.coordinator.CheckOutage(command)); err != nil {
				reply(nil, err)
				return
			}
			s.coordinator.Execute(request, reply)
		},
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.ExecuteResponse], error) {
			if err := s.checkForwardedCommand(ctx, request.GetCommand()); err != nil {
				return nil, err
			}
			return controlv1connect.NewOperatorServiceClient(httpClient, baseURL).Execute(ctx, connect.NewRequest(request))
		},
	}.serve(ctx, s)
}

// checkForwardedCommand keeps command from a leader of an earlier release, which would log it unchecked. The
// error is no definite refusal: this member's state may be stale, and the leader may get the command directly.
func (s *server) checkForwardedCommand(ctx context.Context, command *controlv1.Command) error {
	var refusal error
	err := s.group.Do(ctx, func() {
		refusal = controlapi.GetRequirement(command).Check(s.coordinator.GetState().GetClusterVersion())
	})
	return cmp.Or(err, refusal)
}

// GetStatus implements controlv1connect.OperatorServiceHandler.
func (s *server) GetStatus(ctx context.Context, call *connect.Request[controlv1.GetStatusRequest]) (*connect.Response[controlv1.GetStatusResponse], error) {
	request := call.Msg
	if wait := min(request.GetWait().AsDuration(), maxStatusWait); wait > 0 && s.group.GetStatus().IsLeader {
		s.waitForChange(ctx, request.GetAfterChangeIndex(), wait)
	}
	var localStatus *controlv1.Status
	response, err := leaderCall[controlv1.GetStatusResponse]{
		handle: func(reply func(*controlv1.GetStatusResponse, error)) {
			var err error
			localStatus, err = s.coordinator.GetStatus(request)
			reply(&controlv1.GetStatusResponse{Status: localStatus}, err)
		},
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.GetStatusResponse], error) {
			return controlv1connect.NewOperatorServiceClient(httpClient, baseURL).GetStatus(ctx, connect.NewRequest(request))
		},
	}.serve(ctx, s)
	if err == nil && localStatus != nil && request.GetIncludeNodes() {
		s.addHealth(localStatus)
		if request.GetOnlyHealth() {
			localStatus.Nodes = nil
		}
	}
	return response, err
}

// addHealth completes a status that has its nodes. It runs outside group.Do, because it reads every node several times.
func (s *server) addHealth(status *controlv1.Status) {
	s.prober.setStates(status.GetNodes())
	health.RateWorkerSpeeds(status, s.healthLimits)
	status.Health = health.DiagnoseFleet(status, s.healthLimits)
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
	return queryLeader(ctx, s, call.Msg, controlv1connect.OperatorServiceClient.GetHistory, func() (*controlv1.GetHistoryResponse, error) {
		rollouts, err := s.coordinator.GetHistory()
		return &controlv1.GetHistoryResponse{Rollouts: rollouts}, err
	})
}

// GetAccess implements controlv1connect.OperatorServiceHandler.
func (s *server) GetAccess(ctx context.Context, call *connect.Request[controlv1.GetAccessRequest]) (*connect.Response[controlv1.GetAccessResponse], error) {
	return queryLeader(ctx, s, call.Msg, controlv1connect.OperatorServiceClient.GetAccess, func() (*controlv1.GetAccessResponse, error) {
		access, err := s.coordinator.GetAccess()
		return &controlv1.GetAccessResponse{Access: access, PendingRevocations: slices.Clone(s.coordinator.GetState().ListPendingRevocations())}, err
	})
}

// GetChanges implements controlv1connect.OperatorServiceHandler.
func (s *server) GetChanges(ctx context.Context, call *connect.Request[controlv1.GetChangesRequest]) (*connect.Response[controlv1.GetChangesResponse], error) {
	return queryLeader(ctx, s, call.Msg, controlv1connect.OperatorServiceClient.GetChanges, func() (*controlv1.GetChangesResponse, error) {
		changes, err := s.coordinator.GetChanges()
		return &controlv1.GetChangesResponse{Changes: changes}, err
	})
}

// queryLeader answers request with read on the leader, and with a call of method on a follower.
func queryLeader[Request, Response any](
	ctx context.Context, s *server, request *Request,
	method func(controlv1connect.OperatorServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	read func() (*Response, error),
) (*connect.Response[Response], error) {
	return leaderCall[Response]{
		handle: func(reply func(*Response, error)) { reply(read()) },
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[Response], error) {
			return method(controlv1connect.NewOperatorServiceClient(httpClient, baseURL), ctx, connect.NewRequest(request))
		},
	}.serve(ctx, s)
}
