package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// WatchDesiredState calls onChange with each newer desired state, registry
// included, until ctx ends. It then returns nil.
func (c *Client) WatchDesiredState(ctx context.Context, onChange func(*controlv1.DesiredState)) error {
	var logIndex uint64
	c.WatchControls(ctx, func(update *controlv1.WatchResponse) {
		if desired := update.GetDesiredState(); desired.GetLogIndex() > logIndex {
			logIndex = desired.GetLogIndex()
			onChange(desired)
		}
	})
	return nil
}

// GetDesiredState returns the state of the first control node that responds. It
// can be older than one that the caller has seen.
func (c *Client) GetDesiredState(ctx context.Context) (*controlv1.DesiredState, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var desired *controlv1.DesiredState
	c.WatchControls(ctx, func(update *controlv1.WatchResponse) {
		if desired = controlapi.MergeDesiredState(desired, update.GetDesiredState()); desired != nil {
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
	var streams sync.WaitGroup
	defer streams.Wait()
	updates := make(chan *controlv1.WatchResponse)
	cancelStreams := map[core.Member]context.CancelFunc{}
	var registryIndex uint64
	for {
		controls, _ := c.listControls()
		for control, cancelStream := range cancelStreams {
			if !slices.Contains(controls, control) {
				cancelStream()
				delete(cancelStreams, control)
			}
		}
		for _, control := range controls {
			if cancelStreams[control] == nil {
				streamContext, cancelStream := context.WithCancel(ctx)
				cancelStreams[control] = cancelStream
				streams.Go(func() { c.watchControl(streamContext, control, updates) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-c.controlAdded:
		case update := <-updates:
			if registry := update.GetDesiredState().GetRegistry(); registry.GetLogIndex() > registryIndex {
				registryIndex = registry.GetLogIndex()
				c.setControls(controlapi.ListMembers(registry, core.RoleControl))
			}
			onUpdate(update)
		}
	}
}

// watchControl sends control's messages, registry included, to updates. It reconnects until ctx ends.
func (c *Client) watchControl(ctx context.Context, control core.Member, updates chan<- *controlv1.WatchResponse) {
	service := controlv1connect.NewNodeServiceClient(c.dialer.HTTPClient(control))
	retry := backoff.Backoff{Min: 100 * time.Millisecond, Max: time.Second}
	var registry *controlv1.Registry
	for ; ctx.Err() == nil; _ = retry.Wait(ctx) {
		request := &controlv1.WatchRequest{RegistryIndex: registry.GetLogIndex(), Binary: controlapi.EncodeBinary(core.GetBinary())}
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
				registry = cmp.Or(desired.Registry, registry)
				desired.Registry = registry
			} else if stream.Msg().GetLeader() != "" && c.OnRecovery != nil {
				c.OnRecovery()
			}
			wakeup.SendUnlessDone(ctx, updates, stream.Msg())
		}
		_ = stream.Close()
	}
}
