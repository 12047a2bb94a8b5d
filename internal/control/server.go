package control

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/health"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

// server implements the node service and the operator service.
type server struct {
	node  *node.Node
	group *consensus.Group
	// coordinator may be used only inside group.Do.
	coordinator    *leader.Coordinator
	changes        *notifier
	prober         *prober
	registries     registrydelta.History
	renewalSeconds prometheus.Histogram
	renewalBytes   prometheus.Counter

	healthLimits              health.Limits
	workerCertificateLifetime time.Duration
}

// isForwarded reports whether the caller is a follower, which has already authenticated the request.
func isForwarded(ctx context.Context) bool {
	return transport.PeerFromContext(ctx).Role == core.RoleControl
}

// leaderCall is a request that only the leader can answer.
type leaderCall[Response any] struct {
	// handle runs on the coordinator's goroutine, and causes exactly one call of reply.
	handle func(reply func(*Response, error))
	// forward sends the request to another control node.
	forward func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[Response], error)
}

// serve handles the call if this node leads, and otherwise forwards it, over one hop at most.
func (call leaderCall[Response]) serve(ctx context.Context, s *server) (*connect.Response[Response], error) {
	leader := s.node.Config.Name
	message, err := call.handleLocally(ctx, s)
	if errors.Is(err, consensus.ErrNotLeader) && !isForwarded(ctx) {
		leader = s.group.GetStatus().Leader
		message, err = call.forwardTo(ctx, s, leader)
	}
	if err != nil {
		return nil, toConnectError(err)
	}
	response := connect.NewResponse(message)
	response.Header().Set(controlapi.LeaderHeader, string(leader))
	return response, nil
}

func (call leaderCall[Response]) handleLocally(ctx context.Context, s *server) (*Response, error) {
	type result struct {
		message *Response
		err     error
	}
	results := make(chan result, 1)
	err := s.group.Do(ctx, func() {
		call.handle(func(message *Response, err error) { results <- result{message, err} })
	})
	if err != nil {
		return nil, err
	}
	select {
	case outcome := <-results:
		return outcome.message, outcome.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (call leaderCall[Response]) forwardTo(ctx context.Context, s *server, leader core.NodeName) (*Response, error) {
	member, exists := s.group.FindControl(leader)
	if !exists {
		return nil, cmp.Or(s.group.CheckReady(), consensus.ErrNotLeader)
	}
	httpClient, baseURL := s.node.Dialer.HTTPClient(member)
	response, err := call.forward(forwardingClient{httpClient, transport.PeerFromContext(ctx)}, baseURL)
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// toConnectError keeps definite refusals apart from errors that the client should retry.
func toConnectError(err error) error {
	if _, isRejection := errors.AsType[leader.RejectionError](err); isRejection {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if forwarded, ok := errors.AsType[*connect.Error](err); ok && connect.IsWireError(err) {
		return connect.NewError(forwarded.Code(), errors.New(forwarded.Message()))
	}
	return connect.NewError(connect.CodeUnavailable, errors.New(err.Error()))
}
