package control

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	removalCheckInterval = 500 * time.Millisecond
	// maxRevocationRetryDelay limits the calls to a worker that is dead or cut off.
	maxRevocationRetryDelay = 30 * time.Second
)

// revokeRemovedRouters tells the workers of a removed router's site of its revocation, until ctx ends. They get the registry from
// their routers, and ask the control group only while no router is connected, so the removed one could hide it from them.
// Every control node does this, so that an election loses nothing.
func (s *server) revokeRemovedRouters(ctx context.Context) {
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	for previous := s.prober.registry.Load(); backoff.Sleep(ctx, removalCheckInterval) == nil; {
		registry := s.prober.registry.Load()
		if registry == previous {
			continue
		}
		for _, router := range controlapi.ListMembers(previous, core.RoleRouter) {
			revoked := controlapi.FindCredential(registry.GetAccess(), router.Name.GetCredentialName())
			if revoked.GetGeneration() <= controlapi.GetNodeGeneration(previous.GetAccess(), router.Name) {
				continue
			}
			for _, worker := range controlapi.ListMembers(registry, core.RoleWorker) {
				if worker.Site == router.Site {
					deliveries.Go(func() { s.deliverRevocation(ctx, worker.Name, revoked) })
				}
			}
		}
		previous = registry
	}
}

// deliverRevocation returns once worker has answered or is not registered. One of cluster version 5 answers with status 404.
func (s *server) deliverRevocation(ctx context.Context, worker core.NodeName, revoked *controlv1.Credential) {
	for retry := (backoff.Backoff{Min: time.Second, Max: maxRevocationRetryDelay}); ctx.Err() == nil; _ = retry.Wait(ctx) {
		member := controlapi.FindMember(s.prober.registry.Load(), worker)
		if member == nil {
			return
		}
		callContext, cancel := context.WithTimeout(ctx, probeTimeout)
		err := s.node.SendRevocation(callContext, controlapi.DecodeMember(member), revoked)
		cancel()
		if _, isRefusal := errors.AsType[transport.StatusError](err); isRefusal || err == nil {
			return
		}
	}
}
