package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
	"github.com/gulmora/gulmora/internal/gen/consensusv1/consensusv1connect"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

const (
	statusTimeout = 5 * time.Second
	// backupLeaderTimeout covers a start-up poll, an election and the routers' first reports.
	backupLeaderTimeout = 15 * time.Second
	backupRetryInterval = 250 * time.Millisecond
	removalPollInterval = 250 * time.Millisecond
)

// PhaseUnreachable is the phase that a Client reports for a node that did not answer, and that a blocked node reports.
const PhaseUnreachable Phase = "unreachable"

// Client is the operator's side of the quorum service.
type Client struct {
	Dialer   *transport.Dialer
	Controls []core.Member
	// Routers are asked before an override without a leader. The overriding node may reach or know fewer of them.
	Routers []core.Member
}

// NodeStatus is the answer of one control node.
type NodeStatus struct {
	Node core.Member `json:"node"`
	Status
	// isDenied means that the node runs, and refuses the caller's certificate.
	isDenied bool
}

// ListStatuses asks each of c.Controls for its status, and each further control node that an answer names:
// the operator's cluster file can be older than a replacement. The result has one entry for each name.
func (c Client) ListStatuses(ctx context.Context) []NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var statuses []NodeStatus
	answers, isAsked, pendingCount := make(chan NodeStatus), map[core.Member]bool{}, 0
	findIndex := func(name core.NodeName) int {
		return slices.IndexFunc(statuses, func(status NodeStatus) bool { return status.Node.Name == name })
	}
	askControls := func(controls []core.Member) {
		for _, control := range controls {
			index := findIndex(control.Name)
			if index < 0 {
				statuses = append(statuses, NodeStatus{Node: control})
			} else if isAsked[control] || statuses[index].hasAnswered() {
				continue
			}
			isAsked[control] = true
			pendingCount++
			go func() { answers <- c.fetchStatus(ctx, control) }()
		}
	}
	askControls(c.Controls)
	for ; pendingCount > 0; pendingCount-- {
		answer := <-answers
		if index := findIndex(answer.Node.Name); statuses[index].Phase == "" || answer.hasAnswered() {
			statuses[index] = answer
		}
		askControls(answer.otherControls)
	}
	return statuses
}

// WaitForRemoval returns once a leader's membership has none of names, which the registry must already lack.
func (c Client) WaitForRemoval(ctx context.Context, names []core.NodeName) error {
	isRemoved := func(status NodeStatus) bool {
		return status.IsLeader && !slices.ContainsFunc(status.Members, func(member Member) bool { return slices.Contains(names, member.Name) })
	}
	for !slices.ContainsFunc(c.ListStatuses(ctx), isRemoved) {
		if err := backoff.Sleep(ctx, removalPollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (s NodeStatus) hasAnswered() bool {
	return s.isDenied || s.Phase != "" && s.Phase != PhaseUnreachable
}

func (c Client) fetchStatus(ctx context.Context, control core.Member) NodeStatus {
	response, err := c.connectTo(control).GetMemberStatus(ctx, connect.NewRequest(&consensusv1.GetMemberStatusRequest{}))
	if err != nil {
		return NodeStatus{Node: control, Status: Status{Phase: PhaseUnreachable, Reason: err.Error()}, isDenied: connect.CodeOf(err) == connect.CodePermissionDenied}
	}
	status := decodeStatus(response.Msg)
	for _, other := range response.Msg.GetOtherControls() {
		status.otherControls = append(status.otherControls, decodeControl(other))
	}
	return NodeStatus{Node: control, Status: status}
}

// CreateBackup returns a backup from the reachable node that has applied the most. Only a leader can
// tell whether the group has lost its history, so the call first waits for one if a majority is reachable.
func (c Client) CreateBackup(ctx context.Context) (backup []byte, source core.NodeName, err error) {
	for start := time.Now(); ; {
		reachable, err := c.listReachable(ctx)
		if err != nil {
			return nil, "", err
		}
		mayWait := time.Since(start) < backupLeaderTimeout
		hasLeader := slices.ContainsFunc(reachable, func(status NodeStatus) bool { return status.Leader != "" })
		if hasLeader {
			reachable = slices.DeleteFunc(reachable, func(status NodeStatus) bool { return status.Leader == "" })
		}
		if hasLeader || !mayWait || 2*len(reachable) <= len(c.Controls) {
			newest := slices.MaxFunc(reachable, func(a, b NodeStatus) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) }).Node
			response, err := c.connectTo(newest).CreateBackup(ctx, connect.NewRequest(&consensusv1.CreateBackupRequest{}))
			if err == nil {
				return response.Msg.GetBackup(), newest.Name, nil
			}
			if !mayWait || connect.CodeOf(err) != connect.CodeUnavailable {
				return nil, "", fmt.Errorf("back up %s: %w", newest.Name, err)
			}
		}
		if err := backoff.Sleep(ctx, backupRetryInterval); err != nil {
			return nil, "", err
		}
	}
}

// Override calls Replica.Override on the leader or else the reachable node with the newest log, and
// returns that node's name once it leads. backup may be nil.
func (c Client) Override(ctx context.Context, backup []byte) (leader core.NodeName, err error) {
	reachable, err := c.listReachable(ctx)
	if err != nil {
		return "", err
	}
	newest := slices.MaxFunc(reachable, func(a, b NodeStatus) int { return a.LastPosition.Compare(b.LastPosition) }).Node
	if index := slices.IndexFunc(reachable, func(status NodeStatus) bool { return status.IsLeader }); index >= 0 {
		newest = reachable[index].Node
	}
	request := &consensusv1.OverrideRequest{Backup: backup}
	// The chosen node may be partitioned from a leader that the operator can reach.
	for _, status := range reachable {
		request.ReachableControls = append(request.ReachableControls, string(status.Node.Name))
		if status.Leader != "" && status.Leader != newest.Name {
			return "", fmt.Errorf("control node %s reports leader %s, so the quorum is not lost", status.Node.Name, status.Leader)
		}
	}
	if !slices.ContainsFunc(reachable, func(status NodeStatus) bool { return status.Leader != "" }) {
		if err := node.CheckGrantsEnded(ctx, c.Dialer, c.Routers); err != nil {
			return "", err
		}
	}
	if _, err := c.connectTo(newest).Override(ctx, connect.NewRequest(request)); err != nil {
		return "", fmt.Errorf("override on %s: %w", newest.Name, err)
	}
	return newest.Name, nil
}

func (c Client) listReachable(ctx context.Context) ([]NodeStatus, error) {
	var reachable []NodeStatus
	failures := []error{fmt.Errorf("none of %d control nodes answered", len(c.Controls))}
	for _, status := range c.ListStatuses(ctx) {
		if status.isDenied {
			return nil, fmt.Errorf("control node %s: %s", status.Node.Name, status.Reason)
		}
		if status.Phase == PhaseUnreachable {
			failures = append(failures, errors.New(status.Reason))
		} else {
			reachable = append(reachable, status)
		}
	}
	if len(reachable) == 0 {
		return nil, errors.Join(failures...)
	}
	return reachable, nil
}

func (c Client) connectTo(control core.Member) consensusv1connect.QuorumServiceClient {
	httpClient, baseURL := c.Dialer.HTTPClient(control)
	return consensusv1connect.NewQuorumServiceClient(httpClient, baseURL, connect.WithReadMaxBytes(MaxSnapshotBytes))
}
