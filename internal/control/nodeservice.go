package control

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// maxRenewalBytes limits the logged part of a renewal, which normally has under 200 bytes.
const maxRenewalBytes = 1024

const releaseDelayCheckInterval = 250 * time.Millisecond

// Renew implements controlv1connect.NodeServiceHandler.
func (s *server) Renew(ctx context.Context, call *connect.Request[controlv1.RenewRequest]) (*connect.Response[controlv1.RenewResponse], error) {
	request, renewal := call.Msg, call.Msg.GetRenewal()
	if size := proto.Size(renewal); renewal.GetIncarnation() == 0 || size > maxRenewalBytes {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("renewal has incarnation %d and %d bytes, expected a nonzero incarnation and at most %d bytes", renewal.GetIncarnation(), size, maxRenewalBytes))
	}
	if !isForwarded(ctx) {
		renewal.Router = string(transport.PeerFromContext(ctx).Name)
	}
	start := time.Now()
	response, err := leaderCall[controlv1.RenewResponse]{
		handle: func(reply func(*controlv1.RenewResponse, error)) { s.coordinator.Renew(request, reply) },
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.RenewResponse], error) {
			return controlv1connect.NewNodeServiceClient(httpClient, baseURL, controlapi.WithRequestCompression()).Renew(ctx, connect.NewRequest(request))
		},
	}.serve(ctx, s)
	if err == nil {
		s.renewalSeconds.Observe(time.Since(start).Seconds())
		s.renewalBytes.Add(float64(proto.Size(request) + proto.Size(response.Msg)))
	}
	return response, err
}

// Watch implements controlv1connect.NodeServiceHandler. A node that has not
// caught up refuses, because a caller that has just started would accept its old state.
func (s *server) Watch(ctx context.Context, call *connect.Request[controlv1.WatchRequest], stream *connect.ServerStream[controlv1.WatchResponse]) error {
	if err := s.group.CheckReady(); err != nil {
		return toConnectError(err)
	}
	peer, registryIndex := transport.PeerFromContext(ctx), call.Msg.GetRegistryIndex()
	for {
		var response *controlv1.WatchResponse
		var changed <-chan struct{}
		err := s.group.Do(ctx, func() {
			if peer.Role.IsNode() {
				s.coordinator.RecordWatch(peer.Name, call.Msg)
			}
			response, changed = s.coordinator.NewWatchResponse(peer.Site, registryIndex), s.changes.subscribe()
		})
		if err != nil {
			return toConnectError(err)
		}
		if err := s.node.Credentials.CheckRevocation(peer); err != nil {
			return connect.NewError(connect.CodePermissionDenied, err)
		}
		if registry := response.GetDesiredState().GetRegistry(); registry != nil {
			registryIndex = registry.GetLogIndex()
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		if err := s.waitForUpdate(ctx, stream, response.GetDesiredState().GetPhase(), changed); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// waitForUpdate returns when changed is closed or ctx ends. Meanwhile it tells the
// watcher whenever a slow disk delays an early activation, so that routers keep their queues.
func (s *server) waitForUpdate(ctx context.Context, stream *connect.ServerStream[controlv1.WatchResponse], phase controlv1.CutoverPhase, changed <-chan struct{}) (err error) {
	var ticks <-chan time.Time
	if phase == controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING {
		ticks = time.Tick(releaseDelayCheckInterval)
	}
	for err == nil {
		select {
		case <-ticks:
			if s.group.IsInSlowWrite() && s.group.GetStatus().Leader != "" {
				err = stream.Send(&controlv1.WatchResponse{IsReleaseDelayed: true})
			}
		case <-changed:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	return err
}
