// Package overview reads the fleet's status and health for an operator, also
// while the control group has no leader.
package overview

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// memberQueryDelay is how long the leader has before each control node is asked for its own state.
	memberQueryDelay   = 1500 * time.Millisecond
	memberQueryTimeout = 3 * time.Second
	// electionTimeout is how long a reachable majority may lack a leader before that is reported.
	electionTimeout = 8 * time.Second
)

// NoLeaderError reports that no leader answered, and why.
type NoLeaderError struct {
	Problem *controlv1.Problem
	// Outage is nil if no router answered either.
	Outage *controlv1.Outage
}

func (e NoLeaderError) Error() string {
	return "no leader answered, so the fleet's figures are unknown"
}

// Reader is safe for concurrent use.
type Reader struct {
	*client.Client
	members consensus.Client
	routers []core.Member
}

// NewReader returns a Reader that contacts controls, and routers if those have no leader.
func NewReader(dialer *transport.Dialer, controls, routers []core.Member) *Reader {
	return &Reader{client.New(dialer, controls), consensus.Client{Dialer: dialer, Controls: controls}, routers}
}

// GetOverview returns the status with its nodes and health. Without a quorum it
// returns a NoLeaderError within seconds, where other calls wait for an election.
func (r *Reader) GetOverview(ctx context.Context) (*controlv1.Status, error) {
	return r.fetchOverview(ctx, false)
}

// GetSummary is GetOverview without the nodes.
func (r *Reader) GetSummary(ctx context.Context) (*controlv1.Status, error) {
	status, err := r.fetchOverview(ctx, true)
	if err == nil {
		status.Nodes = nil // A leader below cluster version 6 sends them.
	}
	return status, err
}

func (r *Reader) fetchOverview(ctx context.Context, onlyHealth bool) (*controlv1.Status, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(r.waitForDiagnosis(ctx)) }()
	status, err := r.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true, IncludeEstimates: true, OnlyHealth: onlyHealth})
	if err != nil {
		if diagnosis, isDiagnosed := errors.AsType[NoLeaderError](context.Cause(ctx)); isDiagnosed {
			return nil, diagnosis
		}
		return nil, err
	}
	return status, nil
}

// waitForDiagnosis returns a NoLeaderError once no answer can be expected, or the error of ctx.
func (r *Reader) waitForDiagnosis(ctx context.Context) error {
	for start := time.Now(); ; {
		if err := backoff.Sleep(ctx, memberQueryDelay); err != nil {
			return err
		}
		queryContext, cancel := context.WithTimeout(ctx, memberQueryTimeout)
		members := r.members.ListStatuses(queryContext)
		cancel()
		if problem := DiagnoseMembers(members); problem != nil && (!health.CanHaveQuorum(convertMembers(members)) || time.Since(start) >= electionTimeout) {
			return r.newNoLeaderError(ctx, problem)
		}
	}
}

// DiagnoseMembers returns why the control group has no leader and what to do, or nil if a member knows one.
func DiagnoseMembers(members []consensus.NodeStatus) *controlv1.Problem {
	votingCount, emptyCount, emptyVoterCount, isInconclusive := 0, 0, 0, false
	for _, member := range members {
		// The cluster file can list replaced nodes, so a minority of them can know a leader.
		if member.Leader != "" {
			return nil
		}
		switch {
		case member.Phase == consensus.PhaseVoting:
			votingCount++
		case member.Phase == consensus.PhaseJoining && member.LastPosition.Index == 0:
			emptyCount++
			if isListedAsVoter(members, member.Node.Name) {
				emptyVoterCount++
			}
		case member.Phase == consensus.PhaseUnreachable || member.Phase == consensus.PhaseOverriding:
			isInconclusive = true
		}
	}
	// Exactly half can also be the new nodes of a replacement, which the voters do not need.
	if !isInconclusive && (2*emptyCount > len(members) || emptyVoterCount > 0 && 2*emptyVoterCount == len(members)) {
		return health.DiagnoseLostLogs(emptyCount, len(members))
	}
	return health.DiagnoseMissingLeader(convertMembers(members), 2*votingCount <= len(members))
}

func isListedAsVoter(members []consensus.NodeStatus, name core.NodeName) bool {
	return slices.ContainsFunc(members, func(status consensus.NodeStatus) bool {
		return slices.ContainsFunc(status.Members, func(member consensus.Member) bool { return member.IsVoter && member.Name == name })
	})
}

func convertMembers(members []consensus.NodeStatus) []*controlv1.NodeStatus {
	controls := make([]*controlv1.NodeStatus, len(members))
	for index, member := range members {
		state, reason := controlv1.NodeState_NODE_STATE_NOT_READY, ""
		if member.Phase == consensus.PhaseUnreachable {
			state, reason = controlv1.NodeState_NODE_STATE_UNREACHABLE, member.Reason
		}
		controls[index] = &controlv1.NodeStatus{Name: string(member.Node.Name), Site: string(member.Node.Site)}
		controlapi.SetNodeState(controls[index], state, reason)
	}
	return controls
}
