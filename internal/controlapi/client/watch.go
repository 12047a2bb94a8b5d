package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// pollRetryDelay gives a poll one more attempt at a control node that refuses. Each of thousands of workers polls every node of a group that is starting.
const pollRetryDelay = 3 * time.Second

// WatchDesiredState calls onChange with each desired state that is newer or from another
// history, such as that of a new fleet, until ctx ends. It then returns nil. Each state has its registry.
func (c *Client) WatchDesiredState(ctx context.Context, onChange func(*controlv1.DesiredState)) error {
	var latest *controlv1.DesiredState
	c.WatchControls(ctx, func(update *controlv1.WatchResponse) {
		if desired := update.GetDesiredState(); replacesState(desired, latest) {
			latest = desired
			onChange(desired)
		}
	})
	return nil
}

// replacesState is false if desired is absent, or merely a delayed message.
func replacesState(desired, latest *controlv1.DesiredState) bool {
	return desired != nil && !controlapi.IsAncestor(controlapi.GetPosition(nil, desired), latest)
}

// mayLackEntries reports whether desired follows a later recovery than latest, or comes from a log that lacks latest.
func mayLackEntries(desired, latest *controlv1.DesiredState) bool {
	return desired.GetLineage().GetRecoveryIndex() > latest.GetLineage().GetRecoveryIndex() || !controlapi.IsAncestor(controlapi.GetPosition(nil, latest), desired)
}

// GetLatestDesiredState returns a state that has every change which the group confirmed before the call.
func (c *Client) GetLatestDesiredState(ctx context.Context) (*controlv1.DesiredState, error) {
	status, err := c.GetStatus(ctx, &controlv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	return c.waitForDesiredState(ctx, status.GetChangeIndex(), 0)
}

// GetDesiredState returns the state of the first control node that responds. It
// can be older than one that the caller has seen.
func (c *Client) GetDesiredState(ctx context.Context) (*controlv1.DesiredState, error) {
	return c.waitForDesiredState(ctx, 0, 0)
}

// PollDesiredState is GetDesiredState for thousands of callers. Every control node gets the epoch record, but they
// answer in turns, in a random order, so that normally only one sends its registry.
func (c *Client) PollDesiredState(ctx context.Context) (*controlv1.DesiredState, error) {
	return c.waitForDesiredState(ctx, 0, hedgeDelay)
}

func (c *Client) waitForDesiredState(ctx context.Context, minLogIndex uint64, answerSpacing time.Duration) (*controlv1.DesiredState, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var desired *controlv1.DesiredState
	c.watchControls(ctx, answerSpacing, func(update *controlv1.WatchResponse) {
		if state := update.GetDesiredState(); state != nil && state.GetLogIndex() >= minLogIndex {
			desired = controlapi.MergeDesiredState(desired, state)
			cancel()
		}
	})
	if desired == nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	return desired, nil
}

// WatchControls keeps a stream open to every control node until ctx ends, so
// that no failure delays a change. It calls onUpdate on the caller's goroutine.
func (c *Client) WatchControls(ctx context.Context, onUpdate func(*controlv1.WatchResponse)) {
	c.watchControls(ctx, 0, onUpdate)
}

// watchControls has each control node delay its first message by another multiple of answerSpacing.
func (c *Client) watchControls(ctx context.Context, answerSpacing time.Duration, onUpdate func(*controlv1.WatchResponse)) {
	var streams sync.WaitGroup
	defer streams.Wait()
	updates := make(chan *controlv1.WatchResponse)
	cancelStreams := map[core.Member]context.CancelFunc{}
	var latest *controlv1.DesiredState
	retry := backoff.Backoff{Min: 100 * time.Millisecond, Max: time.Second}
	if answerSpacing > 0 {
		retry = backoff.Backoff{Min: pollRetryDelay, Max: pollRetryDelay}
	}
	for {
		controls, _ := c.listControls()
		for control, cancelStream := range cancelStreams {
			if !slices.Contains(controls, control) {
				cancelStream()
				delete(cancelStreams, control)
			}
		}
		for turn, index := range rand.Perm(len(controls)) {
			if control := controls[index]; cancelStreams[control] == nil {
				streamContext, cancelStream := context.WithCancel(ctx)
				cancelStreams[control] = cancelStream
				streams.Go(func() { c.watchControl(streamContext, control, time.Duration(turn)*answerSpacing, retry, updates) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-c.controlAdded:
		case update := <-updates:
			if desired := update.GetDesiredState(); replacesState(desired, latest) {
				if registry := desired.GetRegistry(); registry.GetLogIndex() != latest.GetRegistry().GetLogIndex() {
					c.setControls(controlapi.ListMembers(registry, core.RoleControl), core.NodeName(update.GetLeader()))
				}
				if latest != nil && mayLackEntries(desired, latest) && c.OnRecovery != nil {
					c.OnRecovery()
				}
				latest = desired
			}
			onUpdate(update)
		}
	}
}

// watchControl sends control's messages, registry included, to updates. It reconnects until ctx ends.
func (c *Client) watchControl(ctx context.Context, control core.Member, answerDelay time.Duration, retry backoff.Backoff, updates chan<- *controlv1.WatchResponse) {
	service := controlv1connect.NewNodeServiceClient(c.dialer.HTTPClient(control))
	for ; ctx.Err() == nil; _ = retry.Wait(ctx) {
		// Each stream begins with a registry, because the node may have returned with another history.
		var registry *controlv1.Registry
		request := &controlv1.WatchRequest{Binary: controlapi.EncodeBinary(core.GetBinary()), AnswerDelayMilliseconds: uint32(answerDelay.Milliseconds())}
		if c.GetEpochRecord != nil {
			request.EpochRecord = c.GetEpochRecord()
		}
		stream, err := service.Watch(ctx, connect.NewRequest(request))
		if err != nil {
			continue
		}
		for stream.Receive() {
			retry.Reset()
			if desired := stream.Msg().GetDesiredState(); desired != nil {
				if registrydelta.Expand(desired, registry) != nil {
					break
				}
				registry = desired.GetRegistry()
			} else if stream.Msg().GetLeader() != "" && c.OnRecovery != nil {
				c.OnRecovery()
			}
			wakeup.SendUnlessDone(ctx, updates, stream.Msg())
		}
		_ = stream.Close()
	}
}
