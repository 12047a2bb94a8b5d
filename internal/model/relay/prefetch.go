package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

// Every site needs a version's manifest before its first block, and all copies leave through the origins' links.
// So the worker that would fetch it for its site does so when the version is registered (journal/release-time.md).
const (
	maxPrefetchedCount = 8
	// maxPrefetchedBytes holds the manifests of four versions of 140 GB. One more manifest may exceed it.
	maxPrefetchedBytes = 16 << 20
	prefetchTimeout    = 30 * time.Second
	maxPrefetchDelay   = 5 * time.Minute
)

// prefetchManifests keeps s.prefetched current, until ctx ends.
func (s *Service) prefetchManifests(ctx context.Context) {
	delay := backoff.Backoff{Min: time.Second, Max: maxPrefetchDelay}
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.stateChanged:
		}
		if err := s.updatePrefetched(ctx, s.latestState.Load()); err == nil {
			delay.Reset()
		} else if delay.Wait(ctx) == nil {
			s.logger.Debug("cannot prefetch a manifest", "error", err)
			s.stateChanged.Notify()
		}
	}
}

func (s *Service) updatePrefetched(ctx context.Context, state *DesiredState) (err error) {
	origins, previous := s.listPrefetchSources(state.Members), *s.prefetched.Load()
	prefetched, totalBytes := map[core.Digest]*manifest.Manifest{}, 0
	for _, digest := range state.Upcoming[:min(len(state.Upcoming), maxPrefetchedCount)] {
		if _, isStored := s.store.Lookup(digest); isStored || len(origins) == 0 || totalBytes >= maxPrefetchedBytes {
			continue
		}
		fetched := previous[digest]
		if fetched == nil && err == nil && !slices.Contains(state.Digests, digest) {
			fetched, err = s.fetchManifest(ctx, origins[rand.IntN(len(origins))], digest)
		}
		if fetched != nil {
			prefetched[digest], totalBytes = fetched, totalBytes+len(fetched.Bytes())
		}
	}
	s.prefetched.Store(&prefetched)
	return err
}

// listPrefetchSources returns the origins if this node is the first worker of a site that has none.
func (s *Service) listPrefetchSources(members []core.Member) (origins []core.Member) {
	self := &core.Member{Name: s.name}
	for index, member := range members {
		isLocal := member.Site == s.site
		if isLocal && (member.Role == core.RoleOrigin || member.Role == core.RoleWorker && scheduler.CompareRank(&members[index], self) < 0) {
			return nil
		}
		if member.Role == core.RoleOrigin {
			origins = append(origins, member)
		}
	}
	return origins
}

// fetchManifest uses a connection of its own, because the scheduler knows only the desired versions.
func (s *Service) fetchManifest(ctx context.Context, origin core.Member, digest core.Digest) (fetched *manifest.Manifest, err error) {
	ctx, cancel := context.WithTimeout(ctx, prefetchTimeout)
	defer cancel()
	conn, err := s.dialer.Dial(ctx, origin, protocolName)
	if err != nil {
		return nil, err
	}
	queue := newOutbox(conn)
	queue.enqueueMessage(scheduler.ManifestRequest{Version: scheduler.NewVersionKey(digest)})
	err = s.runConnection(ctx, conn, queue, func(reader *messageReader) error {
		defer cancel()
		_, size, err := reader.readMessage()
		if err != nil {
			return err
		}
		encoded := make([]byte, size)
		if err := reader.ReadPayload(encoded); err != nil {
			return err
		}
		fetched, err = manifest.Decode(encoded, digest)
		return err
	})
	if fetched == nil {
		return nil, fmt.Errorf("version %s from %s: %w", digest.Short(), origin.Name, err)
	}
	return fetched, nil
}
