package control

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/controlapi/workerview"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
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
		if registrydelta.IsSupported(renewal.GetClusterVersion()) {
			response.Msg.DesiredState = s.registries.Compress(response.Msg.GetDesiredState(), request.GetRegistryIndex())
		}
		s.renewalSeconds.Observe(time.Since(start).Seconds())
		s.renewalBytes.Add(float64(proto.Size(request) + proto.Size(response.Msg)))
	}
	return response, err
}

// Watch implements controlv1connect.NodeServiceHandler. A node that has not
// caught up refuses, because a caller that has just started would accept its old state.
//
// After the first state it also reports slow writes, so that routers keep their queues during an early
// activation. It does so in every phase, because the activation's own entry may wait for such a write.
func (s *server) Watch(ctx context.Context, call *connect.Request[controlv1.WatchRequest], stream *connect.ServerStream[controlv1.WatchResponse]) (err error) {
	if err = s.group.CheckReady(); err != nil {
		return toConnectError(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	updates, ended := make(chan *controlv1.WatchResponse), make(chan error, 1)
	go func() { ended <- s.produceUpdates(ctx, call.Msg, updates) }()
	var ticks <-chan time.Time
	for err == nil {
		select {
		case update := <-updates:
			err, ticks = stream.Send(update), time.Tick(releaseDelayCheckInterval)
		case <-ticks:
			if s.group.IsInSlowWrite() && s.group.GetStatus().Leader != "" {
				err = stream.Send(&controlv1.WatchResponse{IsReleaseDelayed: true})
			}
		case err = <-ended:
			return err
		}
	}
	return err
}

// produceUpdates sends the current state and each change to updates, until ctx ends. It blocks during writes to disk.
func (s *server) produceUpdates(ctx context.Context, request *controlv1.WatchRequest, updates chan<- *controlv1.WatchResponse) error {
	peer, registryIndex := transport.PeerFromContext(ctx), request.GetRegistryIndex()
	refusal := core.CheckBinarySupported(peer.Name, request.GetBinary().GetClusterVersion())
	for delay := time.Duration(request.GetAnswerDelayMilliseconds()) * time.Millisecond; ; delay = 0 {
		var response *controlv1.WatchResponse
		var changed <-chan struct{}
		err := s.group.Do(ctx, func() {
			if peer.Role.IsNode() {
				s.coordinator.RecordWatch(peer.Name, request)
			}
			response, changed = s.coordinator.NewWatchResponse(peer.Site, registryIndex), s.changes.subscribe()
		})
		if err != nil {
			return toConnectError(err)
		}
		if refusal != nil && peer.Role.IsNode() {
			return connect.NewError(connect.CodeFailedPrecondition, refusal) // After RecordWatch, so that the status has the node's binary.
		}
		if err := s.node.Credentials.CheckRevocation(peer); err != nil {
			return connect.NewError(connect.CodePermissionDenied, err)
		}
		if delay > 0 {
			_ = backoff.Sleep(ctx, delay) // The next iteration ends with ctx.
			continue
		}
		if registry := response.GetDesiredState().GetRegistry(); registry != nil {
			if peer.Role == core.RoleWorker {
				response.DesiredState = controlapi.CloneShallow(response.GetDesiredState())
				response.DesiredState.Registry = workerview.SelectMembers(registry, peer.Site)
			} else if registrydelta.IsSupported(request.GetBinary().GetClusterVersion()) {
				response.DesiredState = s.registries.Compress(response.GetDesiredState(), registryIndex)
			}
			registryIndex = registry.GetLogIndex()
		}
		wakeup.SendUnlessDone(ctx, updates, response)
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
