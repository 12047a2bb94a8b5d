package control

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	collectionInterval = 500 * time.Millisecond
	collectionTimeout  = 5 * time.Second
	// maxConcurrentCollections exceeds the size of a site, so that one unreachable site costs one collectionTimeout.
	maxConcurrentCollections = 512
)

// collectRevocations reads the revocations of every registered node while this node leads a recovery, until ctx ends.
func (s *server) collectRevocations(ctx context.Context) {
	for backoff.Sleep(ctx, collectionInterval) == nil {
		var members []core.Member
		_ = s.group.Do(ctx, func() { members = s.coordinator.ListRevocationSources() }) // It fails only during shutdown.
		var calls errgroup.Group
		calls.SetLimit(maxConcurrentCollections)
		for _, member := range members {
			calls.Go(func() error { return s.collectNodeRevocations(ctx, member) })
		}
		_ = calls.Wait() // As above.
	}
}

func (s *server) collectNodeRevocations(ctx context.Context, member core.Member) error {
	callContext, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	revocations, err := s.node.FetchRevocations(callContext, member)
	return s.group.Do(ctx, func() {
		if err != nil {
			s.coordinator.RecordCollectionFailure(member.Name, err)
			return
		}
		s.coordinator.CollectRevocations(member.Name, revocations)
	})
}
