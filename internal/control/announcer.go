package control

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
)

const announcementInterval = 10 * time.Second

// announceLeadership sends the leader's address to the origins and the silent routers until ctx ends.
// One that missed the replacement of every control node has no other source for it. Neither has a worker that a recovery waits for.
func (s *server) announceLeadership(ctx context.Context) {
	for backoff.Sleep(ctx, announcementInterval) == nil {
		registry := s.prober.registry.Load()
		address := cmp.Or(s.node.Config.Address, controlapi.FindMember(registry, s.node.Config.Name).GetAddress())
		if address == "" || s.group.GetStatus().Leader != s.node.Config.Name {
			continue
		}
		var members []core.Member
		_ = s.group.Do(ctx, func() { members = s.coordinator.ListAnnouncementRecipients() }) // It fails only during shutdown.
		callContext, cancel := context.WithTimeout(ctx, probeTimeout)
		var calls sync.WaitGroup
		for _, member := range members {
			calls.Go(func() { _ = s.node.AnnounceLeader(callContext, member, address) }) // Health problems report unreachable nodes.
		}
		calls.Wait()
		cancel()
	}
}
