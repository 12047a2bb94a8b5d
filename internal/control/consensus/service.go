package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
	"github.com/gulmora/gulmora/internal/gen/consensusv1/consensusv1connect"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// quorumService implements the operator's calls to one member.
type quorumService struct {
	group *Group
}

func registerQuorumService(server *transport.Server, group *Group) {
	pattern, handler := consensusv1connect.NewQuorumServiceHandler(quorumService{group}, connect.WithReadMaxBytes(MaxSnapshotBytes))
	server.HandleHTTP(pattern, []core.Role{core.RoleOperator}, handler)
	server.HandleHTTP(consensusv1connect.QuorumServiceGetMemberStatusProcedure, core.ListViewerRoles(), handler)
}

func (s quorumService) GetMemberStatus(context.Context, *connect.Request[consensusv1.GetMemberStatusRequest]) (*connect.Response[consensusv1.GetMemberStatusResponse], error) {
	status := s.group.GetStatus()
	response := encodeStatus(status)
	for _, control := range status.otherControls {
		for _, candidate := range s.group.network.listCandidates(control) {
			response.OtherControls = append(response.OtherControls, buildMember(candidate, 0, false))
		}
	}
	return connect.NewResponse(response), nil
}

func (s quorumService) CreateBackup(ctx context.Context, _ *connect.Request[consensusv1.CreateBackupRequest]) (*connect.Response[consensusv1.CreateBackupResponse], error) {
	if s.group.CheckBackup != nil {
		if err := s.group.CheckBackup(ctx); err != nil {
			return nil, err
		}
	}
	response := &consensusv1.CreateBackupResponse{}
	err := s.callReplica(ctx, func(replica *Replica) (err error) {
		response.Backup, err = replica.EncodeBackup()
		return err
	})
	return connect.NewResponse(response), err
}

func (s quorumService) Override(ctx context.Context, call *connect.Request[consensusv1.OverrideRequest]) (*connect.Response[consensusv1.OverrideResponse], error) {
	caller := transport.PeerFromContext(ctx)
	request := OverrideRequest{Requester: Requester{Name: caller.Name, CredentialGeneration: caller.Generation}, Backup: call.Msg.GetBackup()}
	for _, control := range call.Msg.GetReachableControls() {
		request.ReachableControls = append(request.ReachableControls, core.NodeName(control))
	}
	if s.group.CheckOverride != nil {
		if err := s.group.CheckOverride(ctx, request.Backup); err != nil {
			return nil, err
		}
	}
	generation, err := s.startOverride(ctx, request)
	if err != nil {
		return nil, err
	}
	for status := s.group.GetStatus(); status.Generation != generation || !status.IsLeader; status = s.group.GetStatus() {
		if status.Generation >= generation && status.Phase == PhaseJoining {
			return nil, connect.NewError(connect.CodeAborted, errors.New("a control node stopped answering during the override: run the command again"))
		}
		if err := backoff.Sleep(ctx, TickInterval); err != nil {
			return nil, connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("%s: %w", status.Reason, err))
		}
	}
	return connect.NewResponse(&consensusv1.OverrideResponse{Generation: generation}), nil
}

// startOverride repeats request while an election may be in progress, or a control node may have just started.
func (s quorumService) startOverride(ctx context.Context, request OverrideRequest) (generation uint64, err error) {
	for start := time.Now(); ; {
		err = s.callReplica(ctx, func(replica *Replica) error {
			err := replica.Override(request)
			if err == nil && s.group.OnOverride != nil {
				s.group.OnOverride(request.Requester.Name, len(request.Backup) > 0)
			}
			generation = replica.GetStatus().Generation
			return err
		})
		isTemporary := errors.Is(err, ErrOverrideTooEarly) || errors.Is(err, errControlSilent) && time.Since(start) < s.group.config.getReportLifetime()
		if !isTemporary || backoff.Sleep(ctx, TickInterval) != nil {
			return generation, err
		}
	}
}

// callReplica runs call on the group's goroutine, and gives its error a Connect code.
func (s quorumService) callReplica(ctx context.Context, call func(*Replica) error) error {
	var callError error
	if err := s.group.Do(ctx, func() { callError = call(s.group.replica) }); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	if callError != nil {
		return connect.NewError(connect.CodeFailedPrecondition, callError)
	}
	return nil
}

func encodeStatus(status Status) *consensusv1.GetMemberStatusResponse {
	response := &consensusv1.GetMemberStatusResponse{
		Phase:        string(status.Phase),
		Reason:       status.Reason,
		Generation:   status.Generation,
		RaftId:       status.RaftID,
		Term:         status.Term,
		Leader:       string(status.Leader),
		IsLeader:     status.IsLeader,
		AppliedIndex: status.AppliedIndex,
		LastPosition: encodeLogPosition(status.LastPosition),
	}
	for _, member := range status.Members {
		response.Members = append(response.Members, buildMember(core.Member{Name: member.Name}, member.RaftID, member.IsVoter))
	}
	return response
}

func decodeStatus(response *consensusv1.GetMemberStatusResponse) Status {
	return Status{
		Leadership:   Leadership{Term: response.GetTerm(), Leader: core.NodeName(response.GetLeader()), IsLeader: response.GetIsLeader()},
		Phase:        Phase(response.GetPhase()),
		Reason:       response.GetReason(),
		Generation:   response.GetGeneration(),
		RaftID:       response.GetRaftId(),
		AppliedIndex: response.GetAppliedIndex(),
		LastPosition: decodeLogPosition(response.GetLastPosition()),
		Members:      decodeMembers(response.GetMembers()),
	}
}
