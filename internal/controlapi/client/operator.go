package client

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// progressInterval is the longest time between two progress callbacks of WaitForRollout.
const progressInterval = 500 * time.Millisecond

// Execute applies command at most once, however often it is retried. It sets a
// random idempotency key if command has none. Rollout commands return their rollout.
func (c *Client) Execute(ctx context.Context, command *controlv1.Command) (*controlv1.Rollout, error) {
	if err := c.checkRequirement(ctx, command); err != nil {
		return nil, err
	}
	if command.IdempotencyKey == "" {
		command.IdempotencyKey = rand.Text()
	}
	response, err := callOperator(ctx, c, 0, controlv1connect.OperatorServiceClient.Execute, &controlv1.ExecuteRequest{Command: command})
	return response.GetRollout(), err
}

// checkRequirement refuses command itself, because a leader of an earlier release ignores the fields that it does not know.
func (c *Client) checkRequirement(ctx context.Context, command *controlv1.Command) error {
	requirement := controlapi.GetRequirement(command)
	if requirement.ClusterVersion == 0 {
		return nil
	}
	status, err := c.GetStatus(ctx, &controlv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	if err := requirement.Check(status.GetClusterVersion()); err != nil {
		return RejectionError{connect.NewError(connect.CodeFailedPrecondition, err)}
	}
	return nil
}

// GetStatus returns the leader's view of the fleet.
func (c *Client) GetStatus(ctx context.Context, request *controlv1.GetStatusRequest) (*controlv1.Status, error) {
	response, err := callOperator(ctx, c, request.GetWait().AsDuration(), controlv1connect.OperatorServiceClient.GetStatus, request)
	return response.GetStatus(), err
}

// GetHistory returns the recent rollouts, oldest first.
func (c *Client) GetHistory(ctx context.Context) ([]*controlv1.Rollout, error) {
	response, err := callOperator(ctx, c, 0, controlv1connect.OperatorServiceClient.GetHistory, &controlv1.GetHistoryRequest{})
	return response.GetRollouts(), err
}

func callOperator[Request, Response any](
	ctx context.Context, client *Client, serverWait time.Duration,
	method func(controlv1connect.OperatorServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	request *Request,
) (*Response, error) {
	return callWithRetry(ctx, client, serverWait, func(ctx context.Context, httpClient connect.HTTPClient, baseURL string) (*connect.Response[Response], error) {
		return method(controlv1connect.NewOperatorServiceClient(httpClient, baseURL), ctx, connect.NewRequest(request))
	})
}

// WaitForRollout returns the rollout once it is active, aborted or staged. It outlasts any outage
// of the control group, and follows a rollout that a recovery resumes. onProgress may be nil.
func (c *Client) WaitForRollout(ctx context.Context, rolloutID uint64, onProgress func(*controlv1.Status)) (*controlv1.Rollout, error) {
	var changeIndex uint64
	for {
		status, err := c.GetStatus(ctx, &controlv1.GetStatusRequest{RolloutId: rolloutID, AfterChangeIndex: changeIndex, Wait: durationpb.New(progressInterval)})
		if errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
			continue
		}
		if err != nil {
			return nil, err
		}
		if onProgress != nil {
			onProgress(status)
		}
		if rollout := status.GetRollout(); status.GetRecovery() == "" && (rollout.GetEnded() != nil || rollout.GetStaged()) {
			return rollout, nil
		}
		changeIndex = status.GetChangeIndex()
	}
}

// StartRollout stages version and then commits it. options may be nil.
func (c *Client) StartRollout(ctx context.Context, version core.VersionName, options *controlv1.RolloutOptions) (*controlv1.Rollout, error) {
	start := &controlv1.StartRollout{Version: string(version), Options: options}
	return c.Execute(ctx, &controlv1.Command{Operation: &controlv1.Command_StartRollout{StartRollout: start}})
}

// UndoRollout rolls back to version, or to the previous version if that is empty.
func (c *Client) UndoRollout(ctx context.Context, version core.VersionName, options *controlv1.RolloutOptions) (*controlv1.Rollout, error) {
	undo := &controlv1.UndoRollout{Version: string(version), Options: options}
	return c.Execute(ctx, &controlv1.Command{Operation: &controlv1.Command_UndoRollout{UndoRollout: undo}})
}

// PromoteRollout lets the staging rollout commit.
func (c *Client) PromoteRollout(ctx context.Context, promote *controlv1.PromoteRollout) (*controlv1.Rollout, error) {
	return c.Execute(ctx, &controlv1.Command{Operation: &controlv1.Command_PromoteRollout{PromoteRollout: promote}})
}

// PauseRollout defers the remaining waves of the rollout in progress.
func (c *Client) PauseRollout(ctx context.Context) (*controlv1.Rollout, error) {
	return c.Execute(ctx, &controlv1.Command{Operation: &controlv1.Command_PauseRollout{PauseRollout: &controlv1.PauseRollout{}}})
}

// ResumeRollout ends a pause.
func (c *Client) ResumeRollout(ctx context.Context) (*controlv1.Rollout, error) {
	return c.Execute(ctx, &controlv1.Command{Operation: &controlv1.Command_ResumeRollout{ResumeRollout: &controlv1.ResumeRollout{}}})
}

// AbortRollout ends the staging rollout. reason may be empty.
func (c *Client) AbortRollout(ctx context.Context, reason string) (*controlv1.Rollout, error) {
	abort := &controlv1.AbortRollout{Reason: reason}
	return c.Execute(ctx, &controlv1.Command{Operation: &controlv1.Command_AbortRollout{AbortRollout: abort}})
}

// RegisterVersion binds name to a manifest that the origins have stored.
func (c *Client) RegisterVersion(ctx context.Context, name core.VersionName, digest core.Digest, sizeBytes int64) error {
	register := &controlv1.RegisterVersion{Version: &controlv1.Version{Name: string(name), Digest: digest[:], SizeBytes: sizeBytes}}
	return c.changeRegistry(ctx, &controlv1.Command{Operation: &controlv1.Command_RegisterVersion{RegisterVersion: register}})
}

// RemoveVersion unregisters a version, which the origins then delete.
func (c *Client) RemoveVersion(ctx context.Context, name core.VersionName) error {
	remove := &controlv1.RemoveVersion{Name: string(name)}
	return c.changeRegistry(ctx, &controlv1.Command{Operation: &controlv1.Command_RemoveVersion{RemoveVersion: remove}})
}

// RecordRemoval enters the deletion of an unregistered version in the audit log. It fails if the digest is registered.
func (c *Client) RecordRemoval(ctx context.Context, digest core.Digest) error {
	remove := &controlv1.RemoveVersion{Digest: digest[:]}
	return c.changeRegistry(ctx, &controlv1.Command{Operation: &controlv1.Command_RemoveVersion{RemoveVersion: remove}})
}

// AddNodes registers all of members or none.
func (c *Client) AddNodes(ctx context.Context, members []core.Member) error {
	add := &controlv1.AddNodes{Members: controlapi.EncodeMembers(members)}
	return c.changeRegistry(ctx, &controlv1.Command{Operation: &controlv1.Command_AddNodes{AddNodes: add}})
}

// RemoveNode unregisters a node of any role.
func (c *Client) RemoveNode(ctx context.Context, name core.NodeName) error {
	remove := &controlv1.RemoveNode{Name: string(name)}
	return c.changeRegistry(ctx, &controlv1.Command{Operation: &controlv1.Command_RemoveNode{RemoveNode: remove}})
}

func (c *Client) changeRegistry(ctx context.Context, command *controlv1.Command) error {
	_, err := c.Execute(ctx, command)
	return err
}
